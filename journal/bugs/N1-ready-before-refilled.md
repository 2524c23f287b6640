# N1: an emptied log node was ready at once

**Found by** three model testers, of the log, of restores and of shards. Replacing three log machines in turn, by `/ready`, lost two thirds of the final records.

**Cause.** A voter was ready when Raft had caught up, and any other log node at its first report. Bodies and listings come later, from the keeper's audits.

**Fix.** The keeper alone sets readiness. It lists the unfinal frames, then reads the final slot, and is ready once it has its share of both. In that order no frame falls between the two.
`Ready` carries a reason. The audit of history no longer waits for a report between passes, which held it to 256 slots a second.

**Test.** `an_emptied_node_is_not_ready_until_it_has_its_share_so_all_can_be_replaced_in_turn`.

**Cost.** Every start makes one lookup for each final slot that is not archived before the node is ready. A holder with a full disk stays unready.
Readiness is not withdrawn later, when a node only falls behind on third copies.
