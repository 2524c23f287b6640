# N618: a moment of 404s made `restore` set whole records aside

**Found by** a model tester of the operator's tools. After false 404s for records older than the snapshot, `restore` exited 0, and 12 to 50 of 50 final receipts could not be read.

**Cause.** The scan believed that a record which it had just listed was absent. The record was then not on the kept path, so it was set aside. One garbled answer did the same.

**Fix.** A listed record that is not found counts as unreadable, and such a record is never set aside. Each damaged header is read again after the snapshots and the needed records, and `restore` refuses unless it is still damaged. The refusal says to move away a record that can never be read.

**Test.** `nothing_is_set_aside_for_one_wrong_answer`.

**Cost and limits.** One more read for each damaged header. A record that is garbled both times is still set aside, under a name that keeps its bytes.
