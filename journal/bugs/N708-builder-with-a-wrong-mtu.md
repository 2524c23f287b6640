# N708: a builder whose link dropped large packets kept its job

- **Found by:** a model tester of faults under load.
- **Showed:** no receipt came for 40 s, with every node ready and the standby idle.
- **Cause:** batches have their own connections, and relief timed only small probes.
- **Fix:** one probe of a gateway in five is 9 KB each way, and all are while one is unanswered. The standby took over in 1.2 s.
- **Not chosen:** gateways reporting their oldest unacknowledged batch. An idle gateway would hide a stuck one, and a standby could not tell whether it has the same fault.
- **Test:** `a_builder_that_only_small_packets_reach_gives_way_for_good`.
- **Cost:** 18 KB a second each way for each builder that has a rival, and one more connection from two gateways.
- **Left:** a wrong MTU only between the builder and the log is still noticed after 10 s, by its unconfirmed frames.
