# N521: one deposit stopped the queue

- **Found by:** a model tester of the bridge.
- **Showed:** a recipient's dependent reads made a busy builder refuse its delivery for ever, which stopped later deposits and then checkpoints.
- **Cause:** `deliver` ran recipients' code inside the ordered transaction.
- **Fix:** coin for an account with code becomes a credit, which the relayer pays separately. No crossing tells whether an account has code without running it, so the bridge deploys a small probe on each chain.
- **Test:** `stepDeliver` in the Foundry invariants, and "a recipient that has code is paid in a transaction of its own".
- **Cost and limits:** such recipients wait for one more final slot, and a relayer that starts looks at every message. A bridge of 0.4.0 keeps the fault: its gas check stops a relayer from making one payment fail, and an undeclared chain reverts the whole transaction. Only the builder could help there.
- **Without the fix:** with `deliver` paying every recipient at once, the invariants failed on "a delivery ran its recipient's code", and the cluster test on "taking the message ran its code".
