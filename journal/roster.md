# The roster: who the nodes are

## Problem

A node trusted the `config.toml` that it started with, although nodes are added, moved and removed while it runs. That lost data in N505 and N506, and was behind N571, N573 to N576, N578, N579, N582 and N583. Earlier fixes each added an overlay: `voters.json`, a `Contacts` for each client, `Directory` and `addressed_by`.

## Design

1. **One type.** `Roster`, in `crates/net/src/roster`, is shared by all of a process. `Node` has the config without its list, so a role that reads that list does not compile.
2. **A node speaks for itself.** It calls `Enrol` for as long as it runs. Its key proves its name and role. The leader records any difference, and answers with the whole list when that changes.
3. **The leader's word replaces a copy. Any other word only adds to it.** That other word is `Hints`: what a node keeps on its disk, and swaps while it finds no leader. Hints show whom to ask and whom to wait for. They retire nobody and give no vote.
4. **Connections follow a move.** The dialler looks at the roster at each attempt, so a `Peer` that was made long ago needs no refresh, and calls cost nothing more.
5. **Evidence takes the union.** A voter in doubt waits for every builder that it has heard of from any source, unless its log has retired that one. A list that may be short never shows that nobody is missing.

Under rules 4 the leader goes by its own copy, since 0.4.0 could not read the entries. The first record, under rules 5 or after a restore, has the leader's config and the nodes that run.

## Whose address wins

Each entry has the addresses that its node has left. A config's address gives way only if it is one of those. Attempts then alternated, since the node may have moved back, until [N707](bugs/N707-old-address-dialled.md).

| Option | Why it lost |
|---|---|
| The roster's address always wins. | A machine could not have its own route to another. A copy of a stopped cluster, started on other ports, would call the original. |
| Always dial both. | It has the same fault with copies. It would also bypass the proxies and wrong ports by which fault tests cut links, so they would pass and show nothing. |

Both were rejected by reasoning, and not built.

## What stays

| What | Why |
|---|---|
| `Introduce`, `voters.json`, `raft/addresses.rs` and `Members::zones` | 0.4.0 needs them, beside this release or after a roll back. The first two are unused under rules 5. |
| `ConfigAge` | The first design deleted it. But a config that is newer than the log is evidence against an old disk, and an old log cannot hold that. |
| The config's shards, until the log has a placement | Every config of that time has the same. |
| The operator's commands read the operator's config. | They also write it, and refuse a copy that lacks a voter or a holder. |

## Other options that lost

- **Asking operators to copy each new config everywhere.** A running node does not read it again, and a backup brings the old one back.
- **A roster only under rules 5.** `--rules 4` on an added node would not hold during the very upgrade that brings the roster.
- **More fields in `Attend`.** Its answer is a tuple, which 0.4.0 could not read with a third item.
- **Refusing a retired name at `Enrol`.** 0.4.0 reused names, so an upgrade would stop nodes that work. `remove` also retires a node before it drains.
- **Calling a node back before enrolling it.** That shows only that the leader reaches it. Builders ask the gateways instead, and chain nodes the voters.
- **Not waiting for a silent chain node whose twin answers (U32).** A zone that comes back from snapshots has old voters and an old twin. The silent node may be the only witness.

## Mistakes on the way

`remove` retires a builder before it drains. The standby then saw no rival on the roster, and did not take over. An existing test of stopping caught it.

A search for the leader read the roster only in its first second. A gateway's probes overlap and kept one search going, so an emptied gateway that got its hints later never became ready. Seed 4 of the seeded test found it, and `a_search_for_the_leader_takes_in_voters_that_are_heard_of_late` shows it.

## Cost

Each node makes one long poll and one short call every two seconds, in place of one short call a second. Chain nodes share a fixed rate. Each change sends the whole list to every node.
