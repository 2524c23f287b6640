# Named histories, and a restore that never guesses

## The problem

`restore` took the higher branch for the later history, and kept a record unless something showed that it had been given up. Model testers kept finding evidence that was missing or misleading:
[N403](bugs/N403-given-up-snapshot.md), [N404](bugs/N404-two-restores-by-0-2-0.md), [N426 and N427](bugs/N400-given-up-records-in-a-long-gap.md) and [N339](bugs/N339-foreign-chain-disk.md). Each fix added a kind of note, until there were seven.
Every machine also judged for itself, from whatever had been uploaded so far, and wrote records as it went. So the order of the machines mattered, and early runs had to be undone.

## The design

- **Gather without judging.** A machine uploads what the archive lacks, beside the records.
- **Decide once.** One run joins every known final record by hashes into a tree. Each tip is a history. With one tip and no loss it goes on. Otherwise it lists the choices. "Cannot tell" now means "different", where it meant "the same".
  The tree and the decision do no I/O.
- **Apply.** The plan holds the new ledger itself, so machines cannot differ. It names what each disk held, and a disk with anything else begins a new round.
- **Histories have ids.** Each cleared doubt commits one, with its parent and fork. A voter's ledger, a plan, or a sealed header on a later branch shows a history that has no final record yet.
- **A cold start compares sealed slots** ([N4](bugs/N4-log-goes-back.md)). Within a history the pair of branch and sealed slot only rises, so a chain node with a higher pair proves a loss. The log waits rather than stops, because `vouch` is the stated way to give receipts up.

## Wrong guesses

- Recording settled doubts in the ledger was expected to close [N194](bugs/N194-vouch-seen-in-part.md) by itself. It made the passing test fail in 4 of 40 seeds: a voter that was away can lead without having heard of the doubt, and then settles nothing.
  Followers now add their unsettled doubts to each answer to an append. A quorum had each doubt, so the first leader learns them all before it serves. Then 0 of 40 seeds reorged, and 0 of 60 with the voter's questions lost, where about one in eight had.
- The code was expected to lose 1,100 lines. It went from 2,155 to about 2,420, counting the same files without tests. The 1,400 lines of the command are gone, with their guesses and notices.
  But most of a restore is putting records together from damaged pieces, sealed slots, the redo and snapshots, and those all stay. The plan, the list of choices and a second archive are new.

## What a model tester found

- **A given-up history's disks took over the restored one's archive,** if that ended before their own archived slot. The start compared only slots that both had.
  No hash spans such a gap, so the ledger now keeps the branches of a few final slots: two for each restore or vouch, and one in 256 reorgs. The log stops if the archive's newest record is on another.
  A copy that stayed on the same branch still passed, and so did an archive that ends before the upgrade, until [N2](bugs/N2-copied-directory.md) asked for a proof. Reading the last restore's plan would miss a vouch, and a restore by 0.3.0.
- **A forked log wrote into the archive's free slots** before its guard had met the other history's records. A test met this race by chance, and now forces it.
  The leader now gives out no slot to archive, and no voter scrubs, until some voter has compared the archive with the log.
- **An abandoned gathering still counted after the nodes had run,** if the archive stood still. A disk that has changed now puts the others' gatherings out of date.
  If the deciding machine's disks have not changed, the other machines' runs still refuse its plan.
- **A restore renewed the hour of time jumps.** The new log now takes it from a surviving voter's ledger. With none left, it is [worked out from the records](network-time.md#after-a-restore).

## Rejected, on paper

| Option | Why not |
|---|---|
| A folder for each history | It does nothing for the three releases' records, which need the hash links anyway, and every reader would need a map from slots to folders. |
| Following the ids' parents to pick the newest history | Two restores from one backup are siblings, and a given-up history may have run on. Ids inform the operator, and never choose. |
| Reading headers only back to the snapshots, with notes or a bisection for forks | Release 0.2.0 left no notes, and a merged archive can have the same branch on both sides of the other history's records. |
| Fixing the new branch in the plan | A plan can be applied twice, which would bring back [K10](bugs/K10-restores-share-a-branch.md). The plan sets only a floor. |
| `DIR/restore` for clusters with no archive | It was a second kind of archive and of restored log, and caused [N153](bugs/N153-restore-misses-added-archive.md). |

## Costs

- The deciding run reads every archived header, in two requests each. For a year of 2.5 s slots that is 25 million, which was not measured. Old records merge into spans, so only their slot numbers stay in memory.
- Gathering reads the archive's whole copy of each slot that a disk has. That is why one round is enough ([N429](bugs/N429-found-by-the-last-checks.md)).
- A gap of 256 slots or more needs `--to` even within one history, and the records on its other side are set aside.
- The ledger keeps 8 bytes for each doubt, up to one for each voter and cold start, until the next restore.
- Of two histories that differ only in sealed slots, the higher branch comes back, as after a reorg.

## Tests

1,000 random mixes of three made-up histories and two networks take about 5 s. 24 mixes of real disks run the command, and four of those then serve. The 50 cluster tests became 23.
