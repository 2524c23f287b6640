# The capped rehearsal

## The question
Does the redesigned traffic hold `tidewater.toml`'s conditions at 40,000 with 512 chain nodes, when the builder's link is capped at 450 Mbit/s? If not, which stage makes the p99? And does CUBIC beat BBR there?

One machine cannot answer that. It counts bytes and packets exactly, but 512 nodes and their links need more than its 32 cores, so its waits say nothing. The smallest cluster that showed 0.3.0's collapse had 148 cores.
