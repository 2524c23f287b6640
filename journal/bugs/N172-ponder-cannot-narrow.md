# N172: stock Ponder could not backfill a busy contract

**Found by** a model tester of the gateway. With over 64 MiB of logs in its first 26 blocks, Ponder asked for the same range until it exited, at every start.

**Cause.** Ponder narrows a range only on a list of providers' wordings, and ours was not one. viem halves on any JSON-RPC error but 429, and ethers never narrows.

**Fix.** The message keeps its code and its words, and ends with `(query exceeds max results)`, on which Ponder halves its range.

**Rejected.** Suggesting a range. Ponder takes that for the provider's fixed limit, so one busy stretch would slow all the rest.

**Test.** "Ponder narrows a range that has too many logs" gives the real error to Ponder's own helper.

**Cost.** None. One block with over 64 MiB of matching logs still needs a narrower filter.
