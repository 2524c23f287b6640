# N533: a second forced withdrawal was void

- **Found by:** a model tester of the bridge.
- **Showed:** both commands succeeded, and one was paid.
- **Cause:** both exits had one nonce.
- **Fix:** the command refuses while an earlier exit can take that nonce, and looks again after it has posted.
- **Test:** "an exit that is ignored for a day".
- **Cost:** the command reads every unserved message, and recovers each exit's signer. A key has one forced withdrawal under way on each chain. Not timed.
- **Without the fix:** with both looks taken out, that test failed because the second command succeeded. It passed with only the later look taken out. So "a forced withdrawal fails if an exit with its nonce is posted after its first look" was added, which failed then.
