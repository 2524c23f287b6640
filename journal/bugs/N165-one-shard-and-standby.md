# N165, N199 and N218: a builder that could not ask its standbys kept its epoch

**Found by** model testers of the builder's fixes and of the core. Each cut parted the builder from its standby too, so sends stopped while it lasted.

| Id | The builder | Why it did not fall silent |
|---|---|---|
| N165 | Lost one shard | It did so only if it could serve nothing. |
| N199 | Reached only the log when it took over | It did so only if it could once serve something. |
| N218 | Had warm traffic, or short slots | Its frames and seals counted as heartbeats. |

**Fix.** When a standby does not answer, the builder asks it through the voters, which both must reach anyway. They compare what they reach as before, so the epoch moves only to a builder that reaches more.

**Not chosen.** Falling silent sooner, which would also pause sends when the standby and the shard are simply down.

**Tests.** `a_builder_that_has_lost_a_role_gives_way`, `so_does_one_that_reached_only_the_log_when_it_took_over` and `and_one_whose_seals_show_the_log_that_it_is_alive`.
