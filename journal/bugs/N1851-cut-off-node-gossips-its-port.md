# N1851: a test's cut-off chain node still told the others where it was

- **Found by:** CI, once ([N1781](N1781-races-in-four-tests.md)), and then twice in 10 runs on overloaded cores.
- **Cause:** the test's. `missed_restore.rs` cut the stale node off from the log only. With no leader it swapped hints with the other nodes, and these passed its port on while the restored log started. That had two outcomes, both right:
  - The roster recorded the port as one that chain-0 had left, so the gateway asked the real chain-0, and got the right answer for ever. The gateway's `roster.json` showed this during a failure.
  - A voter asked the stale node, found it ahead, and stopped.
- **Fix:** the cut covers all that the node calls, and the gateway reaches it through a port that it never announces. The payment also waits until the node has its shards. No assertion has changed.
- **Wrong guesses:** a cached reply, and that the node lacked the final slot.
