# U4: nothing warned of a freeze, or heeded one

- **Found by:** a model reviewer of the known issues.
- **Showed:** the network confirmed payments that a freeze made void, with no alert.
- **Cause:** no program watched the portal.
- **Fix:** attesters export the last checkpoint's age, and an alert fires when it is three hours late. `bridge guard` pauses the network at a freeze.
- **Test:** "a freeze pauses the network, and a refund needs no log", in `tests/clients/bridge/ethereum.mjs`. Also `tests/alerts.yml`.
- **Cost and limits:** payments between the last checkpoint and the freeze are still void. See [the design](../bridge-reads-and-sends.md).
- **Without the fix:** with the guard blind to a freeze, the test's network never paused. With `FlotillaCheckpointOverdue`, `FlotillaPortalUnwatched` or `FlotillaAttesterBlind` removed, `tests/alerts.yml` failed.
