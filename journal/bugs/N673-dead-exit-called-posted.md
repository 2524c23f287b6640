# N673: `withdraw --force` succeeded for an exit that could never run

- **Found by:** a model that read [N660](N660-forced-withdrawal-pays-twice.md)'s fix.
- **Showed:** the command was killed before its post left, and the key then sent something else on that chain. The rerun posted the saved exit, printed its hash and exited 0.
- **Cause:** only a new post was compared with the account.
- **Fix:** once Ethereum has a post, new or saved, the command fails if the exit has no receipt and its nonce or coin is gone. It leaves the outbox only once another transaction with its nonce is final. Dropping the saved post unsent was rejected, since it may have left.
- **Failed attempt:** the first fix judged at `latest`, closed the outbox and advised a new try. A model reviewer saw that a top-up or a redo revives such an exit, so the new try would pay twice.
- **Test:** "a command pays once, and says so if its saved exit has lost its nonce", which failed without it, and "though its saved exit lacks coin for a while".
- **Cost:** three more reads. The dead post still costs Ethereum's gas.
