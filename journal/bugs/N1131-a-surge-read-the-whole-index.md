# N1131: a surge's first refusals waited until the whole transaction index had been read

- **Found by:** timing the screen in `workloads/makers.toml`, whose surge comes after three million transactions.
- **Showed:** lookups at the chain nodes took 410 ms in the surge's first second, 112 in the next, and about 10 from then on. So two seconds had slow refusals, and 1,488 sends that met their deadline had their outcome after 1 s.
- **Cause:** a bucket got its cells at its first lookup, which reads all its rows. Calm traffic looks up almost nothing, and a surge looks in all 16,384 buckets at once.
- **Fix:** a commit makes the cells of buckets that have grown, and reads at most twice the rows that it adds. A node that has just restarted still has some to make.
