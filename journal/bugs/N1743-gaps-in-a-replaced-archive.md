# N1743, N1744: gaps in a replaced archive (open)

- **Found by:** a model fixer of N1731, by reading. Neither has been shown, or has a test.
- **N1743:** with a gap in the middle of a replaced archive, a large quiet shard may get no prompt snapshot. Checkpoints wait for it.
- **N1744:** `Archive::later_than` misses records across a gap of over 32 slots, and `Horizon::after` still uses it.
