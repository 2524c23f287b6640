# N581: a test network's revocation shut out the real network's standby

**Found by** a model tester of a launch. The gateways had kept their data directories.

**Cause.** A network's first authority had no tag, so revocations named its keys as any other network's did.

**Fix.** Every new authority has a tag. `roster.json` names its network too. Two networks that 0.4.0 planned still share their names until one replaces its authority.

**Test.** `one_networks_revocations_touch_no_key_of_another`.

**Cost:** a new network's certificates have one more name, and its revocations are listed as `<name>@<tag>`. Those of a replaced authority already were. Not timed.
