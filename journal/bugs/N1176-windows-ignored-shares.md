# N1176, N1074: gateways gave cross-chain sends and priority calls less than their share

- **Found by:** `check`, as `cross-chain-shed` at 200,000 tx/s and in `flotilla-sim --overlap`. A model that reviewed the design named the cause.
- **Cause:** the builder gives priority calls half of an overloaded bottleneck, a family such as all cross-chain payments a third, and a storm a sixth. A gateway's window gave every line but the common one a storm's weight. Where the bottleneck is one that no queue measures, the windows decide.
- **First fix:** both take a line's share from `lanes/src/share.rs`. That gained little, since the weight only added a few places to a limit that follows the line's own rate. In a model at three times the capacity, a family got 28% and priority calls 32%.
- **Second fix:** sends that wait in one queue are served in the ratio of their numbers. So while the common line is being refused, priority calls may have as many in flight as it has, and a family half as many.
- **Cost:** the common line gets no more than its share.
- **Test:** `a_line_that_needs_under_its_share_of_a_bottleneck_is_served_in_full_and_any_other_gets_that_share`.
- **What remains (N1074):** a priority call still waits in queues that know no lines, such as a socket or a full machine's run queue. One with an expiry of 250 ms can expire there.
