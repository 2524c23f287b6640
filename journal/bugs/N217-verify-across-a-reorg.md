# N217: `verify --gateway` called an honest record invalid after a reorg

**Found by** a model tester of the operator's tools, with a reorg during `--rebuild` of a slot that was not final.

**Cause.** Witnesses and earlier records are fetched by number. The slot's hash was compared only before those.

**Fix.** It is compared after them too. A record's hash names its branch and its parent, so if it has stayed, so has all that came before. Otherwise the answer is `not checked`.

**Test.** "a slot that a reorg replaces during a rebuild is not called invalid" in `tests/clients/verify.test.mjs` failed without the fix. The finder's script now passes.

**Cost.** One more request.
