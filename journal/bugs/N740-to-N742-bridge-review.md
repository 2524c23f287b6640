# N740 to N742: three gaps in the new bridge's programs

**Found by** a model reviewer of the new bridge, by reading.

| Id | Fault | Fix | Test |
|---|---|---|---|
| N740 | Attesters counted only a genesis's listed accounts, so an imported chain could plant unbacked coin, tokens or code. Only `plan` refused that. | Attesters sign nothing for a genesis with imports. They must learn to check those before a bridge can serve one. | `a_genesis_with_an_imported_chain_is_unbacked` |
| N741 | Doubt is vetoed after 30 s at the earliest, so under a short delay a forgery of an unknown slot would pay. | `bridge deploy` needs a delay of ten minutes, except on a local test chain. | "a portal outside a local test chain needs a trustee, and time for vetoes" |
| N742 | The manual said that two attesters can end the bridge before a rotation, but no command vetoed a true checkpoint. | `bridge attest --veto-all`. | "two attesters that object drop a true checkpoint" |
