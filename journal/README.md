# Journal

One entry for each key decision: the problem, the options with their numbers, and what failed. An entry's figures are those of its day.
[The manual](../README.md#documentation) describes the product as it is. [Bugs](bugs/README.md) have an entry each.

## The shape of the system

- [What really limits datachainlab/cross](datachainlab-cross.md)
- [The call interface, and how the machine is built](call-interface.md)
- [Declared access lists](declared-access-lists.md)
- [Standing declarations](standing-declarations.md)
- [The shape of a record](frames-and-records.md)
- [Replaying one chain from the journal](per-chain-journal.md)
- [Fewer bytes a transaction](record-bytes.md)
- [Packing straight from registers](stencils.md)
- [Budgets for frames and slots](budgets.md)
- [How many transactions a slot can hold](slot-ceilings.md)
- [Messages that can evolve](tagged-messages.md)
- [The interfaces between the send path, the builder and the log](interfaces.md)
- [Changing the execution rules of a running network](execution-rules.md)
- [One cutover to rules 6](cutover.md)
- [Whose clock sets the timestamp](timestamps.md). Partly superseded by the next entry.
- [The voters count the time](network-time.md)
- [Each network has its own chain ids](chain-ids.md)
- [The seal fixes what a block shows](sealed-blocks.md)
- [Crossings fail safely](safe-crossings.md)
- [Importing a chain in bounded memory](import.md)
- [One imported chain of 20 GB, from its dump to an escape](a-real-chain.md)
- [Coin logs](coin-logs.md)
- [Revert data in receipts](revert-reasons.md)
- [Nonce keys](nonce-keys.md)

## Execution

- [The hot pool](hot-pool.md). Partly superseded: its committer, by [single calls](single-calls.md) and [flat drafts](flat-drafts.md).
- [Executing each transaction once](executing-once.md). Partly superseded: keys are now [predicted by the threads that decode](builder-threads.md).
- [Machine code, and programs for single calls](single-calls.md). Partly superseded: its one thread for each target, by [a schedule](scheduling.md).
- [Flat drafts, and what stale views cost them](flat-drafts.md)
- [Scheduling by real conflicts](scheduling.md). Superseded: the schedule was [removed](turns.md).
- [The builder alone, on quiet cores](builder-on-quiet-cores.md)
- [The builder's limits](builder-roofline.md)
- [What is left of the builder's cost](builder-costs.md)
- [Queues for market makers](queues.md)
- [Forecasting counters](forecasts.md)
- [Hops, fitted offers and slow bundles](hops.md)
- [Joins, sums and postponed reverts](any-contract.md)
- [Unseen workloads](unseen-workloads.md)
- [Where a contended call's time goes](phases-of-a-call.md)
- [Long transactions](long-transactions.md)
- [A valid transaction gets through an idle cluster](idle-cluster.md)
- [Real workloads, and keys that come from a counter](real-workloads.md)
- [Why the builder is six times slower in a cluster than its engine alone](builder-in-a-cluster.md). Superseded by [executing once](executing-once.md). Its reserve of memory is removed.
- [The builder's threads](builder-threads.md)
- [The builder's loop at 100,000 a second](overlapped-loop.md). Superseded by the next.
- [One frame, one core](turns.md)
- [The view, and cold reads](view-and-cold-reads.md)
- [A builder's first second](cold-start.md)
- [Relayed reads](relayed-reads.md). Partly superseded by the next entry.
- [Cold reads off the common path](cold-reads-off-the-path.md)
- [The tail of a cold read](cold-read-tail.md)
- [Wide groups for a builder's cold reads](wide-groups.md)

## Load and refusals

- [One window for the whole wait](one-window.md)
- [One deadline](one-deadline.md)
- [Where late answers wait](where-late-answers-wait.md)
- [Cold starts, general surges and redos](cold-starts-and-redos.md)
- [A socket's sends, in batches](send-batches.md)
- [Cheaper sends in the gateway](cheaper-sends.md)
- [One thread from the voters to the receipts](one-follower-thread.md)
- [Feeds of receipts](receipt-feeds.md)
- [One loop for flow](flow-control.md). Partly superseded: the verifiers' pace now [follows the verdicts' delay](refusing-below-capacity.md).
- [Overload and storms](overload.md). Superseded: its meters and allowances are replaced by [windows](flow-control.md).
- [Receipts and refusals](receipts-and-refusals.md). Partly superseded: its queues' limits, by [windows](flow-control.md).
- [Which refusals are definite](definite-refusals.md). Partly superseded by the next entry.
- [What "refused" and "succeeded" mean](final-refusals.md)
- [Early nonces](early-nonces.md). Partly superseded by the next entry.
- [No hash before the commit](hash-after-commit.md)
- [One hash for copies on several gateways](one-hash-for-copies.md)
- [A surge that swamps the builder](swamped-builder.md)
- [One clock for a send](one-clock.md). Its calls have given way to [one stream from a gateway to the builder](builder-stream.md).
- [A stall of verification is not overload](stalls-of-verification.md)
- [Cheaper refusals](cheaper-refusals.md)

## Takeovers and reorgs

- [Builder failover](failover.md). Partly superseded: gateways now [name the suspects first](naming-suspects.md).
- [A takeover in under 0.3 s](quick-takeovers.md)
- [Naming suspects first](naming-suspects.md)
- [One model of health](health.md)
- [Redoing a reorg](redo.md). Partly superseded by the next entry.
- [A redo keeps its order](ordered-redo.md)
- [Bounding a redo's time](redo-time.md)
- [A redo from kept transactions](kept-transactions.md)
- [Waiting for a redo, reuse and patches](redo-reuse.md)
- [Reusing results in a redo](redo-tapes.md). Superseded by the next entry.
- [A redo without reuse](redo-without-reuse.md)
- [The redo of a rejected record](checked-redo.md)
- [A transaction that is cheap at first and costly in a redo](costly-redos.md). Superseded by [the ordered redo](ordered-redo.md).
- [Getting new receipts after a reorg](receipts-after-a-reorg.md)
- [Long backlogs: a big reorg, and a takeover on top of it](long-backlogs.md). Partly superseded: its unbounded waits now have [a last deadline](receipts-and-refusals.md#after-a-takeover).
- [Judging a node by its work and its cores](work-done.md)
- [Keeping a redo on the workers](redo-on-workers.md)

## The log

- [The log's rules, and how followers and standbys learn of them](log-rules.md)
- [Moving frames: transport, striping and reads](log-transport.md). Partly superseded by the next entry.
- [Relayed bodies and pushed commits](relays-and-pushes.md)
- [Slow holders, and the commit's chain of waits](slow-holders.md)
- [Coded shares to every voter](shares.md). It replaces the uploads of the last two entries.
- [The new send path on one machine](new-path-on-one-machine.md)
- [The new send path on separate machines](shares-on-machines.md)
- [Why log nodes outgrew their cache](log-memory.md)
- [Voters that come back with an empty or old disk](log-old-disks.md)
- [Telling a power cut from a backup](witnesses.md)
- [Taking the leader off a frame's path](stream.md)
- [Frames share the ledger's entries, and what else three roles spend](shared-entries.md)
- [Keeping what is final when the disks are gone](restore.md). Partly superseded by the next entry.
- [Named histories, and a restore that never guesses](histories.md)
- [An archive has an id](archive-ids.md)
- [Two archives, each mended from the other](two-archives.md)
- [Archived records are tied to the log by hashes](archive-ancestry.md)
- [A hung S3, and S3's conflicts](s3-faults.md)
- [A handover ends the lease, and libraries' formats are pinned](lease-and-pins.md)
- [One rule for whether the log may serve](one-rule-for-recovery.md)

## State and verification

- [The state store: rows, buckets, or neither](state-store.md). Partly superseded: its one file for each shard, by [tablets](full-size-state.md#checkpoints-tablets).
- [Chain nodes at full size](full-size-state.md). Partly superseded: its copying of shards and its growing index, by [moving shards](moving-shards.md).
- [Proving that a transaction is unknown](proved-null.md)
- [Each shard's holder gets only its own keys](extracts.md)
- [A chain node's CPU](seal-work.md)
- [What is left to cut in chain nodes and verifiers](chain-and-verifier-profile.md)
- [Witness design](witness-design.md)
- [Verifying the largest slot](large-slots.md)
- [What a signature costs, and paying less](signatures.md)
- [Can one verifier keep up with chain 7?](verifying-a-hot-chain.md)
- [A faster plain machine that owes nothing to the engine](code-in-blocks.md)
- [Verifying from outside](outside-verification.md)
- [Auditors and attesters with no state](stateless-attesters.md)
- [What an attester with no state must see before it signs](attesters-and-the-archive.md)

## Gateways and clients

- [The RPC transport, and what a gateway costs](rpc-transport.md). Partly superseded: how gateways follow frames, by the next two entries.
- [Making gateways scale](gateway-costs.md)
- [Gateways that only send](sending-gateways.md). Partly superseded by the next entry.
- [A sending gateway gets only its own entries](own-entries.md)
- [A sending gateway's clients share its tunnels](shared-tunnels.md)
- [When a gateway forwards a send](send-path-pacing.md)
- [Compression for clients](compression-for-clients.md)
- [Sharing a gateway among its clients](sharing-a-gateway.md)
- [One cursor for all feeds](one-feed-cursor.md)
- [Feeds and the follower](readers.md)
- [A status page that tells the truth](status-page.md)
- [Naming the open block](the-open-block.md)
- [Smart accounts across chains](smart-accounts.md)
- [One package for applications](package.md)
- [A bridge to Ethereum](bridge.md)
- [The bridge's keys and freezes](bridge-keys-and-freezes.md)
- [How the bridge reads and sends on Ethereum](bridge-reads-and-sends.md)
- [Limits of the bridge that no fix removes](limits-of-the-bridge.md)
- [Signing the index](signed-index.md)
- [Which copy of a send succeeds](which-copy-succeeds.md)
- [One rule of freshness](one-rule-of-freshness.md)
- [A slow gateway, voter or link](standing-aside.md)

## Operating

- [Moving shards, and a history that outgrows the nodes](moving-shards.md)
- [Two steps toward the full size](size-runs.md)
- [Revoking keys, rolling upgrades and zones](operating.md)
- [Changing fees and pausing](changing-settings.md)
- [Changing voters](changing-voters.md)
- [The roster](roster.md)
- [Stopping a node](stopping.md)
- [Upgrading with no stop](rolling-upgrades.md)
- [Losing a zone](losing-a-zone.md)
- [Deleting nothing on a guess](deleting.md)

## Testing and measuring

- [Costs that noise cannot move](cost-counters.md)
- [The independent check of 0.6.0](checking-0.6.0.md)
- [An independent check of the stream, nonce keys and payments](checking-the-stream-and-keys.md)
- [Quicker builds](quick-builds.md)
- [How load is generated and measured](measuring.md)
- [The baseline](baseline.md)
- [Scaling out](scale-out.md). Its figures are of 0.1.0 and earlier.
- [The rebuilt system on separate machines](slow-machines.md)
- [Refusals below capacity, and a frame's timeline](refusing-below-capacity.md)
- [Seventy thousand on two sets](seventy-thousand.md)
- [All 64 chains at 50 GB: what 512 chain nodes broke](five-hundred-nodes.md)
- [The capped rehearsal](capped-rehearsal.md)
- [The full size](full-size.md)
- [The full size, with shares and the stream](full-size-with-shares.md)
- [Where the time goes](where-the-time-goes.md)
- [Tracing a send](tracing-a-send.md)
- [The stream and the makers' queues on one machine](stream-on-one-machine.md)
- [The highest rate on separate machines](ceiling-on-machines.md)
- [Where a transaction's CPU goes](cpu-by-role.md)
- [One machine, before and after the redesign](redesign-on-one-machine.md)
- [0.3.0 against 0.4.0 on one machine](release-0.4.0.md)
- [0.4.0 against 0.5.0 on one machine](release-0.5.0.md)
- [The baseline, 0.5.0 and 0.6.0 on one machine](release-0.6.0.md)
- [Pruning the archive](pruning.md)
- [Payments without traces](payments.md)
- [Searching history](history-search.md)
- [Versions of stored formats](format-versions.md)
- [Runtime threads, and cores of their own](runtime-threads.md)
- [Staying flat for thirty minutes](soak.md)
- [The judge](the-judge.md). Partly superseded: its rules for rates and waits, by the next entry.
- [Limits near faults](limits-near-faults.md)
- [One simulation of the whole cluster](simulation.md)
- [Making the simulation vouch for a commit protocol](simulation-oracles.md)
- [Testing power cuts without a second machine](power-cuts.md)
- [Auditing the promises on separate machines](audit.md). Each audit supersedes the findings of the one before. [The known issues](../README.md#known-issues) list what is still open.
- [Review](review.md)
- [What independent checks left open](checks-of-right-answers.md)
- [What the ordered redo and the other fixes cost together](cost-of-right-answers.md)
- [Shortening CI](ci.md)
- [Checks that were put back](restored-checks.md)
- [Restoring the checks that 0.6.0 loosened](restoring-checks.md)
