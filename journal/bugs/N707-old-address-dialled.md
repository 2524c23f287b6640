# N707: every second attempt to connect went to a moved node's old address

- **Found by:** a model tester of faults under load.
- **Showed:** once the voters had moved and their old machines were off, 6 of 14 crashes of the leader paused receipts for 1.9 to 3 s.
- **Cause:** attempts took turns, in case the node had moved back, and a peer's nine connections shared the turn.
- **Fix:** every attempt dials the roster's address. A failure tries the old one in the background, and only once that has answered do attempts dial both. Eight crashes paused receipts for 0.45 to 0.56 s.
- **Not chosen:** always racing the two. A refusal at the new address would then wait 3 s for a machine that is off.
- **Tests:** `no_attempt_to_connect_waits_for_the_machine_that_a_node_has_left`, and `a_node_that_has_moved_back_…`.
- **Cost:** a node that has moved back unannounced is found one failed attempt later.
