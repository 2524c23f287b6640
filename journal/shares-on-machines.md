# The new send path on separate machines

## The question

Do the shares, the builder's turns, the ordered stream and the window shorten a receipt's wait on real links, and what rate do they reach there? One machine cannot say. On loopback a hop is free, and the shares trade fewer hops for half as many bytes again. The whole cluster also fills 32 cores near 100,000 tx/s, which hides the builder's own limit.

The smallest cluster with five voters, a standby and a builder of 8 cores has 14 machines and 84 cores.
