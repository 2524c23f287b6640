# V6: payments stopped when builders lost their one Ethereum node

- **Found by:** a model that reviewed the known bugs.
- **Cause:** only a reading of the portal renews a builder's lease, and `bridge.json` names one node.
- **Fix:** while that node fails or is over ten minutes old, the builder asks the attesters, each of which has its own. It takes the most that three allow, so two that lie can add nothing. Three can take the portal anyway.
- **Lost:** a list of nodes. It helps only those who set it, and 0.6.0 could not read the file.
- **Not a bug:** payments still stop when checkpoints do, since a freeze would void them.
- **Cost:** during such an outage each attester makes a dozen more requests for each builder, every 12 s or more.
- **Test:** `two_attesters_can_add_nothing_to_what_the_others_allow`, and "a builder that cannot read Ethereum…" in `tests/clients/bridge/vetoes.mjs`.
