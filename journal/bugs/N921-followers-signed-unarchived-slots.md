# N921: attesters with a follower signed slots that were not archived

- **Found by:** a model review of the stateless bridge, which [fixed the other kind](N920-to-N923-stateless-bridge-review.md).
- **Cause:** they opened no archive. If every disk went, `restore` refused for good, since it could not reach what they had signed.
- **Fix:** they read each record's header from the archive, from the last payable checkpoint on, and sign no further. They still confirm any slot that they have. Otherwise two that lost their access would veto every checkpoint.
- **The exception:** from the fifth day of an unserved message they sign any final slot. A network that dies in an archive's outage would otherwise lose hours of payments that its followers can prove.
- **What lost:** taking the archived slot from a gateway, which says nothing once the network is dead.
- **Cost:** they need read access to the archive, and its outage holds checkpoints back.
- **Test:** "an attester with a follower signs only…", in `tests/clients/bridge/unarchived.mjs`.
