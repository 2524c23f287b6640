# N1521, N1527: the package waited on a hung gateway, and for a read that it could do without

- **Found by:** a model tester of wallets.
- **Showed as:** beside a healthy member of a `fallback`, every send began at a hung one, and expired there. With no full gateway, a warm sender waited 21 s to read the time.
- **Cause:** sends, reads and waits each asked one member at a time, from the first. A sender awaited the time whenever its last reading was a second old.
- **Fix:** the next member is asked too after 1 s, which is safe for the same bytes. A silent member goes last until it answers a request or a probe. The time is read in the background, and only the first reading is awaited, for 2 s. The fee is still awaited, since a stale one would be refused and any gateway answers it.
- **Cost:** when the whole network stalls, each send reaches every member. Reads no longer pass through viem's `fallback`, so its `rank`, `shouldThrow` and `onResponse` do not apply to them.
- **Tests:** "sends, reads and waits pass over a hung gateway…", "a warm sender signs by the last time that it read…" and "a sender's next call does not begin at the gateway that has just hung".
