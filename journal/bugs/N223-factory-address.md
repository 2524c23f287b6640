# N223: a redo gave a factory's address to another owner

**Found by** a model tester of the fixes. Two users got wallets from a factory that uses `CREATE`. In the redo the first waited behind her own costly call. The second passed, took her address, and got a payment that was meant for her.

**Cause.** Any transaction could give a hidden account its code.

**Fix.** An account's nonce rises when it is created, opened or delegated, and when it creates another. So the survey notes each frame that left a contract with a new nonce, and an account is hidden while its nonce is below one that is owed.
That hides the factory itself. A batch may reach a hidden account only if it passed no transaction that may have made the change: one of that frame, which declared that chain and used at least 36,800 gas.
A transaction that was held for the sake of a later one goes without that one in the next pass.

| Option | Why not |
|---|---|
| Let any transaction of the creator's frame create the account | The first fix. Under load the two callers share a frame. |
| Hide only the created addresses | A creation that left no code shifts all later ones. |
| Name each creation's transaction in the frame | It is exact, but every path of the engine would have to report it, and released frames lack it. Not tried. |
| Replay the old frame | The view has dropped the state that it ran on. |

**Tests.** `nor_to_one_of_the_same_frame`, `a_new_caller_does_not_shift_a_factorys_addresses_by_taking_one_that_got_no_code` and `an_earlier_caller_of_that_frame_does_not_wait` failed before.
`whatever_waits_each_caller_gets_its_old_address_and_is_paid_after_that` runs random frames. On a cluster, 10 of 20 callers in one frame had got another address, and now none does. The first script and those of N222 pass too: 500 wallets were redone in 1.7 s.

**Cost.** In any redo, a new transaction that only reads a factory waits for its owed creations, and one that reaches a delegated account waits for that account's revoked transactions.
In a redo that has given up its order, a waiting transaction of 36,800 gas or more holds up the later creations of its frame on its chains, and whatever reaches those.

**Left.** If a creation is dropped, or a competing transaction uses the factory, its address goes to the next caller, as after any chain's reorg. A slow redo can drop a valid one (K6).
