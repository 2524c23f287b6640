# N713: a revoked receipt could arrive after its reorg was acknowledged

- **Found by:** a model, by reading.
- **Showed:** with the log's replies 500 ms late, a gateway gave sends their old receipts after `reorg` had returned.
- **Cause:** a gateway confirms a receipt's branch with the log, and may use that answer for 1 s. A shorter time only narrows that.
- **Fix:** `reorg` raises a fence on every gateway before it returns, and a gateway raises its own before it announces a reorg. The last step of a sync send compares its receipt with the fence, and looks it up again if that has passed it. Having the log wait for gateways before it commits a reorg was rejected: one dead gateway would hold up the answer to a wrong record.
- **Left:** a reply that its connection already has still arrives. For a gateway that does not answer, the command waits out that second and names it. A reorg by verifiers has no acknowledgement, so there only each gateway's own announcement is ordered.
- **Test:** "no revoked receipt comes after its reorg was acknowledged…" in `cut-off.test.mjs`, which failed without it.
- **Cost:** two atomic reads for each sync send, and one lookup for each that is in flight at a reorg.
