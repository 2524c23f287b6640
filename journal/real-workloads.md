# Real workloads, and keys that come from a counter

## The problem

Every figure came from Uniswap V2, V3 and our own contracts, which are also what the engine was tuned on. Users could not try theirs.

## The format

`[[contract]]` and `kind = "call"` were enough for the mint. The rest needed these, and nothing else was added:

| Need | Chosen | Not chosen |
|---|---|---|
| Users with balances and approvals in any token | `[[setup]]` with `each_user`, run in revm while genesis is made | Writing slots by formula, as for our own token. That needs each contract's layout. The price of running calls is a listed genesis, hence the limit of a million. |
| The Universal Router's nested bytes | A table that encodes | Hexadecimal literals, which cannot vary |
| Signed ERC-4337 operations | One special argument, and `delegate` | General `hash` and `sign` arguments, which would have made the file a programming language |
| Constructors that open proxies | A stand-in for the system contract, in Solidity | The real machine. The judge links this crate, and must not link what it judges. |

An address comes from the contract's name, so constructors can refer forwards and a later workload can use a subset.

One mistake: set-up arguments were stored as TOML gave them, and `1.05e36` came back from JSON with other digits. Floats are now stored as text.

The order book is our own: a search of npm's names showed only SDKs and off-chain books. It is written the usual way, with queues, a bitmap and ids from a counter.

## What the first run found

On a cluster, at only 400 a second, the mint served 32% and the order book 65%. The rest were refused as `cold_reads`. The in-memory benchmark had
no trouble. A mint writes `owners[next++]`: a slot that is never in the builder's memory, and is known only after the mint before. All waiting
mints missed the same slot, one got through when it came, and the others missed again.

Two cures were built:

1. **Lookahead, in the engine** (6ab2e42). Run the waiting transactions in sequence as if missing keys were absent. It works for any code.
2. **Read-ahead, in the builder** (bfa3ff4). Run one of them, find what was hashed for the slot, and fetch the slots of the following indexes, 32 for each
   waiting transaction. It knows only Solidity's mappings by a number, and arrays.

The second was measured on top of the first, never alone. One machine, crowded (load average 47-80), dev profile, 6 s a run, one run each:

| Workload | Offered a second | Served with lookahead | With both | Builder's CPU, µs a transaction |
|---|---|---|---|---|
| `mint` | 5,000 | 54% | 97% | 549, 163 |
| `mint` | 10,000 | 25% | 100%, p99 46 ms | 516, 74 |
| `order-book` | 5,000 | 89% | 94% | 239, 217 |
| `order-book` | 10,000 | 64% | 100%, p99 65 ms | 302, 174 |

With lookahead alone, three of the four runs also broke the promise of a prompt refusal. The likely reason that it falls short: the pool offers
transactions again in another order, so an ERC721A mint starts at an id that nobody fetched; and each key costs a run, not a hash. Both stay. Ids that are hashed
with the sender, nested mappings and Vyper's layout have only lookahead. Knowing that a slot is absent without asking a shard would replace both. That was not tried.

## The engine alone

Parallel over serial rate, in the same run, on the same crowded machine. The manual has the last column's rates.

| Workload | Before programs for single calls (9882c92) | After (45cf582) |
|---|---|---|
| `mint` | 0.86-0.95 | 1.0-1.6 |
| `order-book` | 1.2 | 0.85-1.2 |
| `four-books` | 1.0 | 1.8-2.1 |
| `vault` | 2.7-2.9 | 3.3-5.1 |
| `v4` | 4.7-5.2 | 4.6-5.3 |
| `lending` | kept aside | 3.5-4.1 |
| `bundles` | kept aside | 0.85-0.89 |

The two that were kept aside are the fair test. Lending needed nothing. Bundles got no program at all, since the tracer stops at a delegated account, and
the worker's run is wasted because every bundle changes the entry point's balance. On a cluster, at 1,000 bundles a second offered, 419 were served and six
refusals came too late. Both are open. So is the aim of 3x for the mint, the book, and four books over one.
