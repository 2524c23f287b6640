# N285 and N286: slow links between voters stopped the log, or every takeover (fixed in part)

**Found by** a model tester of the core, with real TCP through a delay line. With 300 ms between the leader and the other voters, nothing was served and nobody was elected (N285). With 130 ms the log served, but a dead builder was never succeeded (N286).

**Cause.** The leader's lease runs for 225 ms from when it *sent* what a quorum acknowledged, and requests go one at a time. Past 112 ms it lapsed once in every round trip, and each lapse threw away the roster that times the builder's silence.
Past 225 ms it never held. Followers still heard every heartbeat, so none stood.

**Fix.** A leader's office now lasts until the next acknowledgement is due (`raft/mandate.rs`), so the roster survives. Polls, lookups and lists that leaned on the lease ask a quorum in its gaps.
A leader that is over 180 ms from a quorum for four checks hands over to a voter within 112, and says so if there is none (`raft/distance.rs`).

**Wrong guess.** The first attempt served on at any round trip, with no handover. Reads worked and no entry was ever written: openraft itself takes no write without a lease.
Muting a leader that has no lease was also considered. It cannot tell slow links from a lost quorum, and would delay recovery from those.

**Two mistakes in the first fix.** It handed over from 112 ms, and a model tester showed that a leader which still served then gave its office to a voter that no gateway reached. A second tester showed that this only moved the problem: at 190 ms that halt remains, where the old code had gaps of 4.4 s, and at 170 ms a takeover takes 2.1 s. [N360](N360-heir-that-nobody-reaches.md) closed that halt.
And 4 of 40 seeds took up to 10 s to succeed a builder. The guess that the log was full was wrong: with five voters, one's answer can make another's older one the quorum's, which ended the office early. It now never shrinks, and all 40 pass.

**Left.** If no voter has a quorum within 225 ms and back, the log stops and says why (`known_n285_…`). The lease is the election timeout, so a longer one would take a leader's failover past what promise 10 allows.

**Tests.** `crates/log/tests/simulation/slow_links.rs`. They failed without the fix.

**Cost.** The leader calls each voter every 400 ms. Each poll reads the lease once more.

**A test that was wrong.** With the new calls, seed 183 of the storms emptied one voter's disk while two had never had an entry. The log rightly waited for `vouch`. The test vouches for such a quorum, but looked for it only at the storm's end, when one had copied its peers' entries.
It now looks when the disk is lost. The seed failed before that change and passes with it.
