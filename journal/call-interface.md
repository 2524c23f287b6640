# The call interface, and how the machine is built

## Problem

A contract must call another chain as it calls its own: synchronously, with return data, value and reverts. Stock wallets and
Solidity must work. And the same 20 bytes can belong to different owners on different chains, so the far side must never
take a remote caller for the local account of that address.

## Who the far side sees

Read in earlier research, not run:

| Design | Far-side sender | Why not, or why |
|---|---|---|
| Taiko's Gwyneth | The caller's raw address | Whoever gets that address on any one chain can act as it on all. |
| OP interop | One shared messenger | Balances and allowances held by the messenger would belong to everybody, and each app must ask it who called. |
| Ethereum Economic Zone | A proxy for (chain, caller) | Alias and return path are one address. Taken. |

Proxies alone leave a user unable to spend their own coins elsewhere, so `run` lets the signer, and nobody else, act as
themselves on each chain that they name. Only the transaction's first frame may be `run`.

The flash-loan example is the evidence that this was right: its lender has no cross-chain code at all.

Choices that the interface left open:

- **A proxy's target is in its code**, `0xeff1 ‖ chain id ‖ target`. EIP-3541 makes the prefix unforgeable, and a call loads
  the code anyway, so forwarding reads nothing more. A registry in the system contract's storage would cost a further cold
  read and witness path for each proxy used. The price is one small code entry for each proxy.
- **A static crossing opens no proxy**, since it may not write. So `remoteOf(msg.sender)` can be zero in a view function.
- **Misuse reverts with `Error(string)`**, which every client prints without an ABI.
- **Bytes past 1,024 cost 8 gas.** The first rule was a flat 2,600 a crossing. But passing the same memory again is free, and
  the journal publishes it each time: 1 MB of memory (2.2M gas) sent by 5,000 crossings is 5 GB from one transaction, by
  arithmetic. A hard cap per call does not bound the sum, and a cap per transaction cannot be checked by one chain alone. Ordinary
  calls fit in the free part.
- **The calldata decoder is our own**, 50 lines that return ranges. ABI offsets may overlap, so a copying decoder can be made
  to allocate hundreds of megabytes from a 128 KB `run` before any gas is charged. A property test compares it with alloy's.

## How it sits on revm

| Option | Outcome |
|---|---|
| A precompile | Ruled out by an earlier spike: it must return a finished result and cannot push a frame. |
| Override `Handler`, and swap in one `Journal` for each chain | Worked in that spike. Every frame must then checkpoint every touched chain's journal, and `run`, legs and replay become state machines inside revm's frame loop. Not built further. |
| Our own `Host` and frames under revm's interpreter, gas schedule and precompiles | Built. One undo log covers all chains, a checkpoint is four integers, and a crossing is a function call. |

The risk of the third is that admission, fees, CREATE and EIP-7702 are ours to get wrong. Two checks cover it: 6,108 of
Ethereum's Cancun state tests pass (5 are excluded), and a property test compares random Osaka programs, with authorizations
and access lists, against revm's own handler. It passed 20,000 seeds of 10 transactions.

Measured with `cargo run --release -p flotilla-machine --example costs`, one thread, fastest of 50 alternating rounds, on
a 32-core machine with a load average over 50, so compare the columns and not the digits:

| µs, executing and writing to a map | This machine | Stock revm |
|---|---|---|
| Native transfer | 0.91 | 1.11 |
| ERC-20 transfer | 3.58 | 3.50 |
| Uniswap V2 swap | 32.2 | 33.6 |
| `run` paying on two other chains | 2.80 | |

I expected the leaner host to win clearly. It only ties: the time is in the interpreter and Keccak, which are the same code.
So the gain is simplicity, and crossing chains costs about 1 µs a leg.

Frames recurse, which is what keeps crossing and replay short. Under the 2^24 gas cap the 63/64 rule ends recursion
near depth 500, but the state tests go to 1,024, so `stacker` grows the stack when needed.

## Cold keys

On a miss the run goes on with a placeholder and is thrown away. Round trips before a first-time sender's transaction can
execute, measured over about 1,300 such transactions each, with contracts already in memory:

| | Stop at the first miss | Placeholder 0 | Placeholder 2^100 in hashed slots |
|---|---|---|---|
| ERC-20 transfer | 2.22 | 1.35 | 1.00 |
| Uniswap V2 swap | 4.00 | 3.00 | 1.00 |
| `run` paying on two other chains | 3.50 | 1.00 | 1.00 |

Zero is the obvious placeholder and barely helps, because a zero allowance reverts before the balance is read. 2^100 passes
such checks and is false as a `bool`. It fetched no needless key in these runs. Low slots get zero, as they tend to be lengths
and flags. The variants were one-line edits and are not in the history.
