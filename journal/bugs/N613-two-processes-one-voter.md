# N613: two processes with one voter's key forked final history

**Found by** a model tester of the core, three times of three. A cut-off voter was replaced, with the same address and key, while its old process lived. A partition then left the leader with the old process, and the third voter with the new. Both sides gave receipts, and up to 16 final blocks differed. With the old process killed first, none did.

**Cause.** A voter was known only by name, and nothing shut out an earlier start once a later one was admitted. A starting voter also took itself for "heard", so it did not bar its own earlier term as leader.

**Fix.** Voters keep each other's newest incarnation in memory, and pass those on in every standing (`raft/incarnation.rs`). An earlier process's acknowledgements, votes, answers to surveys and farewells do not count. It stops with an error as soon as it hears of the later one.

| Other option | Why not |
|---|---|
| Each warned peer refuses the old process | With five voters, the one that was not warned can be elected by the old process and a warned peer |
| Record each start in the log | A voter that the majority needs could not commit its own return, and 0.4.0 could not read the entry |
| Number starts by the log's position | A warning from an abandoned start can arrive late, tie with the next start, and stop it |

**Test.** `a_voters_old_process_makes_no_quorum_once_another_has_rejoined_with_its_key`, with three and five voters and any of them doubled. Without the fix both sides committed in 48 of 48 seeds.

**Cost.** About 40 bytes in each Raft append.

**Limits.** A model tester of the fix found no fork, unless the leader or either of the two processes ran 0.4.0. If every other voter restarts while the old process lives, none remembers its number, and only the machines' clocks order the two starts. Two processes that are both restarted automatically take turns.

**Since 0.6.0** a warned peer syncs the incarnations and its bar before it answers, so a slow clock no longer matters. The test is `nor_once_its_peers_have_restarted_and_the_other_has_a_slow_clock`. A start costs one more sync at the voter and one at each peer, and a peer whose disk hangs counts as silent.
