# N611: a wallet's sweep reverts or runs code (open)

**Found by** a model tester of clients. An empty `send` to an opened proxy through a wallet failed with `LegFailed` if the target refuses empty calls, and otherwise ran its code, three times of three each. A local key swept rightly six times of six.

**Cause,** from reading. The package wraps a wallet's call in `run`, and a proxy stops after its sweep only at depth 0. There is no fix or test yet.
