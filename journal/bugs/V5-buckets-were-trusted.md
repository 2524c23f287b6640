# V5: auditors, indexers and history servers believed whoever could write to their bucket

- **Found by:** a model reviewer of the known issues.
- **Showed as:** `verify --exports` called an export with no signature valid. A history server held an entry's record and roots to the archive, but took its payments and its searches' rows on trust.
- **Cause:** only attesters checked the publisher's signature, and the index had none.
- **Fix:** auditors and indexers refuse an export that the publisher has not signed. Indexers sign each entry and manifest, and servers refuse others. [The decision](../signed-index.md) has the format and the options.
- **Cost:** three flags, which a real network must give. One recovery of a signature for each entry that is read.
- **Limits:** a network with a test network's chain ids may leave the flags out, and so may one from before 0.4.0, which has those ids. An export's signature covers only its record, and 0.6.0 takes no longer one, so altered witnesses make an auditor say `invalid` (N2000). Queries of the Parquet files check nothing.
- **Tests:** `crates/index/src/tests/signed.rs`, and two in `known-operators.test.mjs`.
