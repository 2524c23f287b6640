# N611: a wallet's sweep reverted or ran code

**Found by** a model tester of clients. An empty `send` to an opened proxy through a wallet failed with `LegFailed` if the target refuses empty calls, and otherwise ran its code.

**Cause.** The package wraps a wallet's call in `run`, and a proxy stops after its sweep only at depth 0.

**Fix.** An empty call to a proxy declares by access list. If the wallet drops the list, it fails with `UndeclaredChain` and moves nothing.

**Test.** "a wallet sweeps a proxy as a key does…".

**Cost:** one more `eth_call` before a wallet's empty call that declares other chains. A wallet that drops access lists cannot sweep. Not timed.
