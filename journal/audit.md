# An outside audit

The project's own load generator and judge were written beside the nodes. This audit used neither as evidence. It had its own
client and checker (Node.js and viem) and its own contract, and ran against `flotilla up`. Its scripts are not in the repository.

Everything was measured with the dev profile on a shared 32-core VM at a load average of 11 to 70, so times are only indicative.

## Method

A probe contract on 8 of the 64 chains folds each transaction's id, sender, block number, timestamp and seed into a running
hash, and passes that hash and some coin along a path of up to five chains. So any change of order or of a value read changes
every later log. Paths call back, catch failures, fail on the last leg (always, or depending on state), revert after a far
call has succeeded, or leave a chain undeclared. They go directly or as legs of `run`.

88 senders made about 250 tx/s, by sync and plain sends over HTTP and WebSocket, with shuffled nonces, the same bytes to both
gateways, and other bytes on a refused nonce. Six readers, six subscriptions and two filters ran through every fault. The
checker replays the final order in a JavaScript model of the contract, which has no EVM in it.

| Promised | Checked as |
|---|---|
| Final is permanent, and not early | Every `final` status and `finalized` read equals the end result. No reorg reaches a slot that was called final. |
| All writes or none; serial replay; undeclared chains revert | Every status, log, far receipt, and sampled journal and id equals the model's. So does each sender's balance and nonce on all 8 chains. |
| One snapshot | Each `eth_call` over 8 chains equals one position of the model. On an abandoned branch, a cross-chain sum is zero. |
| Only a reorg revokes, and clients can learn of it | Each receipt is final field for field, or a later reorg removed its block and it has a new outcome. Each log stream, with its removals, equals the final logs. |
| A refusal is definite; at most once | A transaction whose every send was refused is in no block. None is in two. |
| Time does not run backwards | A read, status or nonce is never older than an answer that either gateway gave before it was asked. |
| Anyone can verify | `export` and `verify` pass, whole and for one chain, with the roots of `flotilla_getSlot`. One flipped bit in the record or a witness fails. |
| Takeover in 2 s | From the signal to the first receipt for a later send. |

The checker caught eight errors planted in a true history: a missing far receipt, a changed receipt, a receipt revoked with no
reorg, a refused transaction that executed, a torn read, a stale read, a skipped log and a transaction applied twice. My first
stale plant was missed, because I put it after the load had stopped, where the older answer was the same.

## What ran

22 runs of up to two minutes, with slots of 300 to 2,500 ms, from e020753 to 73c7765. Each had a fresh seed, apart from
two repeats of one to compare fixes. The last three ran on 73c7765, after every fix.

| | |
|---|---|
| Traffic | 880,000 calls; 250,000 transactions; 304,000 receipts, of which 70,000 were revoked; 134,000 snapshots; 94 exports |
| Final | 158,631 succeeded, 61,998 reverted as planned, 9,820 touched an undeclared chain. 12,992 more were only ever refused. |
| Nodes | 653 kills and 392 pauses of every role, up to three at random at once; the builder twice in a row, both builders, and with the log's leader |
| Disks | 24 wiped and 19 old, on log and chain nodes; some killed again while rebuilding |
| Whole cluster | 12 kills of everything, and 5 rolling restarts |
| Reorgs | 243 at depths 0 to 4, most with competing transactions: two at once, in a takeover, an election or a redo, and while a gateway or chain node slept. 6 that were too deep were refused. |
| Overload | 4 floods of 200,000-gas transactions, 5 bursts of 12-million-gas ones, and a full window of unfinal slots |
| Injected | One run with 9 partitions and 3 wrong records, with `flotilla load` as the injector |

## Found

No final result, finality notice or refusal was wrong, no read was stale, and no node panicked. The only torn reads were three
on a branch where the builder had been told to publish half a call, which the verifiers then dropped.

Takeovers took 0.40 to 0.58 s (25), or 0.68 to 0.79 s with the log's leader (9). Two more fell inside a redo: one took 2.2 s,
and the other's time is meaningless, because receipts of the redo were taken for new ones.

| Finding | Cause | Outcome |
|---|---|---|
| **A redo of slow transactions collapsed.** 31,699 that first ran in about 10 s were redone at 100 a second, and nothing new had a receipt for 40 s. | In strict order the guesses used up the call's 10 ms. The engine then waited for them, and threw away all behind the first that had no room. | Fixed in add59de. A smaller case of 3,500 went from 25.1 s to 3.9 s, and three later floods stopped new receipts for 9 to 13 s. I first gave redo frames 200 ms (3d3c82c, 4.0 s), and reverted that, because with both fixes a call could outlast the builder's lease. |
| **A `dropped` transaction became `unknown` for good** after a second reorg. | The log left frames with no transactions out of a redo, and with them their lists of dropped hashes. | Fixed in 4e1eb43. |
| **A revoked transaction that returned by `reorg --first` had `revisions: 0`,** so its status hid the revocation. | Only the builder's redo counted. | Fixed in 88275b8 for gateways that remember the abandoned branch. The record still says 0, and so did restarted gateways, for four transactions in later runs. Documented. |
| A gateway that started during a redo called revoked transactions `unknown`. | It never saw the abandoned frames. | Was documented, and has since been fixed in 8618651. The runs after it had no case. |
| A slot could not be exported after both holders of a shard had been wiped in turn. | Witnesses are not copied with a shard. | Documented. |
| A plain send can return a hash and then be refused, with no sign but its status. | It answers at once for an early nonce. | Documented. |

Still slow: a redo runs 12-million-gas transactions one at a time, 2 to 5 a second here, and new work waits. Eight reorgs in
a row over at most 48 of them stopped new receipts for 16 s.

Two overload runs ended while transactions were still being redone or queued, and the checker flagged those as having no
outcome. None had been refused. After the first I made the client wait for a fresh receipt before it stops.

## Not covered

- Power loss, separate machines, and lost or delayed packets.
- Tidewater's rates, a reorg of 300,000 transactions, and isolation from a hot pool. Those rest on `bench` and `check`.
- Gas amounts and state roots. I checked fees against `gasUsed`, and that roots join up and verify, but computed neither.
- Exact values on abandoned branches, the other 56 chains' contents, contract creation, EIP-7702, traces and the S3 archive.
