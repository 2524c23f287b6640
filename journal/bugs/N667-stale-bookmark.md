# N667: a running chain node told voters the bookmark and seal of its own start

- **Found by:** a model tester of the fix of K1.
- **Showed:** voters restarted from backups while chain nodes kept running, but could not call them. The old log served with no vouch, which voided receipts. 0.4.0 has the half about seals too.
- **Cause:** `GetProgress` was answered from what the disk showed at the start. The node's follower was meant to tell the rest, but it needs a connection the other way, and voters listen for only a second.
- **Fix:** the answer has the newest seal and status that the node has heard of.
- **Not chosen:** reading the disk for each answer, which would race with the bookmark's writes.
- **Left:** chain nodes know nothing of receipts that were given while all of them were down or cut off. Backups that lack only those still serve (K1). `known_k1_old_disks_…` shows that, in a simulation with no chain nodes.
- **Test:** `a_running_node_tells_of_the_seals_and_events_since_its_start`. The tester's case also failed without the fix.
- **Cost:** none to speak of.
- **Without the fix:** with the start's answer, the test got seal 0 for seal 3. With only the start's bookmark, it timed out waiting for the newest.
