# N1130: after a rejected record, sends were held for a redo that could not end in time

- **Found by:** timing each second of `workloads/pile-up.toml`.
- **Showed:** sends waited 8 s behind a redo of 9 s, and were then refused. Promise 8 allows a refusal 2 s.
- **Cause:** a builder rebuilds its view after a rejected record, so it learns of the redo by catching up and never sees the reorg. With no time for that it made no forecast, and held everything as a takeover's backlog. One that had seen an earlier reorg used that time, and held nothing.
- **Fix:** catching up with a redo starts its clock.
