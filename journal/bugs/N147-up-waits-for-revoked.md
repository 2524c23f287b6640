# N147: `up` waits for a revoked chain node (open)

**Found by** a model tester of the last fixes. It needs `vouch` at every start. The fixes of N62 and K2 meet here.

**Cause.** `up` leaves the node out, but the guard still waits for every holder.

No fix has been tried.
