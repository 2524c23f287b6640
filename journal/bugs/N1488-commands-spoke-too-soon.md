# N1488 and N1487: the bridge's commands paid twice

- **Found by:** a model tester of the bridge. A reorg put a transfer before a withdrawal that had "reverted", and `deposit` was killed between emptying its outbox and printing.
- **Cause:** the outbox forgot a transaction as soon as the command knew of a receipt. That receipt could still change, and the user had not heard of it.
- **Fix:** a revert counts only in a final block. A success stays in the outbox until the command has printed it. Every error then ends in one rule: if the outbox holds anything, the message says that it may still take effect. A read that fails after a success says that the transaction succeeded.
- **Cost:** a revert takes as long as finality. A command that is killed just after it prints gives the same outcome once more.
- **Left:** `withdraw`, `claim`, `refund`, `escape` and `rotate` report a success once it is mined. A reorg can undo that, and pays nobody twice.
- **Tests:** "a command pays once though…", both in `tests/clients/bridge/outcomes.mjs`.
