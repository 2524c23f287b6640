# N1886: `plan` takes other spellings of a zone or host for another (open)

- **Found by:** a model tester of the fixes for stale readers and slow gateways.
- **Showed as:** `eu-west-1a`, `eu_west_1a` and `eu west 1a` were three zones, and `localhost`, `localhost.` and `127.0.0.1` three hosts. It then said that the cluster survives the loss of any one.
- **Cause:** it compares names only without their case.
