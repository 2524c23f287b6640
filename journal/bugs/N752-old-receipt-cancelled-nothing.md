# N752: `rotate --cancel` reported success and cancelled nothing

- **Found by:** a model that reviewed the new bridge.
- **Showed:** after a cancellation whose command never saw its receipt, the next one printed "no rotation is under way" and left a later rotation running. `--finish` had the same fault, and running it again at once did not clear its outbox.
- **Cause:** these calls have no arguments, so the outbox took the old transaction for the new one.
- **Fix:** both settle what the outbox has first, and then act on what the portal shows.
- **Test:** "a command's old receipt neither cancels nor finishes a later rotation", in `tests/clients/bridge/vetoes.mjs`.
