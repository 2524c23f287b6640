# U5: `restore` gave up slots that attesters had signed

- **Found by:** a model reviewer of the known issues.
- **Showed:** such signatures could pay withdrawals of the lost history.
- **Cause:** it read only the posted checkpoint. A pause was not enough either, since attesters signed during one for the round that follows it.
- **Fix:** the history must have each attester's newest record. Unless all five answer, the portal must be paused or frozen. Attesters sign no checkpoint during a pause. Asking for a pause only when the restore reports a loss would miss an old backup, which knows of none.
- **Test:** "restore gives up no slot that attesters may have signed…" in `tests/clients/bridge/cases.mjs`, and "attesters sign no checkpoint while the portal is paused", in `tests/clients/bridge/ethereum.mjs`.
- **Cost and limits:** with an attester down, a restore needs the owner.
- **Without the fix:** with the attesters ignored, or only their silence, the first test failed because `restore` succeeded. With their check for a pause taken out, the second got a signature.
