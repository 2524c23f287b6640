# U4: payments went on for hours after the portal was paused (fixed in part)

- **Found by:** a model that reviewed the known bugs.
- **Cause:** the builders' lease did not read `paused`, though no checkpoint can follow a pause.
- **Fix:** a pause ends the lease.
- **Left:** a pause drops the waiting checkpoint, so one that lasts a week still voids about two delays of payments. An escape can pay only from a checkpoint. If attesters are lost or veto, it is three hours more. That is [a limit](../limits-of-the-bridge.md).
- **Test:** "a pause of the portal stops payments", in `tests/clients/bridge/ethereum.mjs`.
