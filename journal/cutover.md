# One cutover to rules 6

## Problem

0.5.0 could run beside 0.4.0, and build under any of five rules. Seven known losses and wrong answers needed an old node or old rules (N504, N613, N614, N617, N627, N634, N680). The next commit protocol would also have had to run beside the old one. So 0.6.0 takes one stop, and refuses older peers.

A stop cannot drain the log: finality needs four later seals, and a crash leaves anything.

## Design

The first leader applies the old entries unchanged, and commits `Cutover` before anyone may see the open slot or take an epoch. It ends the lease, and then goes by what is open.

| The open slot | What happens | Why |
|---|---|---|
| Is empty | It takes rules 6 where it is. | Nobody has seen it. |
| Has frames | It is sealed as it is. | Its receipts stand. |
| Is half redone, under rules 4 or 5 | It is opened again under rules 6, as after a vouch. | Every transaction keeps its block. |
| Is half redone, under earlier rules | It is sealed. | Those redos kept no block, and a second run could change a result. |

The operator's floor for reorgs is read from the slots' own rules, so the ledger has no new field. A rejected old slot is redone under rules 6.

## Options that lost

| Option | Why |
|---|---|
| Refuse to start unless the old release left no redo and nothing unverified. | A crashed cluster would need the old binary again, and every fixture has unverified slots. |
| Keep building under old rules until an old redo ends. | No result could change, but every later change to the builder would need two forms. |
| Always reopen the open slot. | It revokes receipts that need not be, and under rules 1 to 3 could change them. |

## Wrong guesses

- **Always sealing.** A network that 0.1.0 had planned and never started then had a sealed slot, so the log no longer let its time start anywhere, and no builder took an epoch. An existing test caught it.
- **Sealing a half-redone slot,** to revoke no receipt. The rest of that slot then ran one block later. A model tester's `check` found 241 and 17 changed receipts in two runs (N720).
- **That `raft/addresses.rs` served only 0.4.0.** It also reaches a voter whose address in a config was never its own, so it stays.

## The stop

0.5.0 ran eleven nodes on four shared cores, with 64 senders that resent until they had a receipt. The new build was not optimised for release. Each is one run, audited against the final history.

| The old nodes | Receipts before | Longest time with no receipt | Lost or changed |
|---|---|---|---|
| Had SIGTERM, which took 5.0 s | 3,260 | 6.8 s | 0 |
| Were killed | 3,154 | 2.1 s | 0 |
| Were killed in a redo of 2,100, with the verifiers down | 5,100 | 3.3 s | 0 lost |

A large store's own start is not in these.

## Tests of rolling upgrades

No network can be held under rules 1 any more, so `--rules` cannot stand in for an older release. The upgrade by kills under `every-kind.toml` now runs between this build and `tests/next-release.py`'s. Unoptimised, that one's verifiers fell 22 slots behind, so six crates of it are now optimised.
