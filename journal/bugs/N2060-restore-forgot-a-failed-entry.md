# N2060: a restore with a gap forgot a failed entry, so a payment could be made twice (in part)

- **Found by:** a model tester of the fix of N761. 0.6.0 has it too.
- **Showed as:** a payment failed in a redo, and its sender paid again. After a restore that lacked an unrelated frame, the first one's nonce was free, and both ran.
- **Cause:** after a gap, failed entries were neither kept nor listed.
- **Fix:** one whose nonce is next is kept as a failed entry. It costs nothing.
- **Open:** one behind a lost or void nonce of its own sender is still forgotten. Failing it would use up that nonce too.
- **Test:** `a_failed_entry_stays_failed_unless_it_would_use_up_a_gap`.
