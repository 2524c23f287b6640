# U4: a freeze voided final payments

- **Found by:** a model reviewer of the known issues.
- **Showed:** with only the relayer down for seven days, the portal froze, and gave the payee of a final 9 ETH nothing.
- **Cause:** a timer alone froze the portal, and nodes knew nothing of it. A first fix added an alert and `bridge guard`, which paused the network only afterwards.
- **Fix:** only an unserved message freezes it. Builders refuse payments while checkpoints are late, and attesters post the last checkpoints themselves.
- **Test:** `Freeze.t.sol`, and in `tests/clients/bridge/ethereum.mjs` "while checkpoints are hours late" and "a relayer that stays dead voids no payment".
- **Cost and limits:** builders read Ethereum. If no checkpoint can be posted at all, some hours are still void. See [the design](../bridge-keys-and-freezes.md).
