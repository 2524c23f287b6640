# Smart accounts across chains

A Safe paid on two chains with a `run` of two signed executions. When that `run` reverted, its signatures were public, and another account sent one
leg alone: 100 paid on one chain and 0 on the other. One set of signatures had to cover every leg.

Only the third option was built. The others were rejected on paper.

| Option | Why not, or why |
|---|---|
| One signature over all legs, checked by each chain's account | Every kind of account checks signatures in its own way, and each chain would still have to prove that the other legs ran. |
| The account calls `callOn` itself, and a far module trusts the account's proxy | The least trust, but a call to an address with no code succeeds and an account's batch does not look at the answer. A chain without the module would silently skip its leg: half a payment again. |
| The account calls a module, which trusts its own proxy from allowed chains | It checks each answer, and has no signatures or nonces of its own. Its copies trust each other by address, so the constructor insists on the CREATE2 factory. |

## Owners that differ

The first idea was to send the near Safe's owners with each leg and compare them. That stops nobody: whoever controls the near Safe can set its owners to
match within the same batch. What the near side cannot forge is the far Safe's own state. So `allow` pins the far owners, and any change to them cuts
the link. The comparison stays in `allow`, as a guard against mistakes.

## The stand-in for `forge test`

Forks need an RPC for each chain, so the stand-in keeps one EVM and swaps the storage of contracts that share an address. It works because `vm.store` is
undone by a revert and allowed in a static call, so only `block.chainid` has to be put back by hand. Taking out the rule for a leg's `tx.origin`, or letting
a static crossing open a proxy, makes the comparison with a cluster fail.

## What the real tools showed

- Alto simulates with `eth_call`, which may touch any chain, and sends without estimating. With an undeclared chain, its bundle reverts at its own cost.
- Ponder ignores a frame's `chainId`. While block traces held every chain's frames, it indexed a call to the same address on another chain. They now hold one chain's.
- Ponder traces from 30 blocks back at every start. With 32 slots of state and 500 ms slots, those had usually expired by the time it asked.
