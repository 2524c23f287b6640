# N410: after a gateway's restart in a redo, `flotilla_revisions` called a final deposit dropped

**Found by** a model tester of the clients. `reorg --first` named a deposit, which became final during a slow redo. A gateway that started then announced its drop when the redo reached its old place.

**Cause.** [N20's fix](N20-revisions-false-drop.md) has the ledger remember such copies. A new ledger starts at the final slot, and never saw them.

**Fix.** A drop is unsure if the ledger has not seen that transaction revoked. The feed looks each of those up in the history, and leaves out any that an earlier slot executed. If it cannot for 10 s, the subscription ends.

**Test.** `tests/clients/revisions.test.mjs`, which failed without the fix. It needs the redo to outlast five slots, and otherwise shows nothing.

**Cost.** On a gateway that started in a redo, a lookup for each drop and subscription. A model tester of the fix had 1,000 subscriptions and 4,000 drops: the feeds ended 22 to 28 s after the redo, not 7 to 8 s,
and one through a sending gateway was closed in 2 of 3 runs. With 200 and 3,000 it took 3 s.
