# N689: a fill refused the fee that it had chosen

- **Found by:** a model tester of the core, who changed the fee under load.
- **Showed:** `eth_fillTransaction` with no fee got `max fee per gas less than block base fee`.
- **Cause:** the fee rose between the fill's quote and its estimate, which may wait for a redo or a full gateway.
- **Fix:** after that error it quotes and estimates once more. An estimate with no fee would let code read a gas price of zero. Two rises within one fill still fail it.
- **Test:** "a fill that names no fee outlasts a rise between its quote and its estimate", which failed without it.
- **Cost:** a copy of the request for each fill. A caller's own low fee is refused after two estimates.
