# Naming suspects first

## The problem

A transaction that crashes the builder went to one gateway, and 0.2 s later to two more. The standby died too, in 8 of 9 trials.
Each submission said how many earlier builders had been given it. The later gateways had not forwarded theirs, so their copies
said none, came first, and skipped the trial.

| Option | Verdict |
|---|---|
| Gateways call everything suspect that they held at the takeover | A copy sent a moment later still races the first gateway's resend |
| The new builder tries everything for its first second | New sends would queue behind the dead builder's pool, and miss the 2 s takeover |
| The dying builder names what it was running | The real answer, since it needs no gateway to be alive. It replaces trials, so it is a larger change |
| Each gateway lists its suspects' hashes in its first request, and the builder takes no batch until all have, or 300 ms have passed | Won. It replaced the count in each submission |

Only the last was built. It adds one round trip that was there already, and 300 ms to a takeover while a gateway is down or behind.

## What it leaves

If the gateway that sent the transaction is dead, or more than 300 ms late, no gateway names it. So the builder now [tells the standbys too](bugs/K15-crash-passes-on.md).

## Copies on trial

Two copies of a suspect did not join while on trial, so one could miss its trial and be refused for load while the other executed. The first fix
made a missed trial never definite, and such a send then waited 30 s for code 4. Now copies join in the docket, where they have the
[last deadline](receipts-and-refusals.md#after-a-takeover) too, and every refusal from a trial is definite.

## Were trials why takeovers were slow?

Audits saw takeovers of 2.1 to 4.6 s during a redo. In the three whose logs I read, the new epoch began within about a second, so the time went afterwards.
Nothing passes a reorg's competing transactions, and they shared a trial with the first thousand revoked ones. When those were heavy, nobody was served
until all had run in the child. Competing transactions now have a trial of their own.

`real/bundles.toml` at 600 tx/s, with the builder killed 50 ms after a 3-slot reorg. The dev profile on a crowded machine, two seeds, side by side:

| Version | First receipt after the kill |
|---|---|
| One trial for both | 3,348 and 2,160 ms |
| A trial of their own (kept) | 687 and 532 ms |
| No trials at all | 703 and 759 ms |

The 4.6 s case was another kind, which I did not reproduce: the first receipt came after 0.7 s, and one chain waited on.

## What naming by the dying builder could gain

I did not build it. At best it names nobody after a kill, so a builder with trials turned off bounds its gain. `takeover-with-backlog.toml` cut to 30 s,
`--builder-threads 2 --gateways 5`, with a reorg at 10 s and kills at 12 and 25 s. Release builds of cbf4016 on a quiet 32-core machine, three runs each, in turn:

| | Trials | None |
|---|---|---|
| First receipt after the kill in the redo, ms | 749, 698, 785 | 748, 797, 812 |
| After the later kill, ms | 646, 490, 494 | 473, 476, 475 |
| The redo, s | 14.4, 10.8, 12.7 | 10.2, 9.4, 9.0 |
| Recovered from the first kill, s | 17.8, 11.5, 16.9 | 11.3, 8.7, 7.6 |
| Refused, of 1,800,000 | 527,209, 269,143, 344,369 | 289,984, 258,613, 234,855 |
| Longest wait for an outcome, s | 9.4, 9.8, 8.1 | 11.5, 8.8, 9.1 |

All six had `slow-refusal`, since sends wait for the redo and are then refused. So naming would not shorten a takeover, but could nearly halve the recovery
from one in a long redo. It would add code rather than replace the trials, for these reasons:

- An abort leaves no time to speak, so a second process must watch the builder. A container or a service manager ends that process with the builder, and
  a machine that runs out of memory may lose both. The standby would then execute the culprit and die too, unless it still tried everything whenever it heard nothing.
  A pause or a partition is silent as well.
- The engine runs a frame's transactions in batches on several threads, so a watcher can name an offer of up to 2,048, not a transaction. Those need a child
  to find the culprit. Setting them all aside would drop receipted transactions from a redo.

The safe form is the reverse: try everything, unless the old builder's watcher says that it was killed from outside. That helps only with kills.
