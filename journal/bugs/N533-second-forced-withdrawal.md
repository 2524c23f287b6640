# N533: a second forced withdrawal was void

- **Found by:** a model tester of the bridge.
- **Showed:** both commands succeeded, and one was paid.
- **Cause:** both exits had one nonce.
- **Fix:** the command refuses while an earlier exit can take that nonce, and looks again after it has posted.
- **Test:** "an exit that is ignored for a day".
- **Cost:** the command reads every unserved message, and recovers each exit's signer. A key has one forced withdrawal under way on each chain. Not timed.
