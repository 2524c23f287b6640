# N1691: a search or a timeout could deny the copy that ran

- **Found by:** a model, by reading, when it stated the rule for copies. A tester had noted the timeout.
- **Showed:** not on a cluster. The model shows the search.
- **Cause:** after a restart of its follower, a gateway looked up all that it had forwarded, and took any find for another's copy unless that send had met the gap. A sending gateway's search can be ahead of its own frames. A plain send that timed out as its own copy ran was also told `already known`.
- **Fix:** under [the rule for copies](../which-copy-succeeds.md), a search ends only a send that met a gap, and a timeout leaves the origin unknown.
- **Cost:** none.
- **Test:** `a_search_that_is_ahead_of_the_frames_…` and `a_copy_that_may_have_run_is_never_denied_…`.
