# N1337: a sender's call had 20,000 more gas on a used key

- **Found by:** a model tester who followed the manual as an exchange.
- **Showed as:** a payment to a contract reverted, and the same payment then succeeded.
- **Cause:** the sender always added the gas for a key's first use, and a used key left that to the call.
- **Fix:** it adds that only for a first use. A key whose nonce it has read as above 0 may still be new on an upgraded network, so it reads the key's word too.
- **Cost:** that read, once for each such key.
- **Tests:** "a sender adds the gas for a new key only to its first use", and "a sender's call has the same gas…" on a cluster.
