# N1480: with a replica of the archive that lagged, one exit stopped all checkpoints

- **Found by:** a model tester of the bridge, with a replica that was 48 slots late.
- **Cause:** an attester with no state asked for proofs only at its own newest slot, which waits for its archive. Gateways prove 32 slots.
- **Fix:** it takes a proof at the gateway's slot, with that slot's roots, and checks those on getting there. A call of the bridge goes on with the unchecked words, so all its proofs take one lag and not one each. If the gateway gives nothing, a thread of its own proves the key from the archive.
- **What lost:** proving only from the archive. Each key loads a shard, and anyone can post a thousand exits.
- **Cost:** none while the gateway proves the attester's own slot.
- **Test:** "an attester that is far behind its gateway, or has none…", in `tests/clients/bridge/unarchived.mjs`.
