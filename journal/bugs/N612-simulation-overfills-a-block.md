# N612: `eth_simulateV1` overfills a block (open)

**Found by** a model tester of clients. With validation on and a gas limit of 30,000, three transfers made a block of 63,000 gas, twice of twice.

**Cause,** from reading. Each call is capped by the block's whole limit, not by what is left. There is no fix or test yet.
