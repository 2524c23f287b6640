# The shape of a record

These were settled before any role was written, so most were decided on paper. Figures are marked where they were measured.

## What had to be true

A chain node or verifier must be able to fetch, check and replay one chain without the other 63. A receipt must be complete as
soon as its frame commits. And the log must be able to tell from small verdicts alone that the chains tell one story.

## Decisions

**A record commits to each chain's parts, not to its frames.** The first sketch hashed the frame headers into the record. A
consumer of one chain would then need all of a slot's 250 headers, about 500 KB, to check 30 KB of its own. With a hash chain
for each chain it needs the record's header alone. The log computes that header itself from the frame headers, with the same
`Tip` code as the builder, so a seal carries nothing that could be wrong.

**Order is (frame, rank, home chain), and ranks need not be dense or unique.** With slot-wide positions, two unrelated chains
could each claim position 17, and no per-chain verdict would notice. We considered a multiset hash of positions in each verdict,
which costs the log's state machine a hash for every transaction. Breaking ties by home chain makes every set of per-chain
orders that agree on their calls a valid total order, so there is nothing to check.

**A call is stored at both ends.** Each end could hold only the half that it cannot compute, the caller the response and the
callee the request. Storing both is simpler: either chain alone can answer for the call, and the link digests need no replay.
It costs bytes; see below.

**Links are one digest for each pair of chains.** An additive hash would be 32 bytes a verdict instead of up to 2 KB, but sums
of hashes can be forged, and a mismatch would not say which two chains disagree. The pairwise form is at most 130 KB a slot
through Raft.

**Writes are net for each frame.** A hot pool's reserves are written once a frame rather than once a swap. The same boundary
is the verifier's unit of parallel work, so a hot chain needs no separate segmenting.

**A block hash ends in its slot number.** Lookup by hash then needs no index on any node. The 26 bytes left are ample.

**A record's header lists 256 ancestor seeds.** BLOCKHASH must work for a stateless verifier. Writing the hashes into state, as
EIP-2935 does, would give every idle chain a write, a witness and a new root in every slot. The list is 8 KB a slot.

## Bytes

Measured with the `record_bytes` example, on the Tidewater mix with Uniswap V2 and 200,000 users, one run on a busy machine:

| Transactions a frame | Plain bytes a transaction | With zstd level 1 | Encode, µs | Decode, µs |
|---|---|---|---|---|
| 100 | 1,720 | 616 | 9.9 | 5.0 |
| 400 | 1,698 | 522 | 8.3 | 2.6 |
| 2,000 | 1,669 | 446 | 5.4 | 2.0 |

The guess was 1,200 plain bytes. It missed how much of a `run` is ABI padding and how large Uniswap's logs are. Parts are
compressed apart so that they can be fetched apart, and at 400 transactions a frame most hold fewer than ten, so each pays again
for the same contract addresses and event topics.
