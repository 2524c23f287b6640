# N529: 40,000 exits stopped checkpoints

- **Found by:** a model tester of the bridge.
- **Showed:** every request timed out.
- **Cause:** each judged them all again, beside the earlier requests.
- **Fix:** one request works at a time, and keeps how far it got. That counts only for the same or a later slot, since an exit may have run in between. That alone left the case failing, because the relayer looked at every exit before each try. It now sends exits on another thread.
- **Test:** those in `crates/bridge/src/owed.rs`.
- **Cost:** an attester works on one request for a checkpoint at a time, so others wait. It keeps its progress in memory, and starts again after a restart. The relayer has one more thread. Not timed.
