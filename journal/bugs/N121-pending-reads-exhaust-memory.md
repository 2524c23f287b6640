# N121: reads of one pending transaction took a gateway past 3 GiB

**Found by** a model tester of the gateway's and the redo's fixes. A key with no coin sent a 127 KB early nonce, and asked for it 10,000 times in one batch.

**Cause.** Each call rendered the transaction before it waited for its turn, and nothing counted the copies. [N43](N43-one-request-exhausts-memory.md) had missed this path.

**Fix.** A waiting call shares the signed bytes, and renders them last, once its connection has room. A list of pending nonces is counted while it waits.

**Test.** `tests/clients/memory.test.mjs`: "a pending transaction is not copied…". The list of nonces has none. **Cost.** None.
