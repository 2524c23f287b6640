# N612: `eth_simulateV1` overfilled a block

**Found by** a model tester of clients. With a gas limit of 30,000, three transfers made a block of 63,000 gas.

**Cause.** Each call was capped by the block's whole limit, not by what is left.

**Fix.** A call gets what is left, or -38015 if it asks for more.

**Test.** "a block's calls share its gas limit".

**Cost:** a simulation whose calls overfill a block, which used to succeed, now gets -38015 or runs out of gas. Each call takes a subtraction. Not timed.
