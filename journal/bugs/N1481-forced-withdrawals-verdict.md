# N1481 and N1484: `withdraw --force` succeeded for an exit that reverted, and waited for one that a reorg had dropped

- **Found by:** a model tester of the bridge, with an exit of more tokens than its key held, and with a reorg of Ethereum just after the post.
- **Cause:** it took any receipt for a success, and took the post's place in the queue as soon as that was mined.
- **Fix:** it waits until the post is final, and sends it again meanwhile. It reads the exit's status, and reports a failure once that is final. An exit that a checkpoint owes has no status yet, so it also tries the call before it posts. An exit that has a rival stays in the outbox, since either may run.
- **Cost:** the command takes at least Ethereum's 15 minutes.
- **Tests:** the forced withdrawals in `tests/clients/bridge/outcomes.mjs`.
