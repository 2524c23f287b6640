# N163: the manual's proof checker threw on a repeated key

**Found by** a model tester of the clients.

**Cause.** A witness counts each key once, and the checker counted it as often as the request named it.

**Fix.** It counts each once. **Test.** "a proof gives the values and the root of its own slot" now asks for a key twice. **Cost.** None.
