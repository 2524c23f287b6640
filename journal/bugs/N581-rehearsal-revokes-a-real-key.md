# N581: a test network's revocation shut out the real network's standby

**Found by** a model tester of a launch. The gateways had kept their data directories.

**Cause.** A network's first authority had no tag, so revocations named its keys as any other network's did.

**Fix.** Every new authority has a tag. `roster.json` names its network too.

Two networks that 0.4.0 planned still share their names, so a node's list now names its network's genesis. An older list gets the network of the roster beside it. With no roster, as 0.4.0 left a directory, nothing shows whose it is. It is then taken for the node's own, since dropping it would let a revoked key in until the log answers.

**Test.** `one_networks_revocations_touch_no_key_of_another`, `a_nodes_list_counts_only_in_the_network_that_it_or_its_roster_names`.

**Cost:** a new network's certificates have one more name, and its revocations are listed as `<name>@<tag>`. Those of a replaced authority already were. Not timed.

**The rest.** A node no longer takes such a list for its own. It starts only if the operator's `revoked.json` has all of it, and otherwise says to copy that file or empty the directory. Obeying the list until the log answers was not chosen: a node may need a shut-out voter to reach the log, and revocations would have to shrink. The cost is one step in an upgrade from 0.4.0 or earlier. The same test covers it.
