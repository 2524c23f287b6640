# U25: a real network had no quotas, and nobody was asked

**Cause.** No default is right. Behind a proxy all clients have one address, so a quota by address would throttle them together. A quota by header lets a client that has no proxy in front of it choose its own name.

**Fix.** `plan` refuses a real network until it is given both rates or `--no-quotas`, as it does for archives. Test networks are exempt, and so are clusters whose gateways all listen on loopback.

**Test.** `plan_writes_a_cluster_and_mistakes_name_the_file_and_key`.

**Limits.** Networks that exist are not asked.
