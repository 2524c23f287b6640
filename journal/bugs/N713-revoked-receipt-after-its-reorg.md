# N713: a revoked receipt could arrive after its reorg was acknowledged

- **Found by:** a model, by reading.
- **Showed:** with the log's replies 500 ms late, a gateway gave sends their old receipts after `reorg` had returned.
- **Cause:** a gateway confirms a receipt's branch with the log, and may use that answer for 1 s. A shorter time only narrows that.
- **First fix:** `reorg` raises a fence on every gateway before it returns, and a gateway raises its own before it announces a reorg. Having the log wait for gateways before it commits a reorg was rejected: one dead gateway would hold up the answer to a wrong record. That left three ways: a receipt that waited for its socket or for the rest of its batch, for any time; a gateway that did not answer, whose lookups had no limit of age; and one that the operator's config lacked.
- **Fix:** each receipt carries a pass, which is checked as the transport takes the reply. The check needs a lease: the log's word on its branch, at most 1 s old by the time of the question. Pushes and the existing probes of lag renew it. A receipt that fails becomes code 4, by parsing the reply again, so the usual path keeps nothing of the request. `reorg` asks the log's roster too, and waits 1.1 s unless every gateway answers.
- **Not chosen:** a lease of 100 ms with no fence. A gateway 100 ms from the log could give no receipt, a loaded one would often withdraw one, and every reorg would wait.
- **Left:** bytes that the transport already has, which no sender can recall. A read is answered as of some time since it was asked, as before. A reorg by verifiers has no acknowledgement, so there only each gateway's own announcement is ordered.
- **Tests:** `a_receipt_that_waits_for_its_socket_…`, which failed without the check, and "no revoked receipt comes after its reorg was acknowledged…" in `cut-off.test.mjs`, whose second round has a config without the gateway. That failed in two runs of five without the fix. The simulator's oracle allowed 1.1 s after the commit. It now also allows no write at all after the acknowledgement. But about 60 seeds did not catch `HastyReorg`, which skips the wait for a silent gateway. That needs a fault which cuts a gateway off from the operator while its receipts are late. Only `commit`'s model of the lease covers the wait.
- **Cost:** four short locks for each sync send, and one lookup for each that is in flight at a reorg.
