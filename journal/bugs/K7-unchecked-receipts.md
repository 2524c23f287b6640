# K7: a sending gateway passes on the builder's receipts unchecked (open)

**Found by.** A model's review of the design.

**How it showed.** It has not been seen. No fault makes a builder's receipts differ from its frame.

**Cause.** A frame's header commits to each part's compressed bytes as a whole, so one receipt cannot be checked without fetching and decoding its
part.

**Fix.** None has been tried. There are two ways. A sending gateway could read every frame in which it has a receipt, which under load is every frame,
and is the cost that it exists to avoid. Or each part's entry in the header could commit to its receipts by a Merkle root that verifiers check, which
changes stored formats and adds hashing to the builder's path.

**Test.** `send/extracts.rs`: `known_k7_…`, which is expected to fail.
