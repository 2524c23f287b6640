# N42: cheap transactions stalled the sequencer

**Found by** a model tester of the engine. 21 transactions a second, of 144,000 gas each, delayed every sender by up to 2 s and deposed healthy builders.

**Cause.** Each hashed 64 KiB in which no byte ran into the next. Adopting its program searched up to 512 operations for every one of those bytes, on the sequencer's thread.

**Fix.** The learner's thread makes the opening. A program's templates may weigh 2 MiB, at 128 a patch, which also bounds what the sequencer later walks to extend a slice. N44 shares that budget.

**Left.** Extending a slice still compiles on the sequencer's thread, which is N77.

**Test.** `no_program_hashes_more_scattered_bytes_than_the_committer_can_walk`. **Cost.** Such contracts run in the plain machine.
