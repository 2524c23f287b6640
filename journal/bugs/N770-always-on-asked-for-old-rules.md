# N770: `always-on.toml` asked for rules that no node runs under

- **Found by:** a model that reviewed the changes to tests.
- **Showed:** `bench` ended at once, since its nodes refused `--rules=3`. So `timed::always-on` failed.
- **Cause:** the cutover left no way to stay under rules before 6, and the workload kept `from_rules = 3`.
- **Fix:** `from_rules = 6`. Its rates, faults and limits are unchanged.
- **Left:** until there are rules 7, it is a rolling restart. Only the `next_release` tests change the rules under load.
