# K1: voters from backups served without the open slot's receipts (fixed in part)

- **Found by:** a model, before 0.4.0, which listed it as a known issue.
- **Showed:** after a full stop, most voters started from backups that had every seal. The log served, and later receipts were void with no reorg.
- **Cause:** chain nodes are the witnesses that a starting log waits for, and their disks told only of seals.
- **Fix:** each pushed status already counts the frames. A chain node now keeps that branch and index in `store/bookmark`, and a log that is short of it waits. A vouch then begins a new branch, so clients see a reorg. A damaged bookmark counts as none.
- **Not chosen:** gateways know of each receipt, but the log does not wait for them, and a sync before each receipt would slow every send.
- **Left:** statuses come twice a second, so backups that lack only the last half second pass, as do those that lack only receipts which were given while every chain node was down or cut off. So do backups of every disk (`known_k1_old_disks_…`), which nothing can tell from a power cut.
- **Test:** `voters_from_backups_that_lack_only_the_open_slots_receipts_wait_for_a_vouch`. Without the fix the log served.
- **Cost:** each chain node syncs one sector for each status that has news, or about three times a second.

Since 0.6.0 builders, verifiers and gateways [keep bookmarks too](../witnesses.md), and voters from copies wait for them all. The last half second, and a network that goes back whole, are limits that the manual states.

## The rest: the last half second

Receipts that came after every bookmark still went with no reorg, though the voters knew that their disks were copies. Now [most disks being suspect](../one-rule-for-recovery.md) always begins a new branch. A harmless move of all the voters by copy therefore costs one reorg of the open slot. `copies_that_lack_a_receipt_which_nobody_remembers_…` shows it.

## What is left is a limit

Take a run in which every node that saw receipt R, or anything later, is either down or back on a snapshot from before R, and most voters are among the second kind. Take another in which the power failed at the moment of the snapshots, and the same nodes stayed down. Each running node has the same disk, the same empty memory and the same messages in both, so any rule does the same in both. A damaged last write is that write never having been made, so it is the same case.

| What the rule could do in both | Why not |
|---|---|
| Wait for every node that has ever run | It helps only if a node that saw R still has its disk. Gateways sync no receipt, so not in the last half second, and any dead gateway would need a vouch. |
| Begin a new branch at every power cut | R is lost all the same. A reorg of the open slot would not name it, since R may be in a later slot. |
| Keep a counter outside the machines, as in the archive | It covers only what was written there before the receipt was given, so each receipt would wait for the archive. |
| Serve | **Chosen.** |

So this is [a limit of recovery](../../docs/operate/recover.md#what-nothing-can-save), but only where no node that saw R keeps its disk. Serving while such a node is down is a chosen price, so it is a known issue too. The two tests that are expected to fail stay, to show it.
