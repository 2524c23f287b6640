# N522: one failed poll stranded the genesis ETH

- **Found by:** two model testers, of the bridge and of assumptions about other systems.
- **Showed:** after one HTTP error, `bridge deploy` wrote no files, and a second run paid again.
- **Cause:** sending gave up at any error, and nothing was saved first.
- **Fix:** `send.rs` is the one path. Commands sync each signed version to an outbox before it leaves, poll through errors, and resume. An entry ends with a receipt, or once a final block has used its nonce otherwise. A deployment's stays until `bridge.json` is written.
- **Test:** "a command pays once", in `tests/clients/bridge/cases.mjs`.
- **Cost and limits:** `--dir` must be writable. The relayer saves nothing, since the contracts take nothing of its twice.
- **Without the fix:** with no retries, "though polls fail…" failed on the first 503 for a receipt. With nothing saved, "though it is killed and run again" failed because a second portal was deployed.
