# N574: another network on two removed voters' machines stopped every chain node

**Found by** a model tester of the log. The nodes exited 60 times in 35 s.

**Cause.** Chain nodes kept calling their config's voters. The other network's nodes answered with TLS's alert for an unknown protocol, which comes before any certificate. A node took that for the voter's word that their `params` differed, and stopped when most of its config's voters said so.

**Fix.** After that alert the caller connects again and names no network. It notes a mismatch only if the other end proves to be that node, with a key that is not revoked. 0.4.0 accepts such a handshake too. Chain nodes call the voters that the log last named, and only those can outvote a node.

**Test.** `other_parameters_count_only_from_a_node_that_proves_who_it_is`.

**Cost.** One more handshake after each such alert.
