# N1486: any user could freeze the portal, by keeping an exit owed

- **Found by:** a model tester of the bridge. Just before each checkpoint's turn, the signer paid one fee under a nonce key, and later deposited it again.
- **Cause:** attesters asked only whether the exit could run at the checkpoint's slot. The relayer sent exits only at a checkpoint's turn, some seconds later, and looked once.
- **Fix:** an exit is owed only if its key had the coin at the end of every slot since its delivery. The relayer tries every unserved exit each second, from when it is posted. A signer must now have the coin at each of some 170,000 seals in a row, and never when the relayer sends. One miss of either kind serves the exit.
- **What lost:**
  - The relayer's half alone. A signer that posts the checkpoints itself needs the coin for only a moment each hour.
  - Looking back only to the last checkpoint. A signer with many exits could then afford a miss for each.
  - Holding earlier slots to the nonce too. The second of two exits in a row would never be owed. A nonce cannot fall, so it needs no such rule.
  - Balances within a slot. A follower's JSON-RPC does not give them, and both kinds of attester must sign the same.
- **Cost:** an attester reads one account for each slot in which an exit stays owed, once. A key that gets its coin only after the delivery must post its exit again.
- **Tests:** "an exit whose key has lacked the coin since its delivery…" in `tests/clients/bridge/attesters.mjs`, for both kinds of attester, and "a relayer sends an exit between turns…" in `vetoes.mjs`.
