# N690: estimates and fills accepted what was too large to send

- **Found by:** a model tester of calls and estimates.
- **Showed:** both accepted 200 KB of input, where the manual says 128 KiB.
- **Cause:** only signed bytes were measured.
- **Fix:** a fill measures what it returns, with a signature. An estimate counts the input, the lists and a signature, since the other fields are not chosen yet. So it may pass a call that is a few dozen bytes too long. `eth_call` is as before.
- **Test:** "an estimate and a fill refuse what is too large to send, and a call does not", which failed without it.
- **Cost:** none.
