# N1073: a gateway that was cut off from the log's leader stayed ready

- **Found by:** `cut-off.test.mjs`, once the stream had landed.
- **Showed:** `/ready` gave 200 for two minutes, though the gateway could confirm no receipt and answer no read.
- **Cause:** any event ended the log's silence, and other voters now tell a gateway of frames and seals.
- **Fix:** only the ledger's own events count.
