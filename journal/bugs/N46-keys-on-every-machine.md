# N46: the manual spread every key to every machine

**Found by** a model tester of the manual, who reissued the operator's key from a gateway machine's copy of the directory.

**Cause.** Three procedures said to copy the directory. **Fix.** They use one loop that sends each machine the three shared files, `revoked.json` and its own nodes' keys.

**Rejected.** Having `plan` write a folder for each machine, which would go stale at every change of shards or keys.

**Test.** `the_manuals_steps_give_a_machine_only_its_own_keys` runs the printed loop, with folders for machines, and lists what each has.
