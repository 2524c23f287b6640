# N332 and N333: `restore` handled a damaged record worse than a missing one

**Found by** a model tester of the operator's tools. With the archive's newest record torn, `restore --force` mended it and then gave up 226 of 451 final transactions that a disk had whole (N332).
With ten damaged records whose blocks were on three machines, it took five rounds on every machine, not two (N333).

**Cause.** Records were gathered before damage was looked for, and a slot after a damaged one had no neighbour to place it. The later survey stopped at the first record that it could not mend, so each run left its part of only that one.

**Fix.** A record with a damaged header is gathered like a missing one, in order. That also lets a snapshot at such a slot count. The survey goes on past damage, and reports the first that remains.

**Tests.** `a_torn_newest_record_does_not_cost_the_slots_after_it` and `machines_mend_any_number_of_damaged_records_in_one_round`. Both failed without the fix.

**Cost.** `restore` reads the archived header of every slot that a local disk has, 32 at a time. It was not timed.

## What a model tester of this fix found

**N388, which the fix caused.** An old record that could not be read or replaced stopped `restore`, though nothing needed it. Such a failure now counts only in the survey of the records that are needed.
`old_records_that_cannot_be_read_or_replaced_do_not_stop_a_restore` failed without that.

**N389, which is older.** With two records damaged at the fork of an earlier restore, a disk that had missed that restore mended one with the history that was given up. Only the nearest record on each side was asked, and a damaged one said nothing.
Now the nearest readable one is. `damaged_records_are_not_mended_from_a_history_that_was_given_up` failed without that.
