# N1071: `plan` gave some chain machines twice the others' state

**Found by** [a run at the full size](../full-size-with-shares.md), where 26 of 478 machines got 8 shards and the rest 4 or 5.

**Cause.** A chain's shards were dealt in groups of one size, the largest power of two within a machine's share. Whatever groups were left after the first round went whole to machines that already had one.

**Fix.** A first pass deals single shards, only to learn each machine's even share under the zones' rules. The second deals whole chains, and halves a group whenever a holder would pass that share. So 478 machines get 4 or 5, and most of them still hold one chain.

The first attempt broke ties by the machines' order. With two copies in three equal zones, it filled two zones first, and the third had nobody to pair with. Ties now go to the zone that has the most of them.

A share from the machines' cores alone needs no first pass, but is wrong where zones differ in size. Dealing only single shards is even too, but gives each machine as many chains as shards, and each chain costs it messages in every slot.

**Limit.** Shards are whole, so machines that hold about two each differ by half. More `--shards` narrow that.

**Test.** `any_number_of_machines_gets_even_shares_with_copies_apart`.
