# N573: `plan --add` reused a removed node's name

**Found by** model testers of the log and of a launch. The new standby was ready, and could not take over.

**Cause.** Used names were known only by their key files, which the manual moves to the machines.

**Fix.** A name in `revoked.json`, under any authority, is used too. `remove` always writes it there.

**Test.** `adding_gives_no_key_to_a_revoked_node_and_no_name_of_a_removed_one`.

**Cost:** `plan --add` never gives a revoked name again, and knows of those only if the directory has `revoked.json`. Nodes do no extra work.
