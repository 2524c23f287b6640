# N699: a cursor from a future block gave earlier logs

- **Found by:** a model reviewer and a model tester of 051194cd. No release has it.
- **Showed:** before rules 5, such a cursor lost its start, with no reorg, if the next call had no `fromBlock`.
- **Cause:** 051194cd tried to follow a cursor from `latest` that a gateway of 0.4.0 had moved back. The two look alike.
- **Fix:** it is reverted. That leaves [0.4.0's own skip](../../README.md#known-issues) during an upgrade.
- **Test:** none before rules 5. The tester's case was right on a build without that commit.
- **Cost:** none.
