# N753: `withdraw --force` reported success for an exit that could not run

- **Found by:** a model that reviewed the new bridge, with a proxy that hid the key's last transaction.
- **Cause:** the command succeeded as soon as its node showed that the exit could run and was undelivered. Both are claims of absence, which a stale node makes truthfully.
- **Fix:** it succeeds only on evidence: the exit's receipt, or a checkpoint on Ethereum that owes this very exit. The price is a wait of up to one checkpoint.
- **What lost:** asking the node for a recent block first. Behind a balancer, the next request can reach another node.
- **Test:** "and fails if its node hides what has taken its exit's nonce", in `tests/clients/bridge/cases.mjs`.
