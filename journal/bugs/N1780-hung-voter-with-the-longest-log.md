# N1780: a voter with a hung disk and the longest log stops a healthy majority

- **Found by:** a model tester of the fix for [N1760](N1760-put-back-disk-loses-the-election.md), which caused it.
- **Showed as:** two followers of three crash and restart while the leader's syncs hang. With 5 ms between them, no receipt came for 30 s, in 4 runs of 4. Killing the hung voter ended it in 2 s. Nothing was lost. 0.6.0 resumes within 6 s.
- **Cause:** the hung voter answers `GetHeld` from memory, so `Rejoin::clear` raises the floor to its log. It cannot answer `Warn`, so `lower_floor` lowers the floor and raises a new doubt. Clearing that raises the floor again.
- **Why the fix for N1760 stays:** that bug lost receipts, and this one only waits.
- **Fix:** if the voters that answered the last survey are a proven majority, a doubt is judged by their logs alone. They have every commit, so that is what the check does when the other voter is dead.
- **Not chosen:** a hung voter that stops answering. It knows of its hang only after 5 s, and a disk with syncs of 2 s has the same effect.
- **Cost:** none.
- **Test:** `a_proven_majority_restarts_beside_a_hung_voter_that_has_the_longest_log`.
