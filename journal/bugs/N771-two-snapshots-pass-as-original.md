# N771: two voters from snapshots can lose receipts unnoticed (open)

- **Found by:** the model that wrote [the check of old disks](../witnesses.md), as its price.
- **Showed:** three voters of five had the newest entries. One stayed dead, and two rebooted with snapshots of their volumes. With no client left, the log served.
- **Cause:** a snapshot passes as original, and four voters of five then count as intact. 0.5.0 waited for the fifth, even after a plain power cut.
- **Test:** `known_n771_…`.
