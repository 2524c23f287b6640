# How the bridge reads and sends on Ethereum

The bridge was written against anvil, which never lags, prunes or throttles. Behind proxies that did, model testers stopped its checkpoints in four ways (N524 to N527). A portal that 0.4.0 deployed cannot change, so every fix is in the programs.

## Reading

Every request is tried again for 5 s, unless it reverts. The portal is read at a block's hash, and never behind the last receipt that the process has had.

| Question | Chosen | Rejected |
|---|---|---|
| Is a message finalized? | Its block, which the portal stores, is at most the finalized header's. | A call at `finalized` needs state that nodes drop in a stall. It was one request, though: a balancer that mixes in a node on a live minority fork could now mislead an attester. |
| Which range of logs? | The message's own block. | Halving on errors needs to tell a limit from other failures. |
| Where are pruned messages? | In attesters' files, each named by the queue's hash of which it is the preimage. So anyone can serve them, and reorgs need no care. | A follower has only delivered messages, and a delivery through a contract hides them in a trace. |

## A stall of finality

Version 3 takes checkpoints throughout, so attesters sign only what is four days deep. The rest of this section is about older portals.

Those refuse a checkpoint that leaves a message unserved for a day, finalized or not. So one deposit in a stall of eight days froze it. With that contract, the only way out is to deliver what is not finalized. If Ethereum then drops it, the queue's hashes differ and the portal freezes at its last checkpoint, still solvent.

- **Always sign at 12 hours' depth.** Checkpoints never stop, but a stall of two days that ends in a deep reorg would freeze a portal that waiting would have saved.
- **Sign at that depth only after three days without a checkpoint.** Chosen. Withdrawals wait for up to three days, with a critical alert.
- **Sign only messages that are days deep.** It cannot work: every message over a day old must be served.

Three attesters that stay on a dead fork for three days would sign its deposits too.

## Sending

A transaction is replaced when the price passes its cap, or when it has waited for 24 s and the suggested tip has passed its own. Waiting alone raises nothing, so a halted node cannot run up fees. A relayer saves nothing. It takes its key's first unmined nonce, and after 24 s outbids what holds that, up to a tip of twice the price.

## Pausing the network

At first `bridge guard` paused the network only at a freeze, because a paused network takes no deliveries or exits, so an earlier pause would have caused the freeze. [Builders now refuse everything else](bridge-keys-and-freezes.md#stopping-the-network).

## Limits

No real Ethereum client has run against this. The words in which clients refuse a replacement are from memory: the relayer looks for "replace".
