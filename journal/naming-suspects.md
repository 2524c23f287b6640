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

If the gateway that sent the transaction is dead, or more than 300 ms late, nobody names it, and a copy from elsewhere reaches the standby untried.

## Copies on trial

Two copies of a suspect do not join while on trial, so one could miss its trial and be refused for load while the other executed. Joining them
is not enough: the gateway that resent it offers it again after such a refusal, while the other reports it as definite. So a missed trial is
now never definite, on any gateway.
