# N632: new sends overtook a restore's redo

- **Found by:** a model tester of restores.
- **Showed:** after a restore with a gap, a new call to a counter ran ahead of 128 to 145 of the 200 calls to it that were being redone.
- **Cause:** a competing transaction lists no keys, because nothing passes it. But the builder held sends only for those at the head of a redo, and the fix for [N511](N511-restore-burns-nonces.md) put some after abandoned frames. A second reorg can inherit competing transactions in the same position.
- **Fix:** nothing passes until the cursor is beyond the last competing transaction, wherever that is.
- **Test:** `nothing_passes_competing_transactions_that_follow_an_abandoned_frame`.
- **Cost:** in such a redo, unrelated sends also wait until then, or are refused with `redo_stalled`.
