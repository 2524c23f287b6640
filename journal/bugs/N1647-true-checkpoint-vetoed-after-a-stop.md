# N1647: after a long stop, attesters vetoed the checkpoint that they had just signed

- **Found by:** a model tester of the operator's tools, who stopped every node for longer than ten minutes and two delays.
- **Cause:** a slot's age was a difference of timestamps. It was about 0 at the signing, and the length of the stop once a new slot was final.
- **Fix:** the age is at most the number of slots since, times a slot's length. Genesis, which was old by its timestamp, is now old by rule.
- **Cost:** a network whose slots run late lets a stale checkpoint stand for that much longer. The builders' guard counts in slots too.
- **Test:** `an_outage_makes_no_slot_old`, in `crates/bridge/src/attester.rs`.
