# N524: a stall of Ethereum's finality froze the portal

- **Found by:** a model tester of assumptions about other systems.
- **Showed:** checkpoints stopped once nodes had dropped the finalized state. With archive nodes, one deposit made them `Overdue` after a day.
- **Cause:** attesters called the portal at `finalized`, and the portal counts a message's day whether or not it is finalized.
- **Fix:** `settled` compares a message's block with the finalized header. Version 3 of the portal takes checkpoints while a message waits, and four days' depth counts too. For older ones, 12 hours' depth counts after three days without a checkpoint.
- **Test:** "checkpoints go on through a stall of Ethereum's finality", in `tests/clients/bridge/ethereum.mjs`.
- **Cost and limits:** a reorg of over four days freezes the portal. See [the design](../bridge-reads-and-sends.md).
- **Without the fix:** with attesters reading the queue at the finalized block, the test got no checkpoint once that state was dropped. With no last resort, it got none after the deposit's three days.
