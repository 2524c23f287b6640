# K7: a sending gateway passed on the builder's receipts unchecked

**Found by.** A model's review of the design.

**How it showed.** Only with a planted fault. A builder that added 1 to `gasUsed` in the receipts that it gave a sending gateway, and not in its frame,
had that receipt delivered. The transaction became final with other figures, and `revisions` stayed 0.

**Cause.** Receipts went from the builder to the gateway apart from the frame, tied to the log only by its header. Verifiers never saw them.

**Fix.** That channel is gone, in the builder, the protocol, the log's follower and the gateway. A sending gateway follows whole frames and reads its
receipts from them, as a full one does, so a false receipt is one that verifiers reject. It still keeps no state and serves no reads.

Two other designs lost without being built. Fetching only the parts with its own receipts saves nothing under load, when that is nearly every part, and
trusts the builder to say which those are. A Merkle root of receipts in each part changes stored formats, and adds hashing to the builder and verifiers.

**Test.** `a_false_receipt_from_the_builder_is_revoked`, with the new fault `wrong_receipt`. Before the fix the fault was planted in the separate receipts, and
the test failed. Now the frame is the only place for it.

**Cost.** A sending gateway again takes every frame from the log: by [earlier figures](../sending-gateways.md), about 400 bytes and under 6 µs for each of the network's
transactions, and memory for the slots that it holds. The builder no longer packs receipts a second time.
