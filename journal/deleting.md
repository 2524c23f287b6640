# Deleting nothing on a guess

## The problem

Testers had a publisher delete 58 whole exports of 60, and `prune` delete the only snapshots from which a gap could be filled or an escape proved. Each took "could not read" for "not needed". Options that lost were rejected on paper.

## A publisher

| Question | Chosen | What lost, and why |
|---|---|---|
| What frees a slot's name? | A whole export that the log lacks, if the log was ever restored or vouched for | Comparing branches. A second restore to an earlier slot can have a lower branch, so the publisher would wait for ever. |
| Where does it go? | To `given-up/` | Deleting. A restored copy of a network looks just like the restored network, and the export may be a final record's last copy. |
| And one that cannot be read? | Up to three are overwritten, oldest first, once the new bytes are in hand | Deleting what was read and is damaged: a proxy's error page reads that way too. Overwriting newest first: a crash then hides false exports under a true one. Treating all as missing: an outage would start a rebuild of ten days. |

A model tries every store of five slots, with every set of unreadable and of replaceable ones.

## `prune`

| Question | Chosen | What lost, and why |
|---|---|---|
| Where does a reader say what it needs? | In the archive, through a log node | Writing there itself: publishers have only had to read it, so the default would stay unsafe. An entry in the log: it needs new rules, and a restore loses it. `prune` reading the bucket: it has neither the URL nor the keys. |
| Which hold counts? | The latest, by branch and final slot | The highest: a restore or a deleted export lowers the need. |
| Does one expire? | No. `prune` names it | A timer: the publisher that is down longest needs it most. |
| A slot with no snapshot before it | Keeps the two oldest | Keeping none, as before. A hold lags by up to an hour, and a stale Ethereum node gives a checkpoint that is too old. Either then deleted what the true slot needed. |

## A wrong turn

The first build held a lock across a call to the log, and the two loops blocked each other. The model passed, since it has no locks. Four cluster tests of five failed.
