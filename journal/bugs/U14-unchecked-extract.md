# U14: one log node's bug could give a wrong receipt that nothing revoked

- **Found by:** a model review of the manual's warnings.
- **Cause:** a sending gateway compared only an extract's header and ranks, and only if it was pushed. Verifiers see frames, never extracts.
- **Fix:** the committed origins carry the builder's digest of each gateway's receipts, and of the frame's hashes. The builder takes it from its results and the log node cuts from the stored bytes, so a wrong receipt needs both to be wrong in the same way. Digests are joined by XOR, so each encoding thread works on its own chains.
- **On a mismatch** the gateway reads the whole frame, checks its hashes and cuts its own. Asking another log node lost: a builder with a wrong digest would then stop the gateway for good.
- **Cost:** about 24 bytes for each gateway in each frame's entry, and 18% more time in the builder's encoders. That is the median part in one run of `tidewater.toml` at 1,600 tx/s, in a development build on busy cores: 2.7 µs a transaction beside 15.
- **Left:** a frame that a starting gateway replays has no origins. It gives no receipts, but its list of hashes is checked only for its length. By reading, no answer rests on that list alone. A hash on it only adds a search or a doubt. Before a sending gateway refuses any other, it asks a full one, whose ledger comes from whole, checked frames. Only if that one is behind too can the hash be missed, which is [the limit of every refusal](N542-final-payment-refused.md).
- **Test:** `sending::an_extract_that_a_log_node_has_altered_is_read_again` and `origins_show_any_change_to_an_extract`.
