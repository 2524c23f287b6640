# N2043: two `remove`s left only a builder that had just died

- **Found by:** a model tester of the log, in what N1644's fix left.
- **Showed:** one builder of three was killed, and a second later the other two were removed at once.
- **Cause:** the leader went by attendance, which counts a node for 6 s after its last call.
- **Fix:** it also calls the successors while it holds the turn, and one must answer.
- **Cost:** up to 0.5 s for a removal, if a node of that role is silent.
- **Test:** `nor_one_that_has_only_just_died`.
