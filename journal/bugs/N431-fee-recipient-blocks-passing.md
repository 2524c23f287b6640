# N431: with a fee recipient, every send waited for a redo (fixed)

**Found by** a model engineer, from reading. Every transaction writes the recipient's account, so each new one conflicted with each revoked one.

**Fix.** Fees commute, so the account is owed only if a revoked transaction had another use for it. The engine reports such uses, and the frame then lists a read of the recipient's last storage slot as a marker.
A standby finds that in the abandoned frames, and no format changes. The recipient's own sends wait, since they may spend fees that are yet to be paid again.

| Option | Why not |
|---|---|
| Never count the account as owed | A revoked transaction that read its balance would change with no competitor. |
| Pay fees at the seal | A change of rules in every replayer. |

**Left.** A chain's sends still wait if a revoked transaction there used the account, and all do if the recipient changed during the abandoned slots.

**Tests.** `paying_a_fee_recipient_is_no_conflict_…`, with both engines. Every test that compares the engines also checks that the parallel one reports each use.
