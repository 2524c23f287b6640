# N300: an estimate said "insufficient funds" for a sender that was not in memory

**Found by** a model tester of applications, who asked for each deposit address's nonce and estimate at once. About 1 in 1,400 was refused, and `eth_createAccessList` as often.

**Cause.** Gas is capped at what the sender can pay for. A miss meant no cap, on the assumption that the run would miss too. If another request fetched the account in between, the run was refused at full gas.

**Fix.** The miss is reported, so the account is fetched first. The other direct reads of state in the machine and the gateway pass a miss on.
Those in the builder and the engine that go on without a value choose a guess or a wait, apart from one for keys that were written blind.

**Test.** `a_sender_that_is_not_in_memory_is_asked_for_although_it_arrives_meanwhile`. It fails without the fix. The tester's script now has no wrong estimate in 40,000, where it had about 30.

**Cost.** One more round of fetching for an estimate that offers a fee, if its sender is not in memory.
