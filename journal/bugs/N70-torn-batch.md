# N70: a chain node could not start after a batch torn out of order

**Found by** a model tester of the code's assumptions, on a doctored file.

**Cause.** fjall drops a last batch only if it does not parse. One with its end marker and a hole fails its checksum, which is fatal.

**Fix.** On that error the node clears the last byte of the newest journal, which is the last batch's marker, and opens it again, so that fjall drops the batch itself. If that fails too, the damage is earlier: the byte is put back, and the node says that its store is corrupt.

**Tests.** `a_last_batch_that_is_torn_in_its_middle_is_dropped_and_an_earlier_one_is_corruption`. No cost.
