# N44: a short transaction made the tracer take gigabytes

**Found by** a model tester of the engine, with 3,300 calls that each passed 32 KiB of scattered bytes.

**Cause.** The tracer bounded its steps and nodes, frame by frame. A call's input costs no gas, and took 13 bytes of template for each byte.

**Fix.** One budget covers all of a transaction's frames, and the fresh starts after a frame proves too long. Steps, ranges of memory and kept templates all count.

**Wrong guesses.** A first test looked at the library's size, and passed without the fix: the fragments are made, fail their trial run and are pruned, so the memory is only a peak.
A second passed too, since a callee that is inlined needs no template.

**Test.** `the_tracer_gives_up_before_it_keeps_much`. **Cost.** An addition for each step, on the learners' threads.
