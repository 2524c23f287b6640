# N52: one send of 128 KB made a gateway copy 128 MB

**Found by.** A model's review of the design.

**How it showed.** A `run` of 2,000 legs that all name one body, from an unfunded key.

**Cause.** Its label was taken with a copying decoder.

**Fix.** The label uses the machine's decoder, which gives ranges.

**Test.** `tests/clients/memory.test.mjs`: "the legs of a run…".

**Cost.** None.
