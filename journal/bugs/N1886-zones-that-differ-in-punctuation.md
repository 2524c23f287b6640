# N1886: `plan` takes other spellings of a zone or host for another

- **Found by:** a model tester of the fixes for stale readers and slow gateways.
- **Showed as:** `eu-west-1a`, `eu_west_1a` and `eu west 1a` were three zones, and `localhost`, `localhost.` and `127.0.0.1` three hosts. It then said that the cluster survives the loss of any one.
- **Cause:** it compared names only without their case.
- **Fix:** zones are compared without punctuation, but for that between two numbers. Hosts are compared without a last dot, and by the addresses that they resolve to.
- **Left:** a name that does not resolve within 5 s is compared by its spelling, and two addresses of one machine pass for two.
- **Test:** `two_names_of_a_zone_or_a_host_are_refused`.
