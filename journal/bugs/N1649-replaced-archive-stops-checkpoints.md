# N1649: replacing a bridged network's archive stops its checkpoints (open)

- **Found by:** a model tester of the operator's tools.
- **Showed as:** the archive is replaced by the manual, and the new one fills. Attesters with no state log "lacks the id" without end, and sign again only after a restart. Left so, payments stop three hours later, and a freeze follows.
- **Cause:** an attester opens the archives once (`audit` in `bridge/attest.rs`), and has its own copy of the config. The manual's steps name only log nodes.
- **The fix to try:** have attesters and publishers read the config again at a wrong id, and name them in those steps.
- **Test:** none yet.
