# N1425: a dropped payment's nonce came free, and its bytes succeeded twice (narrowed)

- **Found by:** a model tester of clients' records.
- **Showed:** one reorg's competitor took a paid nonce by an authorization, and a second reorg replaced that competitor. The payment stayed dropped, and an equal one then succeeded through another gateway.
- **Cause:** a redo carries only the hashes of what an earlier one dropped. Only the gateway that had given the first receipt knew the second run for one.
- **Fix:** every gateway that saw the first run now answers the second as it does a redo, so the equal payer is told that another copy has executed.
- **What is left:** the payment stays dropped until somebody sends it, and a gateway that missed or has forgotten its first run lets that send succeed. The redo would have to keep a dropped transaction's bytes and place. That changes how the log counts a redo's places, so it needs new rules, and was not built. Three ways round that fail:
  - The log cannot add the old frame to the second redo, since it sees no bodies, and a listing has neither a rank nor a frame.
  - A builder that put the bytes back in its pool would lose them in a crash, and the sender's later transactions would use up the nonce first, as failed entries.
  - Refusing competitors that carry authorizations leaves delegated code, which takes nonces by creating contracts.
- **Cost:** none.
- **Test:** "a payment that was dropped succeeds no second time through another gateway". For the rest, the known issue N1425 in `sends.test.mjs` and `known_n1425_…` in the model.
