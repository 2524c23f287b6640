# N71: `verify --gateway` failed with a large genesis

**Found by** a model tester of restores. With 2.4 million accounts it verified nothing.

**Cause.** It fetched the whole genesis only to learn the parameters, and one read may not take that much memory.

**Fix.** `flotilla_getGenesisBytes` gives the parameters and any piece of `genesis.json`. `verify` needs the file only to rebuild witnesses, and then fetches it
in pieces if it cannot have it whole. It still works with a gateway that lacks the method.

**Test.** `verify.test.mjs`: "it needs no reply that holds the whole genesis…".

**Cost.** One more method.
