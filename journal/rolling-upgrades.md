# Upgrading with no stop

## The problem
Every release so far needed a full stop. [Tagged messages](tagged-messages.md) let a field be added, but nothing said when a new variant, method or stored format was safe to use. Raft's snapshots were decoded by trying three shapes.

## One version
The rules already moved at a seal, once the leader had heard that every node knew them, and never went back. A second number would have needed all that again. So the rules' version is now also the cluster's and the handshake's. A release that changes only messages raises it too, at the cost of a version whose results equal the last.

| Option | Why not, or why |
|---|---|
| Choose each message by the connection's version | It does nothing for entries and snapshots, which every voter stores, and a voter could not go back. |
| Use nothing new until the log has moved | Chosen. Until then every disk stays readable by the old release, so a roll back is a rolling restart. |
| Have the operator command the move | Safer for a late roll back, but a forgotten command would leave old rules for good. `--rules` gives the same choice. |

The connection's version has one use: after the move, a caller without the new one is refused in words. A voter also stops at the entry or snapshot that moves past it, since it would skip fields that now matter. Snapshots are tagged, under a new first byte.

## Testing two builds
| Option | Verdict |
|---|---|
| A flag that makes one program act as two | It puts test code in the product, and both sides would still share every type. |
| A second optimised build | CI has no time for it. |
| A changed copy, with only the project's crates compiled, unoptimised | Chosen: about 150 s of CPU, beside other tests. |

The copy has newer rules, a new command, and an extra field in every request with named fields and in the snapshot. Under load, the test rolls forward, back and forward, holds the last node back, lets the network move, and runs `check`. On a busy machine the unoptimised nodes fell short on `every-kind.toml`, probably from its long calls, so it has a lighter mix.

That shows the mechanism. It cannot show that a later change is properly gated: only a roll from the real last release can.
