# N698: `withdraw --force` succeeded for an exit that was no longer owed

- **Found by:** a model reviewer and a model tester of [N696](N696-live-exit-called-dead.md)'s fix. No release has it.
- **Showed:** a checkpoint passed over an exit that could not pay. The user topped up and ran the command again, which exited 0. Nobody sent the exit.
- **Cause:** the command asked whether the exit could run, and not whether it was still unserved.
- **Fix:** it fails, keeps the post in the outbox, and advises another amount, which gets the same nonce.
- **Failed attempt:** posting the same exit again. A model tester killed the command between closing one outbox entry and saving the next, sent the exit, and was paid twice by the rerun.
- **Left:** a rerun just between the signing and the posting of that checkpoint still succeeds. It has no test.
- **Test:** "a command pays once, though a checkpoint passed its exit over for lack of coin". Its first form showed the false success without a fix.
- **Cost:** the user must force another amount.

## The rest

- **Fix:** an exit that can run counts as success only while it is undelivered, or once a checkpoint of a later slot has left it unserved. Otherwise the command waits for that or for a receipt.
- **Not chosen:** always waiting. With a dead relayer, the case that `--force` is for, the command would wait a week.
- **Test:** "though a checkpoint that passes its exit over is signed and not yet posted".
