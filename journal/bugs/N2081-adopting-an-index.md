# N2081 to N2083: adopting 0.6.0's index, and reissuing the operator's key (open)

- **Found by:** a model tester of the signatures on exports and the index.

| Id | What happens | Cause |
|---|---|---|
| N2081 | `index --adopt` skips a slot that lacks one file, and reports success. Watchers then fail at that block, until `index --from` mends it | `unless_lost` in `index/src/store/adopt.rs` drops the error |
| N2082 | No new slot is indexed while `--adopt` runs: by calculation, 75 minutes for each month of history | It reads every slot first |
| N2083 | `revoke operator --reissue` changes the publisher's address without saying so, where publishers still use that key | Indexers wait, and name the new address |
