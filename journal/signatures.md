# What a signature costs, and paying less

Every signature was recovered twice, by a gateway and by a verifier: about 120 of the 480 µs that a transaction cost in all. All figures
are CPU time on a shared AMD EPYC (Zen 4) VM with a load average of 30 to 70, without `target-cpu=native`.

## The build of libsecp256k1

I expected a free tenth here, and found nothing. `secp256k1-sys` 0.14.1 bundles libsecp256k1 0.8.0, already with `ECMULT_WINDOW_SIZE` 15.
Upstream removed its field assembly in 0.4.1, because compilers had passed it. I compiled the bundled source nine ways with GCC 12 and ran
2,000 random signatures through each, six times in turn. The best run of each, in µs:

| Flags | Recover | Verify against a known key |
|---|---|---|
| `-O3`, with and without a frame pointer | 42.9, 41.2 | 37.3, 35.7 |
| `-O2`, likewise | 42.2, 42.6 | 36.3, 37.1 |
| `-O2 -DUSE_ASM_X86_64` | 43.5 | 37.6 |
| `-O2 -mbmi2 -madx` | 43.6 | 37.4 |
| `-O2` and `-O3` with `-fno-tree-vectorize`; `-O1` | 43.5, 43.6; 44.2 | 37.6, 37.7; 38.3 |

Runs of one build differed by more than the builds did. I tried no other compiler.

## Options

| Option | µs a signature | Verdict |
|---|---|---|
| libsecp256k1 | 42 to 47 | Kept wherever the sender is unknown |
| k256 0.14 | 74 to 84 (an earlier spike) | Slower |
| Verify against a cached key | 36 to 38 | Saves a seventh, and does not check the parity bit, so it accepts what recovery refuses |
| A batch of known senders, on arkworks | About 23 (a sum of the pieces below) | **Taken, in verifiers** |
| The same on halo2curves | About 31 | Wins only from about 16,000 points |
| The sender's key in the record, so that first-timers can be batched too | Not built | 33 more bytes on 400, in the stream that limits the log |
| Eight recoveries at once with AVX-512 IFMA | 6 to 10 | Built later; see below. It is curve arithmetic of our own. The one crate that does it, `asmcrypto` 0.1, is young and claims 1.4x |

A gateway cannot batch: a signed transaction does not name its sender, so there is no key to look up.

## The batch

A verifier can, because the entry names the signer. It keeps the key behind each address that it has recovered. The equation and the
argument were in `batch.rs`. A signature adds one point with a 256-bit scalar (less when a sender repeats), one with a
128-bit scalar, and a square root of 4.9 µs. Multi-scalar multiplication, in µs a point:

| Points | arkworks 0.6: 256, 128, 64 bits | halo2curves: 256, 128, 64 bits |
|---|---|---|
| 256 | 18.5, 9.3, 4.9 | 24.5, 12.2, 6.0 |
| 1,024 | 13.3, 7.1, 3.9 | 19.2, 10.1, 5.0 |
| 4,096 | 11.1, 5.9, 3.3 | 15.8, 8.2, 4.2 |
| 16,384 | 9.6, 5.0, 2.6 | 8.4, 4.8, 3.2 |

Recovery took 46.6 µs in the same run. Weights of 64 bits would save under 3 µs more, which is not worth explaining to an auditor.

My first plan was a batch for each block. But most of 64 blocks have a few hundred known senders at 40,000 tx/s, where a batch gains
little. So replay goes ahead on the entry's word, and one check covers all of a verifier's chains before any verdict is posted.

- **A batch can only accept.** If it fails, libsecp256k1 recovers each signature, so a fault in the new code cannot reject a true record.
- **The verifier is still stateless.** The cache only saves time, and an address is its key's hash, so no reorg can make it wrong.
- **Outsiders and disputes don't depend on it.** `flotilla verify` and whole-record replays recover every signature.

## What it gives

The saving applies only to senders that this verifier has met, and chains rotate among verifiers, so a short run shows little of it. In a
verifier's profile 20 s into a run of 300,000 users, libsecp256k1 and arkworks together were about 30% of 112 µs. I have no run of one build with and without
batches. The square root is now a fifth of a batched signature, and only a hint in the record could remove it.

## Eight at a time

Recovery was still half of a gateway's CPU, and a gateway cannot batch. `crates/signatures` (dc3761c) recovers in the eight lanes of AVX-512 IFMA. The figures
from here on are CPU time on a shared Zen 5 VM with a load average of 70 to 130, so runs differ by half. These are from the `compare` example, in µs a signature:

| libsecp256k1 | Batches of 2 | 8 | 16 | 32 | 128 |
|---|---|---|---|---|---|
| 37.6, in the quickest of four runs | 30.1 | 7.6 | 7.0 | 6.6 | 6.3 |
| 68.1, in the slowest | 47.0 | 13.6 | 11.6 | 9.1 | 9.9 |

A prototype took 5.3 in batches of 32 against 40, and I take that as the floor. The crate gives up some of it to be shorter and easier to trust, though I did not
time these one by one: a table of 320 KiB for the generator instead of 1.9 MB, arkworks for the last inversion, and a scalar check that each point is on the curve.

A chunk of one costs what a chunk of eight does, so in a steady stream a gateway lets a few wait a millisecond for more (486153a). In a cluster that served 17,000 tx/s, its recovery
threads took 11 µs for each transaction served, with both hashes. The earlier profile had 36 for recovery alone.

| How it is checked | Result |
|---|---|
| The formulas on intervals, from the widest inputs | No limb can wrap. It covers the field and the group law, not the digits or the tables. |
| 101,306 signatures at the edges of ranges, against libsecp256k1 | The same |
| Sums crafted to meet their own term | The lanes give no key, and libsecp256k1 does |
| 10.2 million random inputs, against libsecp256k1 | 5.1 million equal keys, and no key from either for the rest |
| 100 million signatures of random hashes, by 4,096 random keys, against those keys | All the same. The oracle here is arkworks, which signed them, not libsecp256k1. |
| The crate's other tests on an emulated processor with no AVX-512 | They pass, on libsecp256k1 |

**Not every rented machine has the lanes.** `compare` panicked on another one, which proved to be a Zen 3 with no AVX-512. The example now says so instead. On such a processor
a gateway still pays libsecp256k1's price for each recovery, so say which processor a figure comes from.

## May verifiers use the lanes?

| Option | µs a signature | Verdict |
|---|---|---|
| The same recovery as gateways | 6 to 10 | One mistake would pass both sides, and a record that `verify` rejects would be final. |
| Hints from the lanes, and the arkworks batch decides | 24 to 34 with decoding and hashes, down from 43 to 72 | **Taken** (50b939a). The batch is 15 to 21 of that, which is the price of independence. |
| The same with a multi-scalar multiplication of our own, in affine batches | About 6 less (an estimate) | Not built. The code that decides would be ours again. |

The redo after a rejected record takes the second way too. With the gateways' way, a mistake that got a record rejected would be made again in each redo.

## Keccak in lanes, and where a verifier stands

`KeccakBatch` (8c5e3a1) hashes four messages at once, and a lane that ends early takes the next. Readers of parts use it for slots and transaction hashes. Verifiers also hashed
each transaction again for its replay, and no longer do. Keccak took 10.5 µs a transaction in the `replay` example's profile, and now takes 1.9 in a running verifier's.

Two pairs of `replay` runs, old and new at the same time, on 100,000 transactions of `tidewater.toml`. The old example recovered every signature, as a verifier did
that had met no sender. The new one starts with no keys and remembers them, so a warm verifier gains less than this. In µs for each transaction at home:

| | Decode | Signers and claims | Replay | In all |
|---|---|---|---|---|
| Chain 7, before | 9.8, 19.2 | 63.1, 71.6 | 69.2, 62.0 | 147, 160 |
| Chain 7, after | 6.1, 15.0 | 34.1, 31.7 | 63.0, 50.6 | 110, 103 |
| The other 63, before | 6.6, 6.3 | 60.9, 43.0 | 31.1, 26.3 | 105, 81 |
| The other 63, after | 4.7, 7.0 | 26.1, 24.1 | 28.0, 24.1 | 65, 62 |

Over all chains that is 114 and 98 before, and 75 and 71 after. A running cluster reported 65. **The floor is 33, so verifiers are at about twice it.** That floor assumes
the first option above. The running verifier's profile had 10 µs in the interpreter's loop, about 10 in arkworks, 5 in the lanes, and 5 in the kernel clearing pages, in a run of only 15 s.
I expected allocation and copying to dominate, but they were about 3, so I left a block's decoded form alone. A gateway still hashes each arrival singly, because it needs the hash at once.
The load generator signs by additions and hardly showed, so I left that too.

On the quiet Zen 3, with no lanes, three runs of each gave no gain that I could tell from noise in decoding or replay. For the other 63 chains the medians were 5.7 and 23.4 µs before, and 5.4 and 24.1 after.
Chain 7's replay was 60.6 before and 66.0 after. Signatures went from 54.5 to 43.1, mostly because the example now remembers keys. So the gains in replay above may be noise too.

## The batch in lanes

arkworks' multi-scalar multiplication was then the largest item, at about 15 of a verifier's 82 µs. We had kept it because the code that decides must not be
the gateways'. But only the comparison decides, and the sum can come from anywhere, as long as it cannot be right by mistake.

| Option | Verdict |
|---|---|
| Plain recovery in lanes | Still refused. The proof on intervals does not cover the digits or the tables, and a fault that depends on its input would repeat exactly. |
| **The lanes add up `Σ wR − Σ (wr/s)Q`, and arkworks compares that with its own `(Σ wh/s)G`** | **Taken** (f6f6733). |

The lanes never see a hash, so they cannot arrive at that point except by a true sum. The field's formulas are the gateways', but not their inputs: the points are
moved to a random isomorphic curve, each bucket starts at a random point, and the weights are random. So a signer cannot aim at a rare carry, and a fault that
happens anyway sends the batch to libsecp256k1. This is an argument, where separate code needed none. Whole replays and `verify` still share nothing with the lanes.

The `replay` example's claims went from 18.2 to 5.8 µs on chain 7, and from 13.3 to 4.0 on the others, in one run each. Processors without IFMA gain nothing.

## Each signature once

In a run of 30 s most senders are new to a verifier, and with 20 million users most always are. Each was recovered and then checked in a batch. Without IFMA that was libsecp256k1, at over a third of a verifier's 96 µs.

**The batch's argument works for recovery itself.** It rested on the lanes never computing with the same numbers twice. Each process now draws a random isomorphic curve and a random offset for the generator's scalar.
arkworks checks the steps that those do not hide: the square root, and that the digits add up. So two processes cannot reach one wrong key by a slip of arithmetic. A verifier accepts only if its key has the address that the gateway found,
and libsecp256k1 decides on any other. The batch, its claims and the cache of keys are deleted. Whole replays and `verify` still use libsecp256k1 alone.

What both sides still share is the check of ranges, as they did before, and the few lines that form the two scalars. Tests compare those with libsecp256k1.

**Four lanes in AVX2.** A fused multiply-add gives the high half of a 52-bit product, and a second gives the rest. Rust cannot change the rounding mode, so the halves are those of the product plus 2⁵¹, and one constant takes that out again.
The formulas and the proof on intervals are the same code.

| µs a signature | libsecp256k1 | IFMA | AVX2 | AVX2, two vectors side by side |
|---|---|---|---|---|
| Zen 5, shared | 30 to 33 | 5.4 to 5.7 | 16 to 21 | 15 to 16 |
| A quiet machine with no AVX-512 | 45 | | 21 to 25 | |

I had estimated 13 from the count of instructions. "Try two AVX2 vectors side by side" gained too little to tell from noise, and made a batch of two 60% slower. Inlining every multiplication gave 17 to 19 beside 20 to 21,
but its loop would not fit an older core's cache of instructions. Nine limbs of 29 bits take as many instructions, and were not built.

On that quiet machine, at 40,000 tx/s for 30 s, alternately. Gateways had other changes too.

| µs a transaction | b7336cb | b9ae391 |
|---|---|---|
| Verifiers | 98.6, 96.6, 94.4 | 81.9, 82.0, 80.8 |
| Gateways | 144, 136, 133 | 105, 106, 103 |

**The aim of 45 is missed there.** The lanes are still a third, and the rest is flat. With IFMA a verifier took 39 before, and 32 to 42 after, on a busy machine.
A known sender cost 23 µs in the old batch, so without IFMA a verifier that had met nearly everyone gains nothing. One that is not x86 loses the batch, and pays 45 for every signature.
Going further needs the sender's key from the gateway, so that a batch can check everyone.
