# N1301: the manual's queries gave no rows in DuckDB 1.5

- **Found by:** a model tester of public reports.
- **Cause:** DuckDB 1.5 probes a Bloom filter with a BLOB's escaped text, so an equality on a key column finds nothing.
- **Fix:** the manual's queries compare hex text, and it names the form that fails.
- **Not chosen:** hiding the filters from other readers. A server of 0.6.0 finds them through the footer, and refuses a file with none.
- **Limits:** a user's own equality still finds nothing in that release.
- **Test:** `history.test.mjs` runs the manual's queries in DuckDB 2.0. They were run in 1.5.6 with the finder's case.
