# N525: a rise in fees hung the relayer

- **Found by:** a model tester of assumptions about other systems.
- **Showed:** no checkpoint and no log line. A restart queued behind the stuck nonce.
- **Cause:** fees were set once, and the nonce was the pending one.
- **Fix:** `settle` replaces what the market has left behind, and warns. A relayer takes its first unmined nonce.
- **Test:** "a relayer replaces a checkpoint that fees have left behind, even one from before its restart", in `tests/clients/bridge/ethereum.mjs`. Also those in `crates/bridge/src/fees.rs`.
- **Cost and limits:** a relayer's key must be its own.
- **Without the fix:** with fees never raised, the test got no checkpoint in 120 s. Nor did it with the relayer taking its pending nonce.
