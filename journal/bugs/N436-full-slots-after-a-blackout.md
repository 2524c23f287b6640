# N436: resends fill small slots after a blackout (open)

The simulation's seed 68 has small slots, and a blackout in its surge. It used to pass by a thin margin, and then failed on three of five builds: twice with an outcome after 10.4 s, and once with a takeover of 5.3 s.

- **Cause:** in that run the standby built within 0.2 s, but about 2,000 resends filled each slot to its gas limit, so new sends were refused. Only capacity stands in the way.
- **An excuse, since deleted:** the simulation listed those two breaches as known under that condition, and no test provoked it. By 0.6.0 seed 68 no longer had its blackout.
- **Now:** `--provoke N436` gives every seed slots of about 200 sends a second, and a blackout in a surge of 800. In 12 seeds of 12, new sends were still refused 11 s after it. A fix needs a way to settle a lost send without executing it.
- **Tests:** `known_n436_…`, in the load generator and in the simulation.
