# N1864: at twice the capacity, about one run in six has 2,000 late outcomes (open)

- **Found by:** benchmarks of `tidewater.toml` at 200,000 tx/s for 15 s, on 32 cores.
- **Showed as:** 1,882 and 2,043 outcomes later than 1 s, each with about 10,000 refusals for too high a nonce. Ten other runs of builds since 0.6.0 had one at most, and six of 0.6.0 had none.
- **Cause:** not traced, so it may be new since 0.6.0. On four cores at 25,000 tx/s, 0.6.0 had more late outcomes than the newer build.
- **Since [one deadline](../one-deadline.md):** one of three runs of `makers.toml` had 400,591 in its surge, the first after 1,721 ms. So the builder had taken the surge for a fault, by a late leader or a handover. Its logs were not kept.
