# N536: a paid claim was reported unpaid

- **Found by:** a model tester of assumptions about other systems.
- **Showed:** `claim` exited 1 and blamed the cap.
- **Cause:** it read `latest` on a node that lacked its receipt's block.
- **Fix:** `Node::head` waits for the block of the last receipt, so this holds for every read, estimate and nonce after a send.
- **Test:** "a claim is reported paid though the next node lacks its block", in `tests/clients/bridge/ethereum.mjs`.
- **Cost and limits:** one more request for most reads.
- **Without the fix:** with no wait for the receipt's block, the test failed on "the daily cap leaves 5 to claim another day".
