# U37: with slow syncs, a leader was elected and nothing more was committed

- **Found by:** a model developer, in one seed. It came back in 2 of 48 once N157's test also asked for a commit.
- **Showed:** with syncs of 2 s, the leader answered reads, and the log stood still.
- **Cause:** a call to the leader is given up after 2 s. A repeated write waits for a commit of its own, so when each takes longer, the builder never hears that any has landed. Its window then fills for good.
- **Fix:** a client's limit for writes follows twice what the last one took, from 2 to 16 s. A timeout raises it only if that leader still answers a search at once, so a cut link is given up as soon as before.
- **Not chosen:** a long fixed limit, which a lost message would cost in full.
- **Test:** `so_do_nearly_all_voters_whose_syncs_take_two_seconds` failed in those two seeds without the fix.
- **A second cause,** which a test of lasting progress showed. The epoch reached 10 in 90 s, and finality stood still. By reading, a body waits for two or three syncs, and a builder that cannot store one for 3 s gives way to a standby that does no better. [Shares](../shares.md) ended that, since a builder no longer waits for a body's sync. The test is `finality_goes_on_though_every_sync_takes_two_seconds`.
- **A third cause:** that passed the test's one seed, and was taken for the whole fix, but two more of four still took turns. At most 64 heartbeats waited for their commits, which covered 3.2 s. Now 512 may.
- **Left:** finality is very slow on such disks. Of seeds 0 to 7, seed 4 keeps its first builder, but finalizes under the test's three slots in 30 s. The test's builder waits for a commit after one frame in ten, which may be all of the reason.
- **Cost:** two uncontended locks for each proposal. The first seed was not kept, so that this was its cause is inferred.
