# N1629: a follower that knew it was behind gave address lists and the fee as current

- **Found by:** a model tester of the clients.
- **Showed as:** cut off for 13 s, it refused `eth_blockNumber`, but listed 1 of an address's 3 final transactions as all, and gave the old `eth_gasPrice`. It called another server's cursor damaged, which clients do not retry.
- **Cause:** neither method asked whether the node was current, and the first took a cursor that is ahead for a damaged one.
- **Fix:** all three get -32002, by [one rule of freshness](../one-rule-of-freshness.md).
- **Cost:** a stale follower gives no first page of a list.
- **Test:** "a stale follower answers nothing about the present…" in `tests/clients/stale-readers.test.mjs`.
