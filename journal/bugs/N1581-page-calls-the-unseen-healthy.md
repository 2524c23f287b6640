# N1581: the status page said "Healthy." of what it could not see

- **Found by:** a model tester of the status page.
- **Showed as:** it did so on a follower while nodes were dead, and for 6 s after a change of leader.
- **Cause:** it took `null` from `flotilla_getSilentNodes` for an empty list.
- **Fix:** it says that it does not know, and a follower's table of reorgs says to ask a gateway.
- **Cost:** none.
- **Test:** "a follower's status page does not call a network with a dead node healthy" in `tests/clients/stale-readers.test.mjs`.
