# Standing declarations

## The problem

Hardhat Ignition, a Safe relayer and a bundler all failed with `chain 7350012 is not declared`, because none can add an access list.
`declare` stores chains for a signer. The question was when to read them, since most transactions never need them.

| Option | Why not, or why |
|---|---|
| Read at the start of every transaction | One more key for each sender, usually cold and absent, in every witness. The engine's `Facts` would need state. Not built. |
| A field in the account | No extra read, but accounts are encoded positionally and hashed, so it needs a second kind of account value everywhere. Not built. |
| Read when a transaction first leaves home | The home chain can decide that alone, but every cross-chain sender pays the read. Not built. |
| Read when a crossing names a chain that the transaction does not declare | Chosen. Only transactions that used to fail read anything more. Results equal those of the first option. |

## Replaying one chain

The crossing may happen on a guest chain, which does not have the home chain's state. So the guest trusts the context's `declared`, and the
home chain checks it. It reads the standing declaration if the context is wider than the transaction's own, or if a call comes back
`Undeclared`. Those are exactly the cases in which the whole run read it, so the keys agree.

One freedom is left. A builder could record the true standing declaration where no crossing needed it, and per-chain replay would accept that.
No result changes. The whole-record replay and the judge both compute the exact set.

The engine's programs cover only a signer with no standing declaration. A program takes `declared` as an input, and would have to compute it
instead. That is worth doing if such senders become a large share of a hot contract's traffic.

## Tips and failed legs

A tip bought nothing and was charged in full. From version 2 the price is the base fee. Ethereum's state tests charge tips, so they set
`Env::always_tips`, which keeps them on the newest rules in every other respect.

`LegFailed` replaces only empty revert data, so clients that decode a leg's own error keep working. The random comparison with the judge found
one disagreement at once: a leg that cannot pay for its target or its output. The judge had `run` itself out of gas, and the machine had a failed leg.
Until then both gave no data and no gas, so nothing told them apart. It is a failed leg.
