# N880: by default, attesters relied on an archive that the operator could delete (fixed in part)

- **Found by:** a model review of the stateless bridge.
- **Cause:** with no `--archive`, an attester read the archives in `config.toml`. An operator could force a freeze and delete them, and only deposits in no checkpoint would come back.
- **Fix:** outside test networks, it refuses to start without a copy that the config does not name, or a flag that waives that.
- **Left:** it cannot tell who controls the copy, or whether a replica repeats deletions. That is [a limit](../limits-of-the-bridge.md).
- **Test:** "imported coin must be backed", in `tests/clients/bridge/stateless.mjs`, whose network has no test accounts.
