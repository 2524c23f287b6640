# The bridge's keys and freezes

Version 3 of the contracts. The options that lost were rejected on paper, and none was built.

## The problem

- With only the relayer down, a timer froze the portal and gave the payer of a final 9 ETH all of it back (U4). One overdue message barred all checkpoints, so a stall of Ethereum's finality did the same (N524).
- Leaked keys added up for ever, and only the owner could stop a forgery (U19, U20).
- With no nomination, losing three keys lost all that contracts held (U3, N629).

## The contracts

| Question | Chosen | What lost, and why |
|---|---|---|
| What freezes the portal? | A message that is unserved for seven days. | A timer freezes a healthy network. The price is that somebody must post a message when a network has ended. |
| What if the last checkpoint is still waiting then? | The queue shuts at once, and the freeze waits for the delay. | Checkpoints are now taken up to the last second, so freezing at once would let a forgery pay escapes with no time for a veto. |
| How is a veto posted? | One signature a call, from anyone. | `msg.sender` fails for a key with no ETH. Two signatures in one call need attesters to reach each other, at ports that a forger can flood. |
| May a checkpoint follow a dropped one at once? | No, it waits out that one's delay. | A forger could repeat until the honest keys had no ETH left. Now a week costs each at most 168 vetoes. |
| How long is a rotation's notice? | 14 days. | Under seven would let a rotation outrun two leaked keys that veto everything. But the portal cannot tell that from an owner and three thieves removing two honest attesters. A freeze is the smaller loss. |
| How many keys can one rotation replace? | Two. | The bridge learns of it from a delivery that the old set signs. Replacing three lost or stopped keys would stop the queue for good. |
| Who replaces the trustee? | A rotation. | Three attesters' votes, as before, would let three leaked keys force a freeze and then take every pool, whatever was vetoed. |
| Proofs over several shards | No change. A chain's root does not depend on its shards, so the command joins their roots. | |

The portal grew to 25,393 bytes, past Ethereum's 24,576. It now has 200 optimizer runs instead of 1,000, and stores a rotation as bytes, which makes 23,976.

## What an attester vetoes

A first design vetoed only what differed from its history. A forger would just name a slot that nobody has, so doubt counts too, after half of the delay. The price is that two attesters which are each that far behind hold up checkpoints. A true checkpoint of an old slot is vetoed too, or three keys could keep the network open while a freeze came to void days of it. `served` is not compared: honest attesters can differ on it, since they judge an exit at different slots.

## Stopping the network

| Who watches | Verdict |
|---|---|
| A program with the operator's key, as `bridge guard` | It must be remembered, and if it dies nothing stops. A pause also refuses the deliveries that would end it. |
| Gateways | Each would poll Ethereum, and one that missed the file would let payments in. |
| A heartbeat that attesters sign, and a relayer delivers on chain 1 | No node would read Ethereum, but it adds a transaction and a state read, and does nothing for older bridges. |
| Builders, on a lease that checkpoints renew | Chosen. Two processes decide for all gateways. One that cannot read Ethereum stops too, and a saved lease lets it restart meanwhile. |

Refusing sends is not enough. The payments of the hours before it are in no checkpoint, and any deposit then starts the week. So from a message's fifth day, attesters post checkpoints themselves. Doing so from the first late hour would keep the network open, but would spend the ETH that vetoes need.

What is left: the owner's pause, or the loss of three attesters, voids up to three hours and two delays of payments. The owner, and a builder's Ethereum node, can now stop the network.

## How it was tested

- The invariant test's model now predicts vetoes, rotations and the new freeze. With seven faults planted together in the contracts, it and eight of the eleven new unit tests failed.
- With the builders' refusal, the attesters' vetoes and the check for a trustee removed, their cluster tests failed.
- A wrong guess: the relayer's new duties each read the portal afresh. Behind a node that failed 15% of requests, with links cut every few seconds, it then posted nothing for three minutes. It now looks once a turn, and asks an attester again after a broken connection.
- A network that 0.5.0's binary made was stopped, started with the new one, and paid withdrawals from before and after.
