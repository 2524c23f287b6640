# N669: a far log node cancelled its own refill again and again

- **Found by:** a model tester of the fix of N361, which caused it. No release has it.
- **Showed:** behind a thin link with a round trip of 300 ms, a restarted voter took 50 s or more to get ready, where 0.4.0 took 20.
- **Cause:** any answer that came 500 ms after the last was late, as all are on such a link. A node that is refilling lacks frames, so each answer began the refill again and dropped its fetches.
- **Fix:** a brief silence is only noted, and checked once the running refill is over. An answer is late only if it takes an interval longer than this node's answers usually do. Otherwise a far node would take each frame that is on its way for one that it had missed.
- **Test:** `a_far_node_finishes_its_refill_and_stays_ready`, in the log's simulation.
- **Cost:** none to speak of.
- **Without the fix:** with the old rule back, that test still passed, since the simulation's links had no limit on speed. It failed only with lateness fixed at 500 ms under the new rule. So `a_far_node_drops_no_fetch_that_outlasts_its_reports` was added, where each body takes 2 s. With the old rule none of its seven runs was ready in 60 s. With the fix they take 11 to 16 s.
