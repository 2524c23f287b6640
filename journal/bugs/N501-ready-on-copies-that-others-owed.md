# N501: replacing log disks in turn by `/ready` destroyed final records

**Found by** a model tester of the log. With no archive, and five log nodes that had replaced the first three, 11 to 17 of 26 final records were lost.

**Cause.** A frame whose holders have left is kept by stand-ins, chosen in an order that depends on the number of nodes. After more had joined, an emptied stand-in worked out that other nodes owed the copies that it had just lost, and counted those slots as audited. The others had seen no death, so they did not look.

**Fix.** A final slot or an unfinal frame counts towards readiness only once each body is on this node, or confirmed by all that should have it. A node that is refilling also takes a missing copy itself, unless a dead node explains it. If no other node can take one, it does so even with no room, and so is not ready.

**Test.** `after_the_first_nodes_are_replaced_an_emptied_node_is_ready_only_once_its_copies_are_made_up` counts copies on the disks at the moment of readiness. Without the fix, nine of its seeds failed.

**Cost.** Beside a dead node, a restarted one is ready only once that node's copies are made up. It passes over a debtor that does not act after 4 s. A nearly full node that restarts is not ready while a frame lacks a third copy that only it could take.

**Rejected by reasoning.** Always taking every unconfirmed copy is simpler. But after a full stop with one node dead, every node would copy all of that node's frames.

**A wrong turn.** The test first stopped the verifiers, to keep frames unfinal while the voters changed. The simulation's model builder then never acknowledged the change, so that variant was dropped. `with_no_verifiers_an_emptied_stand_in_is_ready_only_once_its_unfinal_copies_are_made_up` covers unfinal frames instead, with a holder that dies and nodes that only join.
