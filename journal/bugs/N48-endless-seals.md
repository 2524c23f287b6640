# N48: a stall of finality of some hours could never end

**Found by** a model reviewer of the design, and a model tester of shards. After 15,000 unfinal slots no node could start, not even the one that finality waited for.

**Cause.** The builder sealed on. Every node holds the unfinal slots, and a follower's first reply has them all.

**Fix.** No seal while `max_unfinal_slots` are unfinal. That is over the finality depth, so finality needs none. A cluster that an earlier release left with more simply seals again once it is under the limit.
The log still takes such seals, because its old entries must apply as they did.

**Networks that were already past about 14,000.** A first reply with over 512 seals and roots now comes as a stream of pages, all from one reading of the ledger. Asking for each page apart was rejected, since slots would be verified or dropped in between. `a_follower_loads_seventeen_thousand_unfinal_slots_and_goes_on` runs on real sockets, and got no event without that. Raft's snapshot is still one message, with each unfinal header once, not twice. By reading, a voter that must copy it cannot beyond about twice as many slots, until finality has caught up.

**Test.** `with_the_unfinal_window_full_it_refuses_work_and_seals_no_more`, which used to demand the opposite.

**Cost.** Block numbers stand still in a stall, and a read that names the open block times out.

`known_n48_…` shows what is left, by the size of a snapshot with 2,000 unfinal slots. It copies none, so a fix that sends snapshots in pieces must replace it.
