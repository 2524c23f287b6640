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
| Eight recoveries at once with AVX-512 IFMA | 7 to 10 (an estimate; not built) | It would be curve arithmetic of our own. The one crate that does it, `asmcrypto` 0.1, is young and claims 1.4x |

A gateway cannot batch: a signed transaction does not name its sender, so there is no key to look up.

## The batch

A verifier can, because the entry names the signer. It keeps the key behind each address that it has recovered. The equation and the
argument are in `crates/verifier/src/signers/batch.rs`. A signature adds one point with a 256-bit scalar (less when a sender repeats), one with a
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
