# Testing power cuts without a second machine

A killed process keeps the page cache, so no test with real processes showed that an acknowledgement follows a sync. Only the log's
simulation did, and it does not cover the chain nodes. Rented machines can lose power, but they are not always to be had, and CI has none.

| Option | Verdict |
|---|---|
| Rented machines only | Used for [the audit](audit.md). Nothing would guard later changes. |
| A layer in the nodes that drops unsynced writes | Not built. It would test our model of the file system, and miss the libraries' own files. |
| **A network namespace and a loop-mounted ext4 for each host, shut down with no flush** | Built (`tests/hosts`). The binary is unchanged. It needs root. |

The link is cut first, so that peers hear no reset, and then the file system is stopped and the processes killed. Each run begins by
checking that a synced file survives and an unsynced one does not.

Eleven faults at 1,000 tx/s, and then 240 s of random ones at 2,000, gave no violation.
## Seeing the check fail

| Planted fault | What happened |
|---|---|
| No node ever syncs | After the cut, chain nodes refused to open their history database. The run failed before `check`. |
| Log nodes' syncs do nothing for the last second | A slot became final in that second, and the log forgot it. Chain nodes, which had stored it, refused to follow. Again no `check`. |
| **The same for half a second, starting just after a slot becomes final** | Every node came back. At 500 tx/s `check` found 269 `receipt-changed`, 12 `wrong-read` and `no-recovery`. |

The first two show that a disk which lies for long stops the network loudly. The third is `--without-fsync`. It is a library that the test
preloads into the log nodes (`tests/hosts/lying_disk.c`), so the binary has no switch that could turn syncs off.

The hosts share one clock and have no added delay. So they could not show what rented machines did: [generators' clocks 47 ms apart](scale-out.md),
or [a network that runs out of packets](five-hundred-nodes.md).
