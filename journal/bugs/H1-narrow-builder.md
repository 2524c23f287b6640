# H1: a builder whose every link was narrow kept its job

**Found by** a model reviewer of the known limits.

**Cause.** A builder took its round trip to the log off all its others, so that its own frames would not count against it. Nothing counted that round trip itself.

**Fix.** It is now a need like the others, measured as the shortest of the last four so that an election does not count. If load is the cause, the successor does as badly, and the record of the one that gave way excuses it for 30 s.
Comparing delivered bytes was not built: a standby sends too few to show what its link could carry.

**Wrong guess.** That alone was not enough. The leader forgets a report after 0.5 s, so over a slower link the standby never saw an unbroken run of defeats. It now remembers this one delay between reports.

**Test.** `a_builder_whose_every_link_is_slow_gives_way` uses whole builders, and replaces an expected failure that used the meters alone. It fails if the standby forgets the delay.

**Cost.** A load that fills every builder's link until round trips pass 300 ms moves the job every 30 s.
