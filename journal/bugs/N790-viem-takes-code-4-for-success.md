# N790: viem takes a copy that is left in doubt for a success (open)

- **Found by:** a model, when it gave `already known` code 4 and viem reported 40 payments for 20 again.
- **Shows:** by reading, wherever one of two equal sync sends executes and the other gets an early code 4, as from a gateway that is cut off or waits for a redo.
- **Cause:** after code 4, `sendTransactionSync` polls for the hash's receipt, which is the other copy's.
- **Fix:** none. Another code for such doubt would stop viem, but the manual has always said that only code 4 may execute, so clients that follow it would take that for a refusal and pay again.
- **Test:** none.
