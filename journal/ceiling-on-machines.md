# The highest rate on separate machines

## The question
With small state, what rate does one 8-core builder serve, and which role limits it first? One machine cannot say: a whole cluster fills its 32 cores at 100,000. The smallest cluster that could reach 250,000 by today's CPU a transaction has about 200 cores. It also shows whether the changes to the commit shorten it on real links, before the full size is paid for again.
