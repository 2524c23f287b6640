# Witness design

A verifier holds nothing. From a block and some bytes it must learn every value that the block saw, including
that a key was absent, and compute the root afterwards. Those bytes cross a 35 MB/s link once for each
verification and are kept on disk, so their size matters more than anything else about the trie.

## Which trie

From an earlier spike on 20M keys, not measured again. Bytes a key for batches of 1k / 10k / 50k, without the keys and
values themselves:

| Proof | Bytes a key | Why not |
|---|---|---|
| Binary trie, tag bits and non-empty siblings | **444 / 337 / 262** | chosen |
| The same trie, NOMT's `MultiProof` | 541 / 436 / 361 | repeats keys; its verifier panicked on a short proof |
| Ethereum's Patricia trie, shared nodes once | 1,667 / 1,229 / 931 | lacks the siblings that deletes need |
| Jellyfish Merkle tree | 1,665 | no multi-proof |

We use NOMT's hashing and our own encoding, so `nomt-core` is an independent oracle for roots. One property of
that format paid off: a leaf's hash does not depend on its depth, and its top bit says that it is a leaf. When a
delete leaves a sibling alone, the verifier can lift it knowing only its hash. Deletes cost no extra bytes.

## The encoding

The verifier already has the keys, from the block's parts. So a witness is a pre-order walk that both sides steer
by the same sorted keys: two bits a node, 32 bytes for each untouched non-empty sibling, the old value of each
listed key, and 64 bytes for a stranger's leaf that proves an absence. There are no keys, depths or positions.

It is canonical. Padded numbers, spare tag bits, an empty subtree sent as a hash and a listed key hidden behind its
hash are all refused. So "any changed byte is rejected" is a property
that proptest can check, with no list of harmless changes.

## Two forgeries that the obvious verifier accepts

The obvious verifier uses one `join` for the roots before and after, and that `join` collapses a leaf beside an empty
subtree into the leaf. We found both of these by reasoning before writing it, and each has a test.

1. **Push a leaf aside.** Send a branch with nothing on the key's side and the key's own leaf hash on the other. It
   collapses to the true hash, and the key is "absent". So a branch of the old trie must have two leaves.
2. **Move a leaf to another shard.** `combine` has to collapse too, or the root would depend on the shard count. So if
   a chain has one leaf under some prefix, its shard can claim to be empty while an untouched neighbour sends that
   hash. So a shard that is a single leaf always shows its path, even when the block touches nothing there.

## Hashing

Verifying is nearly all 64-byte hashes. The spike measured 83 ns for one, and 7 ns (AVX-512) or 18 ns (AVX2) in
batches. A node's kind follows from the shape alone, so the walk only plans hashes, and they then run a level at a
time through `blake3::platform::hash_many`. That function is outside the crate's stable interface: the version is pinned, and the
NOMT comparison would catch a change. It takes only full blocks, so at first values and paths were hashed one by one,
which took three times as long as all the batched hashes together. Both are now padded to a block. NOMT leaves those two hashes to its user.

## What it comes to

Measured on a running cluster: `flotilla bench workloads/tidewater.toml` with real Uniswap and 64 chains, on an overloaded
machine. The aim was 1,500 bytes a transaction.

| Run | Bytes a transaction |
|---|---|
| `--scale 0.15 --seconds 40`, twice | 893 and 960 |
| `--scale 0.25 --seconds 70`, which fell behind and so had small slots | 1,400 (324 bytes a key, with values and code) |

Those figures are for small chains. A key costs 32 bytes for each doubling of (keys in the chain ÷ keys touched in the slot), and little
else. We measured 305 bytes at 23M ÷ 38,000 in a cluster, and 491 at 694M ÷ 16,000 in the store's benchmark; the rule gives 297 and 493.

Our first estimate for full size was 1,900 to 2,300 bytes a transaction. It took 4.3 keys for each, and forgot that a slot lists a hot key
once. At 40,000 tx/s a transaction adds about 2.6 (inferred from 653 bytes a transaction, measured on separate machines, and about
250 a key). Applying the rule to each chain's logged count of keys in a real Tidewater slot gives 557 bytes a key at 694M. So **expect about
1,500 bytes a transaction at full size**, give or take 100, and more at lower rates. That is an estimate, and no work of ours made it smaller. What is
left is sibling hashes, which no encoding can cut. What could:

- Paths that start with a hash of the contract would put dormant contracts out of the way. Our cold state is one contract, so the benchmark
  would fall to its small-state figure, and prove little. Buckets would also no longer be even.
- Hashes cut to 20 bytes would save 37%, and leave 80-bit collision resistance. No.
- A separate tree of hot keys wins only under about 30% misses (the spike), a third of senders are still new after 30 s at
  peak, and eviction would become a consensus rule.
- A verifier that remembers the last slot's upper levels is no longer stateless.

## Built at once, and kept on disk

Only one copy of a shard is asked for a given witness, so building it on demand looked like a saving. It is not: the
walk that finds the new root has every sibling in hand already, and only has to copy them out. On
demand we would have to keep or rebuild an old tree. So every copy writes every witness, one file a slot.

The price is disk traffic, 35 to 56 MB/s for each copy of the network at 40,000 tx/s. The window is therefore set in bytes: 512 MiB
a node, but never fewer than 16 final slots nor more than 4,096. Anyone who wants older witnesses has to export them in time.
