# N558: an old fee was quoted

**Found by** model testers of clients' records and of public reports, on a cut-off gateway and on a follower.

**Cause.** The quote did not catch up with the log. A follower hears of no settings, and took that for those of genesis.

**Fix.** Every quote catches up first, and so does `eth_coinbase`. With no newer settings, the open slot's hold.

**Cost.** A shared round trip to the log.

**Test.** "a follower quotes a fee that was cut, and a gateway that cannot reach the log quotes none".
