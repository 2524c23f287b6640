# N1649: replacing a bridged network's archive stopped its checkpoints

- **Found by:** a model tester of the operator's tools.
- **Showed as:** the archive is replaced by the manual, and the new one fills. Attesters with no state log "lacks the id" without end, and sign again only after a restart. Left so, payments stop three hours later, and a freeze follows.
- **Cause:** an attester opens the archives once (`audit` in `bridge/attest.rs`), and has its own copy of the config. The manual's steps name only log nodes.
- **Fix:** an attester reads `config.toml` every 3 s, and starts afresh in the same process if its archives differ. It can be killed at any time anyway, and five of its parts hold the archive. The manual says to copy the file to attesters.
- **Test:** "an attester takes up an archive that has replaced a lost one…", in `tests/clients/bridge/unarchived.mjs`.
