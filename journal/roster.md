# The roster: who the nodes are

## Problem

A node trusts the `config.toml` that it started with, although nodes are added, moved and removed while it runs. That lost data in N505 and N506, and is behind N571, N573 to N576, N578, N579 and N582. Earlier fixes each added an overlay: `voters.json`, `Contacts`, `Directory`, `ConfigAge`, `Members::zones` and `Members::retired`.

## What exists

`Roster`, in `crates/log/src/server/roster.rs`, joins the config with what a ledger has recorded: retired names, the placement and the epoch's holder. It is built from the voter's own ledger or, in doubt, from the newest log of a quorum. The guard, attendance, verifiers' leases, zones and the repair from builders read through it. What the leader has heard lately, which had that name, is now `Presence`.

It has two kinds of answer. `known(role)` may be incomplete, and is for finding someone to ask. `all_builders()` is for evidence, and is `None` when the log shows the config to be outdated. Keep that difference: a list that may be short must never show that nobody is missing.

It stores nothing, so it rolls in beside 0.4.0. For the same reason it does not know added builders, verifiers or gateways.

## Design for the rest

None of this is built.

1. **Record every node.** Add `MembersCommand::Enrol`, with name, role, host, port, zone and `sends_only`, behind `Rules::V5`. Every node already calls `Attend`, and its key proves its name and role. Give that a defaulted address, and have the leader propose any difference, as it does for `Report`. The leader first calls the node back, and the node is not ready until it is enrolled (N571). It refuses a retired name (N573).
2. **Store it.** `Members` is positional, so the snapshot needs a new version, written only under rules 5. A restore must carry the roster over.
3. **Mark it complete.** The rules move only once every running node has attended. Enrol those and the leader's unretired config at that point. A builder must be enrolled before it takes an epoch. `all_builders()` is then exact, which closes the rest of N506, and attendance expects added nodes (N582).
4. **One copy in each process.** Each `LogClient` has its own `Contacts`, and an idle one goes stale (N575). Move `Roster` to `net`, as a watched value of `Network` with a version. Answers to `Attend` update it, as they do revocations. A file in the data directory replaces `voters.json`.
5. **Before the log serves,** any node gives its roster to any other, and the newest wins (N576, N579). It says only whom to ask. Who votes stays in Raft's own entries, so an old disk gains no vote.
6. **Hide the list.** Give `Node` only its own spec and the parameters. Then a new reader does not compile.

Decide first whose address wins. Today the config's does, because a machine may have its own way to reach another, and tests put proxies there. Dialling both keeps that and fixes N571.

## Remaining readers of the config's list

Paths are under `crates/`.

| Where | What it reads | What it should become |
|---|---|---|
| `log/src/lib.rs`, `LogNodes::of` | The founding voters | Stays, for genesis, restore and first contact |
| `log/src/client/contacts.rs`, `log/src/server/keeper/readiness.rs` | Log nodes' addresses | Steps 4 and 5 |
| `Placement::of` and `addressed_by`, in `log/src/server/voter.rs`, `log/src/server/config_age.rs` and the log's client | The first placement, and chain nodes' addresses | Log the first placement, and delete `ConfigAge` (N578) |
| `log/src/client/mod.rs`, `log/src/messages/members.rs`, `chain/src/readiness.rs` | A role's size, to pace reports | The roster's count |
| `net/src/directory.rs`, `cli/src/later_voters.rs` | Overlays | Delete once 0.4.0 need not be spoken |
| `builder/src/lib.rs` | The number of gateways, and the builders' names | The roster |
| `gateway/src/upstream/mod.rs` | Sending gateways | The roster (N583) |
| `verifier/src/node.rs` | Other verifiers | The roster |
| `cli/src/commands/{vouch,voters,shards,up}.rs`, `cli/src/commands/status/` | Whom to ask | The roster, with the config for first contact |

The table comes from a text search for `with_role` and from reading the log's code. Step 6 finds any others.

## Options that lost

- **Asking operators to copy each new config everywhere.** A running node does not read it again, and a backup brings the old one back.
- **Recording the roster first, and fixing N505 and N506 with it.** It would help only under rules 5. An old disk also has an old roster, so the guard needs its rules of evidence either way.
