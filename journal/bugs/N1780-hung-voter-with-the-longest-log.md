# N1780: a voter with a hung disk and the longest log stops a healthy majority (open)

- **Found by:** a model tester of the fix for [N1760](N1760-put-back-disk-loses-the-election.md), which caused it.
- **Showed as:** two followers of three crash and restart while the leader's syncs hang. With 5 ms between them, no receipt came for 30 s, in 4 runs of 4. Killing the hung voter ended it in 2 s. Nothing was lost. 0.6.0 resumes within 6 s.
- **Cause, by reading:** the hung voter answers `GetHeld` from memory, so `Rejoin::clear` raises the floor to its log. It cannot answer `Warn`, so `lower_floor` lowers the floor and raises a new doubt. Clearing that raises the floor again.
- **Why the fix for N1760 stays:** that bug lost receipts, and this one only waits.
- **Fix to try:** once the inquiry is proven, take no floor from a voter that the last survey found silent. Then run N1760's three cases again.
