# N1026: on an upgraded network, a nonce key's second transaction could run without its first

- **Found by:** a model checker of the nonce keys' design.
- **Showed as:** two sends of a new key had nonces n and n + 1. Another transaction used the account's own n. The first got `nonce too low`, and the second ran.
- **Cause:** bytes that name a key ran with the account's nonce before rules 6. To keep those from running again, a new key started at the account's own nonce, which moves.
- **Fix:** from rules 7 it starts at 2^40. Old bytes are all below that: even at 32,000 gas a nonce, an account would need 350,000 full slots to get there. If genesis put the account higher, its own nonce counts as before.
- **Wrong guess:** that no rule which sees only the bytes tells old from new. The nonce is in the bytes.
- **Lost:** having new bytes name a final record's hash, so that their keys count from 0. Every client would have to change, and each send would pay for one more item. With a high start, a client that asks `flotilla_getNonce`, as the manual said to, needs nothing.
- **Cost:** at the move to rules 7, a first use that is under way is refused with those behind it, or dropped if a redo overfills its slot. On such a network `flotilla_getNonce` reads a past block's header.
- **Test:** `under_rules_7_no_use_of_the_accounts_own_nonce_moves_an_old_networks_new_key`, the engine's `a_key_that_starts_high_pays_and_refuses_as_in_the_machine`, and `check`'s random networks, which now cross rules 5, 6 and 7.
