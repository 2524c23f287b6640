# N1620, N1628: Foundry takes a receipt for a sealed block

- **Found by:** a model tester of the clients.
- **Showed as:**
  - N1620: `forge script` just after another send simulates on the state before it. A deployment's second call ran out of gas, and a script that tops an address up to 5 coins left 10 when it was run twice.
  - N1628: `cast send --confirmations 8` ended after 170 ms with none. A reorg with a competitor then left the payee with nothing.
- **Cause:** a receipt comes while its block is open. Forge forks at `eth_blockNumber`, which is the block before, but takes its nonce at `latest`. Cast waits only if its first request for the receipt gives `null`, and a send is answered only once there is one.
- **Fix:** gateways know Foundry by its `User-Agent`. Its reads of the newest block wait for the seal if the chain's open block has transactions, whoever sent them. Its first request for a receipt, within 2 s of its send, gets `null`. Alloy's watcher then asks again at once, and counts confirmations from the receipt's block.
- **Not chosen:**
  - A URL or an option. The default would stay wrong.
  - The wait for every client. viem and ethers read the newest block before each send, which would then take half a slot.
  - No receipt for Foundry until the seal. Every `cast send` would take a slot, another tool's send would still be missed, and a seal between the send and the first request would bring N1628 back.
  - A newer Foundry. Its main branch counts confirmations for a mined transaction (`confirm_mined`), but no release up to 1.9.0 does. Delete `Unasked` once one does.
- **Cost:** on a busy chain each of Foundry's reads of the newest block takes up to a slot. `cast receipt --async` just after `cast send --async` finds nothing once, as on Ethereum.
- **Limit:** Foundry names itself only over HTTP, and the `null` needs both requests on one gateway. The manual says so.
- **Tests:** the last two in `tests/clients/forge-script.test.mjs`.
