# N2042: one crash during the upgrade from 0.6.0 can stop the log (open)

- **Found by:** a model tester of the log, in 7 rounds of 24.
- **Showed:** one voter of three has SIGTERM, another dies, and the first starts on the new release. It waits for the dead one or a vouch, though the third ran throughout.
- **Cause:** 0.6.0 leaves its farewell with the first peer to answer, and notes none. Unless the third voter shows that farewell, the dead one may have it.
- **Not fixed:** that wait is what closes N1670. The change note promised more, and it and the manual now say what this start needs.
- **Test:** `known_n2042_…`, in the log's simulation.
