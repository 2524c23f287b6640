# N704: imported state started again at block 0

**Found by** a model that reviewed a launch. An `ERC20Votes` transfer that worked at block 20 million reverted with `CheckpointUnorderedInsertion` after `--alloc`.

**Fix.** `params.first_block` is added to a slot wherever the EVM or JSON-RPC shows one. It is absent from the bytes of parameters that have none, so no genesis hash changes.

**Not chosen.**

- Starting the slots themselves there, which would leave one numbering. A search found about 120 lines that take genesis for slot 0, most of them in the log, the chain nodes and `restore`, where a missed one loses data.
- Shifting only `NUMBER`. Clients pass block numbers to `getPastVotes`.
- Shifting only the `eth_` methods. Clients compare a receipt's `blockNumber` with `finalSlot`.

**Cost.** On such a network, operators see slots from 0 in `status`, `restore` and the archive. The portal and the attesters use JSON-RPC's numbers, which `Deployment::exposure` turns back for `restore`.

**Tests.** `crates/cli/tests/cluster/first_block.rs`.
