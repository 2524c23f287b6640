# N1732: `withdraw --force` said that it was safe to send again after its exit had paid

- **Found by:** a model tester of the bridge's fixes, with a reorg of Ethereum that gave the post's nonce to another transaction.
- **Cause:** the command took the post's failure for the exit's. But whoever has seen a post can send the exit in it, and relayers now do so from the newest block. The rerun signed a second exit.
- **Fix:** after a post has failed, only the exit's own fate ends the command. If the exit can still run, it is posted again, once in each run, and stays in the outbox meanwhile. An exit's success now counts only once it is final, as its revert did.
- **Cost:** the command waits for the slot's finality, which has usually come before Ethereum's.
- **Tests:** "a forced withdrawal pays once if another transaction takes its post's nonce", in `tests/clients/bridge/outcomes.mjs`.
