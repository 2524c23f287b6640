# N622: a page of logs and its cursor were too large for viem

**Found by** a model tester of readers and feeds.

**How it showed.** With 9.6 MB of unfinal logs, the manual's loop threw `ResponseBodyTooLargeError` until the first of them were final.

**Cause.** A page's 10 MB counted only logs. The cursor carries up to 2 MiB of them again, compressed and in hex.

**Fix.** A page of `flotilla_getLogsAfter` also counts what its cursor may carry. A first try always left 4 MiB, and an existing test showed that it split blocks which fit whole.

**Test.** "a page and its cursor together fit viem's limit on a reply" in `large-slots.test.mjs`.

**Cost.** A full page of small blocks has 5.8 MB of logs, so a long scan takes more calls.
