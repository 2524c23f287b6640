# One model of health

## The problem

A model tester showed that a slow node did more harm than a dead one. A builder that ran for 6 ms in every 206 kept its epoch, one starved verifier throttled the network, and a restarted chain node was ready ten slots behind.
Three handover protocols each knew one fault: a builder cut off from a role, a leader cut off from one, and a leader far from the voters. Nineteen places set one readiness flag, and the last writer won.
With 512 chain nodes the checks were also most of an idle builder's traffic: it pinged each of them five times a second, and each introduced itself twice.

## The design

[The manual](../docs/design/health.md) has the rules. Builders and voters share one comparison, `Delays::is_beaten_by`, which is antisymmetric, so no two nodes pass a job back and forth.
Nothing measures execution. A stall counts only in a process that gets under half a core, since a builder under a CPU quota stalls from its own load, and so would its standby.

| Option | Why not |
|---|---|
| Take over when sends are refused | Overload looks the same, and the standby would fare no better. |
| One score for each node | A need that nobody can meet, such as a dead shard, hides every other difference. |
| Callers report only when they fail | A far leader could not know that its callers reach the heir ([N360](bugs/N360-heir-that-nobody-reaches.md)). |
| Chain nodes report through heads of groups | Heads need their own failover. A shared rate, with reports out of turn on trouble, also keeps the total fixed. |
| Builders ask each other | That was the old design. The cut that calls for relief can part them too, which needed relays through voters and a rule for giving up blind. |
| Verifiers pull one chain at a time | Each would wait for its witness in turn. |
| A fixed term for a lease | Under load all are late, and repeating work makes that worse. The term follows the taker's own last time. |

These lost on paper.

## Wrong guesses

- Strictly better heirs are not enough. If one voter lacks the verifiers and the others lack the gateways, any fixed leader stops the network. An old test showed that, so such voters lead in turns.
- A voter first timed its quorum at the config's addresses. One that had moved then looked dead, and nobody could inherit from it.
- N314's test took 7.4 s in one seed although the epoch moved in 0.5 s. The new builder still waited for the log node that it could not call. The log's new transfers of bodies ended that.

## Results

One run each, on a busy machine. The old figures are the tester's, of 0.3.0.

| Fault | Before | After |
|---|---|---|
| A starved builder, at 1,500 tx/s | 85% refused until it ended | The standby took over, and none was refused |
| A starved verifier, with 500 ms slots | 31% and 54% refused | None, and at most 3 slots behind |
| A chain node restarted after 20 s, and then its twin stopped | Ready 8 and 10 slots behind; 3,018 and 4,280 refused | Ready 0 behind; none refused |

## What is left

- **N285.** openraft takes no write without its lease, which is `election_timeout_max` and is fixed at its start. Followers refuse votes for that same time. So round trips of over 225 ms among all voters need a longer timeout that all agree on, and slower elections.
- **N275.** Its remaining seeds are takeovers during a second fault, or on machines that are hundreds of times slower. No better node exists there. It showed in 3 of 128 seeds.
- N157: a round takes five syncs but got at most 4.8 s, so 2 of 6 seeds with syncs of 1.2 or 2 s elected nobody. That limit now grows with each failed round, and 2 of 30 still take over 30 s (`known_n157_…`). In one seed before that change a leader was elected but nothing more was committed, which was not traced.
- A builder whose every link is narrow looks like a loaded one, and keeps its epoch while its heartbeats pass (`known_h1_…`).
