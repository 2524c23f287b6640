# N83: future block hashes could be foreseen

K29, which this left, is fixed in version 4 of the rules: see [the seal fixes what a block shows](../sealed-blocks.md).

**Found by** a model tester of known bugs, who emptied a dice contract that used `blockhash(n) % 16` of a later block.

**Cause.** A hash ended in its slot number, so that lookups need no index. Reading the code showed more: the rest came from the parent record alone, and on a quiet
network a user can work out the records to come, or steer them with a last transaction.

**Fix,** in version 3 of the rules. The builder puts 32 random bytes in each seal, which go into the next slot's seed. The number, with eight zero bytes, is masked by a digest of the hash's other 18.

- A block must keep its hash under later rules, and `ancestors` does not say which rules each had. So an entry marks itself, by eight zero bytes.
- The salt is stored as the last entry of `ancestors`. A field of its own would have made older releases fail to decode a record, where they should name its rules.

**Rejected.** Masking with no marker, and taking the smaller of the two possible numbers. One block in 2^48 / height would be lost to lookups, which is dozens a year.

**Left.** The open block's hash is known, since receipts carry it, and the builder chooses the salt. That is K29.

**Tests.** `no_bit_of_a_blocks_hash_follows_from_the_slots_before_it`, `blocks_keep_their_hashes_and_are_found_by_them_under_later_rules`, `each_slot_opens_with_a_salt_of_its_own`.
**Cost.** 32 bytes a record, a new kind of log entry, and one more digest for each BLOCKHASH.
