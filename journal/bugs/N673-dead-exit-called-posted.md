# N673: `withdraw --force` succeeded for an exit that could never run

- **Found by:** a model that read [N660](N660-forced-withdrawal-pays-twice.md)'s fix.
- **Showed:** the command was killed before its post left, and the key then sent something else on that chain. The rerun posted the saved exit, printed its hash and exited 0.
- **Cause:** only a new post was compared with the account.
- **Fix:** once Ethereum has a post, new or saved, the command fails if the exit has no receipt and its nonce or coin is gone. The post stays in the outbox until that is known, so a failed read invites no second one. Dropping the saved post unsent was rejected, since it may have left.
- **Test:** "a command pays once, and says so if its saved exit has lost its nonce", which failed without it.
- **Cost:** three more reads. The dead post still costs Ethereum's gas.
