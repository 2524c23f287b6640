# N524: a stall of Ethereum's finality froze the portal

- **Found by:** a model tester of assumptions about other systems.
- **Showed:** checkpoints stopped once nodes had dropped the finalized state. With archive nodes, one deposit made them `Overdue` after a day.
- **Cause:** attesters called the portal at `finalized`, and the portal counts a message's day whether or not it is finalized.
- **Fix:** `settled` compares a message's block with the finalized header. After three days without a checkpoint, 12 hours' depth counts too.
- **Test:** "a stall of Ethereum's finality does not freeze the portal", in `tests/clients/bridge/ethereum.mjs`.
- **Cost and limits:** in a long stall with deposits, checkpoints are up to three days apart, and a reorg of over 12 hours then freezes the portal. See [the design](../bridge-reads-and-sends.md).
- **Without the fix:** with attesters reading the queue at the finalized block, the test got no checkpoint once that state was dropped. With no last resort, it got none after the deposit's three days.
