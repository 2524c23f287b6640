# N553: an address's list missed payments

**Found by** a model tester of followers. It lacked coin from a contract, ERC-1155 transfers, and a `run`'s legs at home.

**Cause.** Parties came only from the stored entry, and coin that moves within a chain leaves nothing there.

**Fix.** The replay now shows the follower what each entry touched, and every account whose balance changed is listed. So are the parties to ERC-1155's events, and the targets of a `run`'s legs. The first draft decoded legs with the ABI library, which copies overlapping data; it now uses the machine's decoder.

**Test.** "it lists coin from a contract, an ERC-1155 transfer and a leg at home", in `follow.test.mjs`.

**Limits.** Slots that 0.4.0 stored keep their shorter lists. An account that passes on all that it is paid is not listed for that.

**Both limits are gone.** A store of version 1 is replayed from its own records at its first start. For the other, see [N705](N705-forwarder-not-listed.md).
