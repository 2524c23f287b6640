# N1334: `plan` took another spelling for another zone or host

- **Found by:** a model tester of the manual.
- **Showed as:** with `eu-west-1a` and `EU-WEST-1A`, three of five voters were in one zone, and the cluster was said to survive the loss of any.
- **Cause:** names were compared exactly.
- **Fix:** `plan` and `plan --add` refuse names that differ only in case or outer spaces, and a blank zone. Zones that are edited into a config by hand are checked only at the next `plan --add`.
- **Cost:** none.
- **Test:** "zones that differ only in case or spaces do not pass for three" in `tests/clients/known-commands.test.mjs`.
