# N1644: two `remove`s at once revoked both builders

- **Found by:** a model tester of the operator's tools.
- **Showed:** each command saw the other builder ready. No send ran until a new one was planned with the authority's key.
- **Cause:** only the command checked, against its own config.
- **Fix:** the leader takes retirements in turn, and refuses one that leaves its roster with fewer builders, full gateways or verifiers than a config must have.
- **The rest:** that counted a node that is down, so two removals could leave only that one. The leader now also keeps the last node of the role that it has heard from in the last 6 s. The test is `nor_does_one_that_is_down_count_as_a_successor`.
- **Cost:** a replacement must have run once before the last of its role can go.
- **Test:** `of_two_retirements_at_once_only_the_one_that_leaves_enough_is_made`.
