# N750: an attester that was behind signed no checkpoint with a token's deposit

- **Found by:** a model that reviewed the new bridge.
- **Showed:** with no gateway, attesters refused to sign a final slot that they had. The same holds for one that is 10 s behind, and the same read made it doubt, and so veto, a true checkpoint. A network that ended just after a token's deposit could get no last checkpoint.
- **Cause:** they read a token's wrapped address at `latest`, which a follower refuses then.
- **Fix:** they read it at `finalized`. It never changes.
- **Test:** "attesters that have lost their gateway sign and confirm a checkpoint with a token's deposit", in `tests/clients/bridge/vetoes.mjs`.
