# One package for applications

## The problem

Applications copied files, and wrote chain definitions and access lists by hand. In wagmi a simulation passed and the write
failed with `0xf09241d1`, because `eth_call` with no access list may touch any chain. The manual's rules for resending were a
table that each application had to turn into code, and the examples' own `send` did not follow it.

## One rule for errors

After any error of `send` but `UnknownOutcomeError`, the call will not take effect. Reading viem 2.58 and the gateway showed
five ways in which a plain retry loop breaks that rule. Each has a test in `sdk/test/scripted.test.mjs`.

| Hazard | What the package does |
|---|---|
| A refusal speaks for one send. viem's retries and its `fallback` transport report only the last. | It turns the retries off, and tries a fallback's gateways itself. One unanswered send puts the transaction in doubt. |
| `nonce too low` and the status `dropped` can be undone by a reorg. | They count only once the rival is final. |
| A redo can turn a reverted receipt into a success. | A revert is thrown only when final. That costs 10 to 12.5 s, but only for a call whose estimate passed or was skipped. |
| Two equal payments with one nonce are the same bytes, and the sync send gives both the one receipt. | Each gets a random tip, which is never charged. At the default base fee, two such payments still match once in 2 million, and more often at a lower one. Where gas is free it lists a random address instead. Doing that always would add 2,400 gas to a payment of 21,000. |
| After a wallet's -32000, viem asks again as `wallet_sendTransaction`, and the wallet may sign anew. | It calls `eth_sendTransaction` itself, once. |

## Declaring through a wallet

| Option | Verdict |
|---|---|
| An access list | The default for local keys. A wallet may drop it. |
| The list first, and `run` if that fails | No. It is a second signature after a failure whose outcome may be unknown. |
| A standing declaration | No. It is a second prompt, and widens all the user's later transactions. |
| A formatter or hook on the viem chain, so that wagmi's own `writeContract` works | Not possible. Formatters cannot wait for a simulation, and viem runs `prepareTransactionRequest` only for local accounts. |
| `run` with empty legs | Chosen. It needs one prompt in any wallet, but the wallet no longer shows the real target. |

## Layout

The source is JavaScript with JSDoc types, so the examples run it with no build that could be stale. `npm pack` emits the
declarations, and copies the Solidity from `contracts/`, which the Rust crates also read. `sdk` and `examples` are npm
workspaces, so that they share one copy of viem, whose errors are told apart with `instanceof`.

CI installs the tarball offline, and links viem and wagmi beside it. Installing those from a registry took 18 s, and would
test unlocked versions.

## Checked once, outside CI

The tarball was installed beside viem 2.58.24 from a registry. Six accounts paid on two chains through a `fallback` of two
gateways, across a pause, a 3-slot reorg, and the kills of a gateway and a builder. All 429 sends succeeded, and the payee
had exactly 429 wei on the home chain. Eleven planted faults in the package each failed a scripted test.
