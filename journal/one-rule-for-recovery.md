# One rule for whether the log may serve

## The problem

Model testers lost receipts on 0.6.0 in seven ways (N1540, N1401, N1541, N1542, N1544, N940, N1310), beside N771, K1 and U7. Four places judged whether enough voters had answered, and the check after a start did not look at streams at all. It cleared its doubt, a leader was elected, and only then did the closing of the stream judge the tails, by a rule of its own.

## The rule

`Inquiry::verdict` in `crates/commit` takes what each voter showed, why each witness objects, and whom the operator has excused. It gives *serve*, *new branch* or *wait for these*. A voter's start, the check of its log, a stream's close, a salvage and a read all call it, and `vouch` and `/ready` report its waits. The check now stops the newest log's stream and takes the more cautious of both verdicts, so a log that waits has changed nothing.

Its tests try every mix of seven kinds of disk among one to five voters, with each kind of witness and every set of excuses. The stream's model now allows any minority of old disks of any kind.

`restore` does not call it. With every node stopped it asks only whether a disk that can start has the furthest place, and the start that follows applies the rule.

## Options

| Option | Outcome |
|---|---|
| Without a proven majority, every voter answers | **Chosen.** Any minority of old disks loses nothing. A power cut that kills a voter needs a vouch. |
| Keep four of five, and wait for the archive and every holder of one shard | It protects final slots, but not receipts: those are only on voters' disks when they are given. |
| A new branch after every start that is not proven | It would also announce a majority of snapshots. But every power cut would then be a reorg, and "power loss loses nothing" would be false. |
| Count a torn tail as suspect | An ordinary power cut tears most tails, so that comes to the same. |
| Let a bare `vouch` excuse nodes that answer, and need names only for silent ones | More scripts would keep working, but the same command would sometimes only look and sometimes give receipts up. |
| Delete the tallies, as a review proposed | They no longer matter for a minority. But they turn a majority of snapshots into a reorg if one other voter remembers more, and 0.6.0 needs the field. Kept. |

## Wrong guesses

- A voter that was still starting answered "suspect". That used to cost only a longer list of witnesses, but would now have begun a branch after a slow start. It now counts as not having answered.
- A disk that lacked its voter's last start was suspect. Every disk that is put back after an empty start is such a one, so following the manual would have cost a reorg. It now counts as original, and the tallies decide whether it is old.
- Disks from before 0.6.0 and from `restore` have no stamp. They need every witness, as before, but begin no branch for that alone.

## What is left

If most voters' disks go back or lose their last write, at least one of them unseen, and no node that saw more answers, the log cannot tell that from an earlier power cut.
