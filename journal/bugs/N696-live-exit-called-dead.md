# N696: the first fix of N673 called a live exit dead

- **Found by:** a model reviewer, by reading, and a model tester of that fix, who was paid 6 ETH for 3. No release has it.
- **Showed:** the command said to try again, though a top-up or a redo revived the exit, or a follower had only not seen it run.
- **Cause:** it took a low balance at `latest`, or one `null`, as lasting.
- **Fix:** an exit is dead only if its nonce is used at `finalized`, and a gateway's status shows no execution. Otherwise it stays in the outbox. Plain withdrawals now need that status too.
- **Test:** "a command pays once, though its saved exit lacks coin for a while".
- **Cost:** two more reads in that case.
