# Limits of the bridge that no fix removes

These were known issues. Each is now a limit in [the manual](../docs/build/bridge.md), for the reason here.

| Id | Limit | Why it stays |
|---|---|---|
| U4 | A freeze voids the final payments after the last checkpoint. | The portal can pay only from a state that Ethereum has, and that attesters have had time to veto. A network that confirms a payment sooner cannot know that a checkpoint will follow: three attesters can be lost in the next second. Only confirming nothing before that, an hour or two later, would close it. A shorter grace trades the three hours for outages, and leaves the two delays. |
| N1485 | Slots that two running attesters never got do not count. | To such an attester, a true slot that it lacks and a forged one look the same: signed by three, and unknown. If it let the first pass, three stolen keys would take the portal by naming a future slot. It could fetch and verify the slot before it vetoes, but attesters keep no records or witnesses to give it. So this one is a trade-off, and no proof. |
| N880 | An attester cannot tell who controls its copy of the archive. | Reads show what a store holds now, and nothing of who may delete it later. That holds as well for a copy that the attester writes itself, at a URL that it is given. It refuses the one case that it can see, the operator's own archive. |
| U3 | The trustee gets what contracts hold. | Whose money a contract holds follows from its code, which may be anything. Any rule in the portal must name someone, or pay nobody. A beneficiary that a contract names would be a new feature, and no help to the unchanged contracts that the network exists to run. `deploy` and `rotate` now refuse a trustee who is the owner or an attester. They cannot see one person behind two addresses, and the portal itself checks nothing. |
| N1650's cost | A forged checkpoint with a false record that nobody vetoes ends all checkpoints. | It looks the same as a network that went back past a true checkpoint, and signing on there paid a withdrawal twice. |

Contracts that 0.5.0 or earlier deployed cannot change either. `bridge deposit` now refuses them. It keeps a flag, because a holder of tokens needs gas to leave. Refusing in the network would be worse: the portal has the money by then, and an unserved deposit freezes it.
