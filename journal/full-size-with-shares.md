# The full size, with shares and the stream

## The rehearsal's question

Do coded shares, the window and the builder's turns hold `tidewater.toml`'s conditions at 40,000 with 512 chain nodes, when the builder's link is capped at 450 Mbit/s? If not, which stage makes the p99? Voters now copy twice as much, and none of this has met more than two chain nodes on real links. One machine cannot say, since 512 nodes and their links need more than its 32 cores. The cluster is that of [the last rehearsal](capped-rehearsal.md).
