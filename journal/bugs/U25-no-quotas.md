# U25: a real network had no quotas, and nobody was asked

**Cause.** No default is right. Behind a proxy all clients have one address, so a quota by address would throttle them together. A quota by header lets a client that has no proxy in front of it choose its own name.

**Fix.** `plan` refuses a real network until it is given both rates or `--no-quotas`, as it does for archives. Test networks are exempt, and so are clusters whose gateways all listen on loopback.

**Test.** `plan_writes_a_cluster_and_mistakes_name_the_file_and_key`.

**Limits.** Networks that exist are not asked.

**Followers and history servers** had no quotas at all. They now take the same flags, and a real network's need the same choice off loopback. The tests are `a_real_network_is_served_off_loopback_only_after_a_choice`, and one in `known-operators.test.mjs`. An attester's follower port still has none.
