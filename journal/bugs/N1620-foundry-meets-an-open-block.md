# N1620, N1628: Foundry takes a receipt for a sealed block (open)

- **Found by:** a model tester of the clients.
- **Showed as:**
  - N1620: `forge script` just after another send simulates on the state before it. A deployment's second call ran out of gas, and a script that tops an address up to 5 coins left 10 when it was run twice.
  - N1628: `cast send --confirmations 8` ended after 170 ms with none. A reorg with a competitor then left the payee with nothing.
- **Cause:** a receipt comes while its block is open. Forge forks at `eth_blockNumber`, which is the block before, but takes its nonce at `latest`. Cast waits only if its first request for the receipt gives `null`, and a send is answered only once there is one.
- **The fix to try:** a URL or an option whose receipts come only once their block is sealed.
- **Tests:** N1620 and N1628 in `tests/clients/known-clients.test.mjs`.
