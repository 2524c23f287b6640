# N1583: a redo of heavy calls took two to three times as long as their slots had

- **Found by:** a model tester, with 7% of sends burning 5 million gas each, and one reorg.
- **Showed as:** 75,000 transactions from 9 s took 16 and 30 s, and up to two fifths of the run's sends were refused.
- **Cause:** each heavy call went aside, and in strict order that ends the frame. The redo took this for a wait, and shrank its offers to 32, which hold two such calls. So two ran at a time.
- **Fix:** a call that took up to 100 ms runs within its frame, and such frames overlap. Offers do not shrink while several longer calls run aside. [The journal](../redo-on-workers.md) has the figures.
- **Cost:** a new send can wait longer for one of the redo's frames. Heavy calls that share state with those just before them still run again in the turn, one at a time.
- **What is left:** `heavy-redo.toml` takes 18 to 22 s, where it took 31 to 37. So it stays a known issue.
- **Test:** `calls_that_were_heavy_before_run_within_their_frames_and_keep_their_times`.
