# Getting new receipts after a reorg

A reorg at peak revokes over 300,000 receipts, and it is over only when clients have the new ones. The aim is 3 s. On separate machines
it took 9 to 13 s, once 93 s, and once more than 155 s. All runs here offer 40,000 tx/s, and each was made once.

## Where the time went

We had blamed the builder, and put its redo at 72,000 a second. Sampling every node twice a second showed that this was wrong: it ran at
150,000 and had finished after 3.15 s. The other 6.5 s were the clients' fetching, for three reasons.

1. **Polling.** A client asked for a receipt, got `null` because the redo had not reached it, and slowed down. During the redo each
   gateway served about 2,000 a second. Afterwards it had to decode every part again.
2. **Bytes.** A receipt of this mix is 2.9 KB of JSON, seven times its share of the record. With three gateways and one generator, each pair of
   machines carried 39 MB/s before the reorg, and 65 to 100 after it, which is all that a pair can carry. We had sized the log's links with care, and never the clients'.
3. **A cliff.** About 17 s after the reorg the redo's slots leave the gateway's memory. A request at `/any` then asked each of 64 chains in a
   request of its own, 32 at a time. That serves 500 receipts a second, so a client that was a little late became minutes late.

## Options for the first

| Option | Verdict |
|---|---|
| Push new receipts to the socket that got the old ones | No requests at all. But the gateway must remember who got what, and a client that has changed gateways needs another way anyway. Not built. |
| Keep the redo's decoded parts | About 270 MB, and clients still poll. Not built. |
| **`eth_getTransactionReceipt` waits for the redo** | Built. Stock clients gain without a change, and the entry is taken from the frame as the follower passes. |

The answer still waits for the log's committed position, and is checked against the ledger afterwards, so a gateway that has not yet
seen a second reorg cannot give a revoked receipt. The generator now keeps 16,384 questions open on each thread, where it had 32 to 2,048.
**Part of the gain below is that change in the client.**

| Commit | Cluster | Revoked | Recovered | Note |
|---|---|---|---|---|
| `a473d4a` | Three 4-core gateways, one generator | 331,471 | 9.7 s | |
| `de4ef41`, waiting | The same | 362,217 and 330,749 | 14.2 and 9.2 s | In the first, 22,717 new sends were refused |
| `8ad4486` | Five 8-core gateways, two generators | 359,156 | **3.7 s** | The redo took 3.6 s |
| `f829ee4` | Three 8-core gateways, two generators, 512 chain nodes | 324,807 | 4.0 s | The only one of these that was checked: no violation |

The first try made things worse. The small gateways had no cores to spare: up to 40 threads decoding the redo's frames starved the sockets, so
questions were read too late to wait. Then the receipts filled the links, and a new rule took that for overload and refused sends. Frames are now read on half
as many threads as cores, and replies to reads queue apart from the receipts of sends. We did not run the old commit on the larger clusters at this rate, so the table
does not say how much is the code and how much the machines.

No change to polling can help the small cluster much, because 960 MB must cross three links that are already half full. A short form of
receipt can, since most redone transactions change only their place. `flotilla_revisions` gives one in about 370 bytes, against 2,900. It carries a hash of
the logs and no flag for "changed", so the gateway needs nothing of the old branch, and a client that missed a reorg still compares with what it has.
Only clients written for Flotilla gain, so `load` does not use it, and its figures remain those of stock clients.

## Options for the cliff

| Option | Verdict |
|---|---|
| A table of recent hashes' home chains in each gateway | 32 MB, and empty after a restart, which is when it is needed most. Not built. |
| Let the client name the chain | It can already, by using `/chain/n`. |
| **Join lookups that wait for the same nodes** | Built (`view/src/lookups.rs`). |

Receipts a second for 62,000 transactions that had left memory, with 1,000 requests open. The two builds took turns on one crowded machine, and each
answer's hash was checked.

| | Before | Joined |
|---|---|---|
| At `/any` | 751, 506, 465 | 11,861, 11,304, 7,394 |
| At `/chain/n` | 12,805, 14,290, 9,155 | 34,299, 32,880, 27,783 |
