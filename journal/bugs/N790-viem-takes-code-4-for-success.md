# N790: viem takes a copy that is left in doubt for a success

- **Found by:** a model, when it gave `already known` code 4 and viem reported 40 payments for 20 again.
- **Shows:** by reading, wherever one of two equal sync sends executes and the other gets an early code 4, as from a gateway that is cut off or waits for a redo.
- **Cause:** after code 4, `sendTransactionSync` polls for the hash's receipt, which is the other copy's.
- **Fix:** viem polls only if its own time is not up. So a gateway that knows of another copy now holds the doubtful send until that has executed, which gives `already known`, or until the send's timeout. With none it holds for 8 s, where viem has 5 s or three blocks.
- **What is left:** a gateway that is cut off and has never seen the bytes. It must answer every new send at once, so that clients go elsewhere. So must one that lost track of its own copy.
- **Not chosen:** another code. The manual has always said that only code 4 may execute, and the outside scripts that we have do take any other for a refusal, after which a client pays again. A hash of no transaction in `data` would stop viem too, and break EIP-7966.
- **Why no gateway can mend it:** viem polls after any code 4, whatever its `data`. A gateway that is cut off can only say code 4 at once, which is this bug, or hold the send, which breaks promise 8, or refuse it, which may be false. It cannot tell viem's request from another client's. The receipt that viem then fetches is true, and has no field for whose copy ran.
- **Test:** `viem does not take a revoked payment's new receipt for that of an equal one`.
- **Closed later** by [one rule for copies](../which-copy-succeeds.md), which gives such a copy -32011 at once. "No gateway can mend it" was wrong: it assumed that the code had to be 4.
