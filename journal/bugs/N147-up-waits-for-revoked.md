# N147: `up` waited for a revoked chain node

**Found by** a model tester of the last fixes. It needs `vouch` at every start. The fixes of N62 and K2 meet here.

**Cause.** `up` leaves the node out, but the guard still waits for every holder.

**Fix.** `up` reads the newest final record from that node's disk, and gives it to the voters as its answer. So they compare as much as before.

**Not chosen.** Leaving out names that the log has revoked: a reissued node has a revocation too, so one rotation of keys would bring K2 back.

**Left.** On many machines a revoked holder is waited for like any absent one, until it has a new key or its shards have moved.

**Test.** `up_answers_for_a_revoked_chain_node_from_its_disk`. **Cost.** None.
