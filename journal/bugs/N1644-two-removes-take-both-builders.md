# N1644: two `remove`s at once revoked both builders

- **Found by:** a model tester of the operator's tools.
- **Showed:** each command saw the other builder ready. No send ran until a new one was planned with the authority's key.
- **Cause:** only the command checked, against its own config.
- **Fix:** the leader takes retirements in turn, and refuses one that leaves its roster with fewer builders, full gateways or verifiers than a config must have.
- **Left:** it counts a node that is down. So two removals at once can leave only that one, which must then be started.
- **Cost:** a replacement must have run once before the last of its role can go.
- **Test:** `of_two_retirements_at_once_only_the_one_that_leaves_enough_is_made`.
