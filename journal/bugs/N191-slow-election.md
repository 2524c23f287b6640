# N191: with syncs of 800 ms or more an election took over 10 s

**Found by** a model tester of the log's fixes. It was what N157 left.

**Cause.** The short early rounds had to fail first, and each queued more syncs. A vote that waited behind another sync also missed its call's 1 s.

**Fix.** At each new term a voter asks the others how long their last write took. The round gets five times the slowest, up to 4.8 s. A vote's call waits 4 s.

**Result.** In simulation, with syncs of 800 to 980 ms, the gap is 3.7 to 6.8 s. With a snapshot every 8 to 512 entries it is up to 9.7 s, and was up to 21 s.

**Test.** `syncs_that_always_take_nearly_a_second_cost_an_election_one_round`. **Cost.** While any voter is that slow, a split vote takes seconds to repeat.
