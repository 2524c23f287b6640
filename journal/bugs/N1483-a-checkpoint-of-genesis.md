# N1483: with `--first-block`, the genesis coin could stay in the portal

- **Found by:** a model tester of the bridge, on a network whose publisher never ran.
- **Cause:** the portal takes any block above 0, so the first checkpoint was of genesis. That bars `refund-genesis`, and an escape wanted a record of slot 0, which no archive has.
- **Fix:** attesters never sign genesis. For portals that have such a checkpoint, `Past::roots` makes genesis's roots from its state.
- **Tests:** "an attester that has verified no slot signs no checkpoint" in `tests/clients/bridge/vetoes.mjs`, and `genesis_has_roots_and_proofs_without_a_record` in `crates/exports`.
