# N1743, N1744: gaps in a replaced archive (N1743 is open)

- **Found by:** a model fixer of N1731, by reading.
- **N1743:** with a gap in the middle of a replaced archive, a large quiet shard may get no prompt snapshot, since `is_due` asks only for the first record that a replay needs. Checkpoints wait for it. Asking at doubling distances would still miss a gap that is shorter than what follows it, so the fix needs a log node to list its gaps. It has not been shown.
- **N1744:** `Archive::later_than` misses records across a gap of over 32 slots. So an attester told a restore that it could sign nothing past such a gap, though that might yet be filled.
- **Fix of N1744:** `Horizon::after` lists the archive. Only a restore asks.
- **Test:** "an attester tells a restore of all that it may yet sign…", in `tests/clients/bridge/unarchived.mjs`.
