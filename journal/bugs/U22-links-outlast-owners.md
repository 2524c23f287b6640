# U22 and N324: a link outlasted a change of owners

- **Cause:** ERC-7579 hides owners, and a Safe calls its guard only around a whole batch.
- **Fix:** both now look at what is about to run. `ERC7579Link` is a required hook, and `SafeLink` reads a delegate call's batch. Each lapses if that may reach the owners.
- **Wrong guess:** [N323's entry](N323-small-faults-for-clients.md) says that no fix of N324 is possible. The change cannot be seen afterwards, but the call can be seen before.
- **Not chosen:** lapsing at any call that the hook does not know. Anyone can reach a hook through a fallback handler, such as by sending an NFT.
- **Tests:** "…undone within one batch ends the link", and "…lapses at whatever may change its owners, and at nothing else".
- **Cost:** an account with no hooks, or another hook, cannot use the link. A change that bypasses `execute` is still unseen.
