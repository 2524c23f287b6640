# Bugs

A file for each: who found it, how it showed, its cause, the fix with the attempts that failed, its test and its cost. The list is in order of id.
[The known issues](../../README.md#known-issues) list what is still open.

- [H1: a builder whose every link was narrow kept its job](H1-narrow-builder.md)
- [K1: voters from backups served without the open slot's receipts (fixed in part)](K1-backups-lack-the-open-slot.md)
- [K1 and K4: `restore` gave up final slots that disks still held](K1-restore-drops-final-slots.md)
- [K2: old disks served a fork](K2-old-disks-fork.md)
- [K3: a receipt rested on two copies](K3-two-copies.md)
- [A restore refused chain nodes that had stopped at different slots](K4-chain-nodes-at-different-slots.md)
- [K7: a sending gateway passed on the builder's receipts unchecked](K7-unchecked-receipts.md)
- [K9: a gateway gave a receipt that a reorg had already revoked](K9-receipt-already-revoked.md)
- [K10: two restores at one slot gave different blocks one hash](K10-restores-share-a-branch.md)
- [K12: two wrong voter clocks moved time ahead for good (fixed in part)](K12-two-wrong-clocks.md)
- [K13: a restarted gateway forgets its pending and refused sends](K13-forgotten-sends.md)
- [K14: a block's `stateRoot` changes under its hash](K14-state-root.md)
- [K15 and K16: a transaction that crashed the builder crashed its successors](K15-crash-passes-on.md)
- [K17 and K27: a redo has no bound in time (open)](K17-redo-has-no-bound.md)
- [K18: a valid slot could need more memory than a verifier has](K18-verifier-memory.md)
- [K19: clients can take a gateway past its 1 GiB (now a stated size)](K19-gateway-memory.md)
- [K20: the archive grew for ever (fixed in part)](K20-growth.md)
- [K21: a failing disk killed a chain node with SIGBUS](K21-sigbus.md)
- [K22: with three voters, a restart while another is down stops the log (fixed unless the machine reboots)](K22-restart-beside-a-dead-voter.md)
- [K23: an engine fault outside programs survived a rejected record (fixed in part)](K23-engine-fault-survives.md)
- [K24: a call that takes longer than a slot was always refused (fixed in part)](K24-longer-than-a-slot.md)
- [K26: keys with no coin evicted a funded sender's early nonces](K26-unfunded-early-nonces.md)
- [K28: a restore with no archive forgot a revocation](K28-restore-forgets-a-revocation.md)
- [K32: a takeover in a redo took up to 3.9 s (fixed in part)](K32-slow-takeover-in-a-redo.md)
- [K33, K35 to K41 and K43 to K45: outcomes came late (fixed in part)](K33-late-outcomes.md)
- [K34: sends with no definite outcome after a gateway's partition](K34-generator-discarded-an-answer.md)
- [K42 and K43: of sixteen long calls to an idle cluster, at most one ran (fixed in part)](K42-long-calls-take-turns.md)
- [K44, K46: late outcomes and refusals in overload (in part)](K44-one-clock.md)
- [K47: past a busy contract's cap, calls are refused late (open)](K47-late-refusals-past-the-cap.md)
- [K58: the simulation passed seeds that broke promises](K58-simulation-excused-breaches.md)
- [K59 and K68: seeds depended on the machine, and one never ended (partly open)](K59-seeds-depended-on-the-machine.md)
- [K60, K61 and K62: `check` excused too much (fixed in part)](K60-excuses-in-check.md)
- [K63: tests that were loosened since 0.1.0](K63-loosened-tests.md)
- [K64: the builder's simulation let signers pass each other in any redo (fixed in part)](K64-judge-allowed-passing.md)
- [K66: CI left out every workload that is known to fail (fixed in part)](K66-workloads-left-out.md)
- [K66, K67: some decoders were never fuzzed](K67-decoders-not-fuzzed.md)
- [N1: an emptied log node was ready at once](N1-ready-before-refilled.md)
- [N2: a copied directory wrote into its original's archive](N2-copied-directory.md)
- [N3: a redo ran an authorization before its signer's transaction](N3-authorization-overtakes.md)
- [N4: the log went back unnoticed](N4-log-goes-back.md)
- [N5: one chain node's wrong genesis became final](N5-wrong-genesis.md)
- [N6: a snapshot of a given-up history was used](N6-stale-snapshot.md)
- [N7 and K5: a damaged index object was accepted, and nothing rebuilt it](N7-damaged-index-object.md)
- [N8: nobody noticed that the archive lacked archived records](N8-archive-lacks-archived-records.md)
- [N9: an empty log began a second history under a pruned archive](N9-empty-log-with-pruned-archive.md)
- [N10: the manual's data directory was not the unit's](N10-data-directory.md)
- [N11: calldata made a torn write look like corruption](N11-torn-write.md)
- [N12: one wrong clock moved final time](N12-one-wrong-clock.md)
- [N13: a Safe's link came back when an owner change was undone](N13-safe-link-revives.md)
- [N14: one slowly read record stopped archiving for good](N14-slow-archive.md)
- [N15: `restore` replaced intact logs just after a reorg](N15-restore-overrides-healthy-voters.md)
- [N16: a genesis balance near 2^256 wrapped](N16-supply-overflow.md)
- [N17: after a failed sync, a restart trusted the page cache](N17-failed-sync.md)
- [N18: a filter skipped logs when its poll was in a large batch](N18-filter-skips-in-batch.md)
- [N19: a filter skipped logs through a sending gateway](N19-filter-skips-after-pause.md)
- [N20: `flotilla_revisions` called a final deposit dropped](N20-revisions-false-drop.md)
- [N21: `flotilla_revisions` was silent on a guest chain](N21-revisions-guest-chain.md)
- [N22: `already known` for a transaction that never ran](N22-already-known-but-dropped.md)
- [N23: a final transaction was definitely refused](N23-known-refused-after-resend.md)
- [N24: a chain node served another network's disk](N24-foreign-store.md)
- [N25: a chain node that missed a restore served lost blocks](N25-missed-restore.md)
- [N26: a gateway that ran through a restore answered from the lost history](N26-follower-through-restore.md)
- [N27: a redone transaction that nothing passed got a later timestamp](N27-later-timestamp.md)
- [N28: a cancelled drain said that it was done](N28-cancelled-drain.md)
- [N29: a chain node was ready while it lacked a shard](N29-ready-while-lacking.md)
- [N30: a `state` override kept what earlier simulated blocks wrote](N30-simulate-state-override.md)
- [N31: BLOCKHASH was zero in simulations](N31-simulate-blockhash.md)
- [N32: `eth_createAccessList` left out a chain](N32-access-list-misses-chain.md)
- [N33: removed logs came oldest first within a block](N33-removed-logs-order.md)
- [N34: events came before their subscription's id](N34-notification-before-id.md)
- [N35: a move dropped the state that `state_slots` promises](N35-state-slots-after-move.md)
- [N36: `verify` called a record of newer rules invalid](N36-newer-rules-called-invalid.md)
- [N37: the manual's proof checker rejected true proofs](N37-proof-checker.md)
- [N38: `--alloc` took a wrong storage root](N38-alloc-root.md)
- [N39: a link installed in a constructor allowed the wrong chains](N39-link-in-constructor.md)
- [N40: a send that timed out never showed its refusal](N40-timed-out-send-hides-refusal.md)
- [N41: the build called itself 0.1.0](N41-version.md)
- [N42: cheap transactions stalled the sequencer](N42-sequencer-stall.md)
- [N43: one request took a gateway past 4 GiB](N43-one-request-exhausts-memory.md)
- [N44: a short transaction made the tracer take gigabytes](N44-learner-memory.md)
- [N45: six transactions hung the tracers](N45-learner-hang.md)
- [N46: the manual spread every key to every machine](N46-keys-on-every-machine.md)
- [N47: no gateway reached a builder that `plan --add` had added](N47-added-builder-unreachable.md)
- [N48: a stall of finality of some hours could never end](N48-endless-seals.md)
- [N49: a builder cut off from one role kept its epoch](N49-builder-cut-off-in-part.md)
- [N50: pings that were not read grew a gateway without bound](N50-unread-pongs.md)
- [N51: a WebSocket header cost 2 MiB that was not counted](N51-uncounted-frame-header.md)
- [N52: one send of 128 KB made a gateway copy 128 MB](N52-run-label-copies.md)
- [N53: a gateway that was away for ten minutes never sent again](N53-forgotten-session.md)
- [N54: one slow reader stopped every other client's lookups](N54-slow-reader-blocks-all.md)
- [N55: one slow resender left others' sends with no outcome](N55-slow-resender-blocks-all.md)
- [N56: batches of small reads starved sends](N56-reads-starve-sends.md)
- [N57: 64 waiting proofs shut out all other reads](N57-waiting-proofs-block-reads.md)
- [N58: `shards replace` waited for finality, which waited for it](N58-replace-two-dead.md)
- [N59: a holder with a disk from before a split waited for finality](N59-old-disk-after-split.md)
- [N60: a revoked voter's new key needed the log, which waited for that voter](N60-revoked-voter-locks-log.md)
- [N61: a new authority's keys could be born revoked](N61-born-revoked.md)
- [N62: `up` did not resume once a node was revoked](N62-up-after-revoke.md)
- [N63: `plan --add` renumbered running nodes' ports](N63-renumbered-ports.md)
- [N64: `plan --add` reused a removed node's name](N64-reused-names.md)
- [N65: sending gateways never used an added full gateway](N65-added-full-gateway-unused.md)
- [N66: slow lookups of host names stopped the network](N66-slow-lookups.md)
- [N67: log disks that filled suddenly stopped seals](N67-sudden-full-disks.md)
- [N68: one log machine without its mount stopped the index and snapshots](N68-one-missing-mount.md)
- [N69: with one disk left of five voters, the manual's steps left the cluster down](N69-one-voter-of-five.md)
- [N70: a chain node could not start after a batch torn out of order](N70-torn-batch.md)
- [N71: `verify --gateway` failed with a large genesis](N71-large-genesis.md)
- [N72: `plan` took an unusable archive](N72-unusable-archive.md)
- [N73: a builder's task could die unseen](N73-builder-tasks.md)
- [N73: a chain node's task could die unseen](N73-chain-tasks.md)
- [N73: a gateway's or a verifier's task could die unseen](N73-gateway-tasks.md)
- [N73: a log node's writer could die unseen](N73-log-tasks.md)
- [N74: resends in a long redo could stop all intake](N74-held-refusals.md)
- [N76: a nonce that an authorization had made next waited 5 s](N76-nonce-used-by-authorization.md)
- [N77 and N241: work that gas did not bound](N77-recompiling-stalls.md)
- [N78: a send that had its hash got three deadlines, and two refusals left later nonces waiting](N78-three-deadlines.md)
- [N79: a redo dropped a transfer whose funds had only stepped out](N79-funded-payment-dropped.md)
- [N80, K6, K11: a redo dropped and reordered what had done nothing wrong](N80-cheap-calls-dropped.md)
- [N81: a restart began the index's rebuild again, and a damaged record blocked it](N81-rebuild-began-again.md)
- [N81: `restore` trusted a snapshot by its name](N81-restore-trusts-snapshot-names.md)
- [N82: an old holder freed a shard on the word of a stale copy](N82-old-holder-frees.md)
- [N83: future block hashes could be foreseen](N83-foreseeable-block-hashes.md)
- [N84: a cut-off gateway's subscriptions stayed open and silent](N84-cut-off-subscription-silent.md)
- [N85: a filter stuck at a block with two million logs](N85-filter-stuck-on-large-block.md)
- [N86: a redo cut an early nonce's wait short](N86-early-nonce-in-a-redo.md)
- [N87 and N100: a leader that one role could not reach](N87-leader-cut-from-a-role.md)
- [N88: a chain node could not catch up while the archive was away](N88-catching-up-in-an-archive-outage.md)
- [N89: two fault tests depended on the machine](N89-fragile-fault-tests.md)
- [N90: subscriptions were silent on a connection that had served an HTTP read](N90-subscription-silent-after-keepalive.md)
- [N91: a sending gateway stayed with a full one that reached no chain node](N91-sender-keeps-broken-full-gateway.md)
- [N92: `eth_call` failed for good on a long linked list](N92-long-list-call-fails.md)
- [N93: `flotilla_getProof` read a key without `0x` as decimal](N93-proof-key-decimal.md)
- [N94: a valid suspect was refused for the rest of the epoch](N94-suspect-refused-for-ever.md)
- [N940: a voter whose last write of bodies was damaged still counted as proven](N940-damaged-last-write-passes-for-a-crash.md)
- [N941: the storms counted vouches, and judged none](N941-storms-counted-vouches.md)
- [N95: helpers refuse true segments](N95-segments-refused.md)
- [N951: a shed copy of an executed transaction held up the next nonce](N951-shed-copy-holds-up-next-nonce.md)
- [N96: `eth_estimateGas` said that a valid `run` reverts](N96-estimate-run-home-leg.md)
- [N97: the Foundry stand-in let a constructor call `run`](N97-stand-in-constructor.md)
- [N98: a program forwarded a call to an account that delegates to a proxy](N98-delegated-proxy.md)
- [N99: a builder that reached only the log's leader kept its epoch for over 3 s](N99-builder-reaches-only-the-leader.md)
- [N101: a holder with a hung or full disk counted as a copy](N101-hung-holder.md)
- [N102: machines without the mount confirmed each other's records](N102-bare-mount-points.md)
- [N103 and N104: every copy in one zone, or on one machine](N103-copies-together.md)
- [N105: a bad block in a chain node's journal silently lost its index](N105-cut-journal.md)
- [N106: a hung mount and one reader stopped the network](N106-hung-mount.md)
- [N108 and N107: a restored log forgot that shards had been split or moved](N108-restore-forgets-splits.md)
- [N109: `--alloc` could take an account's first listing](N109-first-listing-won.md)
- [N110: a voter with a new host was never ready](N110-moved-voter.md)
- [N111: an old log asked only its old placement's chain nodes](N111-old-placement.md)
- [N113: a leader that could not reach the archive hid all history](N113-leader-without-archive.md)
- [N114: `restore` replaced a running voter's log](N114-restore-over-a-running-voter.md)
- [N115: a voter's key can revoke any node](N115-voter-revokes.md)
- [N116 and N117: voters in doubt elected a leader](N116-election-in-doubt.md)
- [N118: `shards replace` waited for ever after a split](N118-replace-after-split.md)
- [N119: a moved directory of 0.2.0 did not start if it had run under another spelling](N119-respelt-directory.md)
- [N120: a replaced chain node was ready without old state](N120-replaced-node-lacks-old-state.md)
- [N121: reads of one pending transaction took a gateway past 3 GiB](N121-pending-reads-exhaust-memory.md)
- [N122: resends through a sending gateway took the full one past 3.5 GiB](N122-resends-exhaust-memory.md)
- [N123: a slow redo called a nonce with no gap too high](N123-false-nonce-gap.md)
- [N124: a halt cut an early nonce's wait short](N124-early-nonce-in-a-halt.md)
- [N125: the shards' answers starved submissions](N125-answers-starve-submissions.md)
- [N126: a chain node that started before `restore` deleted what it would bring back](N126-start-before-restore.md)
- [N127: one bad byte made `restore` ignore a whole disk](N127-one-bad-byte.md)
- [N128: `restore` replaced a lagging voter while intact ones on other machines refused](N128-mixed-restore.md)
- [N130: a builder that lost one shard's holders kept its epoch](N130-builder-loses-one-shard.md)
- [N131: a log leader that lost one shard's holders stayed](N131-leader-loses-one-shard.md)
- [N132: `restore --force` preferred a longer history that had been given up](N132-force-goes-back.md)
- [N133: one failure slowed the archive's mending](N133-mending-stalls.md)
- [N134: `restore` could not use slots that chain nodes stored under 0.2.0](N134-old-chain-disks.md)
- [N135: `restore` could not use a snapshot from before a split](N135-snapshot-before-split.md)
- [N136: a lost tunnel left subscriptions silent](N136-lost-tunnel.md)
- [N137: reads by block and index delayed sends](N137-reads-by-index.md)
- [N138: queued proofs shut out reads](N138-queued-proofs.md)
- [N139: WebSocket fragments were undercounted](N139-fragments-undercounted.md)
- [N140: an estimate called a valid `run` reverted](N140-estimate-of-a-run.md)
- [N141: a call over a long list timed out at an older block](N141-long-list-times-out.md)
- [N142: a stand-in with a hung disk counted as a copy](N142-hung-stand-in.md)
- [N144: with no archive, `restore --force` could bring back a given-up history](N144-given-up-history-first.md)
- [N145: an empty archive was never written](N145-empty-archive-not-written.md)
- [N146: the log waited if the old leader died during a cold start](N146-leader-dies-in-doubt.md)
- [N147: `up` waited for a revoked chain node](N147-up-waits-for-revoked.md)
- [N148: archiving never resumed after a hung mount was replaced](N148-remounted-archive.md)
- [N149: the `pending` nonce went back during a redo](N149-pending-nonce-in-a-redo.md)
- [N150: the `pending` nonce left out a sync send that had timed out](N150-pending-nonce-after-a-timeout.md)
- [N151: a drained chain node that was switched off stopped every cold start](N151-drained-node-stops-log.md)
- [N152: `restore` printed the same line everywhere, but the voters refused each other](N152-restore-with-unequal-configs.md)
- [N153: chain machines restored without an archive that was added later](N153-restore-misses-added-archive.md)
- [N154: the manual's way back from an upgrade did not work for `up`](N154-way-back.md)
- [N155: a log leader with a hung disk stopped the network](N155-hung-leader.md)
- [N156: a call on one chain made another's block untraceable](N156-block-trace-blinded.md)
- [N157: with one slow disk, the log never elected a leader (fixed in part)](N157-slow-disks-elect-nobody.md)
- [N158: a stuck verifier slowed finality with short slots (fixed in part)](N158-stuck-verifier.md)
- [N159 and K30: coins at a proxy were lost for good](N159-coins-at-a-proxy.md)
- [N160: a busy block cannot be traced whole (fixed in part)](N160-block-too-large-to-trace.md)
- [N161: a planned cluster's archive was rewritten to `./archive`](N161-archive-url-rewritten.md)
- [N162: `verify` called an export in a newer format invalid](N162-newer-format-called-invalid.md)
- [N163: the manual's proof checker threw on a repeated key](N163-proof-with-a-repeated-key.md)
- [N164: a trial with no time limit could hold up a redo for good](N164-trial-with-no-limit.md)
- [N165, N199 and N218: a builder that could not ask its standbys kept its epoch](N165-one-shard-and-standby.md)
- [N166: a nonce that a delegated account's CREATE had made next waited 5 s](N166-nonce-used-by-create.md)
- [N167: suspended calls took all client memory, and evicted a connection](N167-suspended-calls-evict.md)
- [N168: an estimate called a valid `run` reverted if its gas depended on the price](N168-estimate-and-gas-price.md)
- [N169: a gateway that could not reach the builder stayed ready](N169-ready-without-a-builder.md)
- [N170: `eth_call`s with large outputs took a gateway past 8 GiB, and starved its sends](N170-uncounted-call-outputs.md)
- [N171: batches of `eth_feeHistory` took 3.3 GiB, and made sends late](N171-fee-history.md)
- [N172: stock Ponder could not backfill a busy contract](N172-ponder-cannot-narrow.md)
- [N173: a silent new connection was kept for 120 s, not 10 s](N173-silent-connection.md)
- [N174: `eth_getLogs` timed out on a slow archive](N174-logs-from-a-slow-archive.md)
- [N175: filters ended at random behind a proxy](N175-filters-end-behind-a-proxy.md)
- [N176: the `pending` nonce was a used one for EIP-7702 accounts (fixed in part)](N176-pending-nonce-and-delegation.md)
- [N177: `pending` nonces that waited for a redo blocked other reads](N177-waiting-nonces-hold-turns.md)
- [N180: after a vouch, a later change of leader made a reorg](N180-vouch-reorgs-again.md)
- [N181: `restore` put back a voter's log from before an earlier restore](N181-log-from-before-a-restore.md)
- [N182: `restore` brought back slots that a reorg had dropped, and skipped the redo](N182-restore-undoes-a-reorg.md)
- [N183: after `restore --force`, old blocks came from a history that was given up](N183-given-up-records-before-a-gap.md)
- [N190: with full disks a lone builder retook its epoch again and again](N190-epoch-loop.md)
- [N191: with syncs of 800 ms or more an election took over 10 s](N191-slow-election.md)
- [N192: a chain node's start deleted the last copy of final slots](N192-start-deletes-last-copy.md)
- [N194: after a vouch, a change of leader could still make a reorg](N194-vouch-seen-in-part.md)
- [N195 and K28: revoked keys worked again after a restore (fixed in part)](N195-revocations-after-a-restore.md)
- [N196: an estimate called a valid `run` reverted if its code looked at the sender's balance](N196-estimate-and-balance.md)
- [N197 and N198: a leader that could call out but not be called stopped the network](N197-leader-that-cannot-be-called.md)
- [N200: a final block read as unverified after a restore that lost nothing](N200-final-slot-restored-as-sealed.md)
- [N201: a second restore demanded `--force` for slots that were already given up](N201-claim-with-no-header.md)
- [N202: `check` took a vouch for 2⁵¹ reorgs](N202-vouch-counted-as-many-reorgs.md)
- [N203: `revoke --reissue` gave no way on if the log was down and the key's file deleted](N203-reissue-with-no-key-file.md)
- [N208: with two verifiers, a late verdict stalled a dispute for good](N208-late-share-stalls-a-dispute.md)
- [N209: one wrong clock kept timestamps stale with no limit](N209-one-clock-holds-time-back.md)
- [N210: a restored log forgot a revocation that late chain nodes remembered](N210-revocations-from-late-chain-nodes.md)
- [N211: a chain node could not be copied while its index was doubted](N211-doubted-index-blocks-a-copy.md)
- [N216: one unanswered upload on each log node stopped archiving for an hour](N216-unanswered-upload.md)
- [N217: `verify --gateway` called an honest record invalid after a reorg](N217-verify-across-a-reorg.md)
- [N219: a few seconds of archive errors made a chain node replay from genesis](N219-snapshot-passed-over.md)
- [N220: a restarted gateway did not announce the resend of a dropped transaction](N220-resend-not-announced.md)
- [N221: a payment passed the redo of its contract's deployment](N221-payment-passes-deployment.md)
- [N222: the fix for N221 held up unrelated deployments](N222-unrelated-deployments-held.md)
- [N223: a redo gave a factory's address to another owner](N223-factory-address.md)
- [N224: calls pass a revoked change of delegate, or a proxy's first `open`](N224-changed-delegate.md)
- [N230: some methods ignored surplus arguments](N230-surplus-arguments.md)
- [N231: stock clients reported two payments where one was made](N231-nonce-freed-unseen.md)
- [N233: records and cached blocks were counted only once they were made](N233-records-and-cached-blocks.md)
- [N234: an estimate ran on after its request had ended](N234-estimate-outlives-its-request.md)
- [N235: many long cold walks at once all timed out](N235-walks-starve-each-other.md)
- [N236: after a restore a gateway briefly called a final payment not final](N236-answers-before-restored-finality.md)
- [N237: ethers confirmed two payments for one, if a reorg dropped the first](N237-dropped-send-frees-its-nonce.md)
- [N238: the `pending` nonce ignored an authorization if its sponsor had an earlier send in flight](N238-sponsor-with-an-earlier-send.md)
- [N239: one client's long cold walks slowed another's call](N239-one-client-takes-every-room.md)
- [N240: a scheduled frame ran a new contract as if it had no code](N240-account-before-its-code.md)
- [N242: with no archive, `restore` needed ten times the history on every machine](N242-every-voters-log-on-every-machine.md)
- [N243: the manual's cure for a move to new rules did not work for a dead voter](N243-dead-voter-and-new-rules.md)
- [N244: a write whose mount went made the archive's folder in the bare mount point](N244-mount-goes-during-a-write.md)
- [N245: a node that reached no holder of some shard grew without bound](N245-view-grows-without-a-shard.md)
- [N246: a change of shards waited for more state than the node kept](N246-change-waits-for-another-window.md)
- [N250: a gateway that only sends closed connections for large replies](N250-relayed-replies-evict.md)
- [N251: a gateway that fell far behind freed a dropped send's nonce](N251-drop-missed-when-far-behind.md)
- [N256: lookups failed just after many slots became final at once](N256-lookups-after-a-burst.md)
- [N257: two wrong clocks of four or five moved time ahead while others were silent](N257-half-of-the-clocks.md)
- [N265: long competing transactions take a takeover past 2 s (open)](N265-competing-calls-delay-a-takeover.md)
- [N266: a redo held an invalid transaction behind a hidden account](N266-spent-nonce-held.md)
- [N270: a send that has its hash can be deferred past 1 s](N270-deferred-past-the-limit.md)
- [N271: `check` never judged a stock wallet's send](N271-plain-sends-unjudged.md)
- [N275: a takeover among other faults, or on slowed machines, takes over 2 s (open)](N275-takeover-among-faults.md)
- [N276: a resend of a pending early nonce was definitely refused](N276-joined-resend-refused.md)
- [N277: `check` wanted a notice of a reorg that came while nobody was subscribed](N277-reorg-between-subscriptions.md)
- [N285 and N286: slow links between voters stopped the log, or every takeover (fixed in part)](N285-far-leader.md)
- [N287: a node panicked if its standard error could not be written](N287-unwritable-log.md)
- [N288: accounts after an `--alloc` file's first JSON value were dropped](N288-trailing-json.md)
- [N289: two `revoke` commands at once shut out two voters of three](N289-two-revocations.md)
- [N290 to N292: the Foundry stand-in differed from a cluster](N290-stand-in-differences.md)
- [N293, N294: a late code 4, or anyone's status query, freed a dropped send's nonce](N294-strangers-free-a-nonce.md)
- [N295: a chain or log node that was cut off or far behind stayed ready](N295-ready-while-behind.md)
- [N296 and N297: `restore` gave up final records that a damaged chain disk had whole](N296-head-gone-back.md)
- [N298: a lost or cut archived record went unnoticed until its copies had expired](N298-archived-records-probed-once.md)
- [N299: a hung archive mount stopped archiving with no alert](N299-hung-archive-counts-no-failure.md)
- [N300: an estimate said "insufficient funds" for a sender that was not in memory](N300-estimate-takes-a-miss-for-no-limit.md)
- [N301 to N304: four small faults of commands](N301-small-faults-of-commands.md)
- [N305: `cast run` fails after a transaction from another chain (open)](N305-cast-run-after-a-guest.md)
- [N310: a follower that was far from the log could never catch up](N310-far-follower.md)
- [N311: two verifiers that each lacked a different shard did not cover for each other](N311-crossed-verifiers.md)
- [N312: a paused gateway gave receipts that a reorg had revoked seconds before](N312-stale-confirmation.md)
- [N313 to N315: a log leader that is badly placed, but alive, keeps its office](N313-bad-links-to-the-leader.md)
- [N316, N320: a send that had its hash was refused while it waited for an earlier nonce](N316-hashed-send-lost.md)
- [N321, N322: what testers of the log's leader left open](N317-costs-of-the-deadline.md)
- [N317: a call of over 600 ms that read a busy word was refused at every resend (fixed in part)](N317-long-call-on-a-busy-word.md)
- [N318: a new account's first send had no outcome until a slow redo ended](N318-first-send-waits-for-a-redo.md)
- [N319: payments to a delegated account were refused while a redo owed it a send](N319-payments-to-a-delegated-account.md)
- [N321: a handover to a distant voter never succeeded](N321-distant-heir.md)
- [N323 to N327 and N336: small faults in what clients are told](N323-small-faults-for-clients.md)
- [N328: `restore` could not make an old slot's header after four reorgs there](N328-header-search-ends-early.md)
- [N329: replacing every log machine while finality waited stopped the network for good](N329-archived-slots-said-to-be-on-the-log.md)
- [N330: a reorg just after the clocks were set back stopped the network](N330-redo-after-clocks-go-back.md)
- [N331: in a redo, a delegated account's `CREATE` took the nonce of its own revoked payment](N331-cheap-send-loses-its-nonce.md)
- [N332 and N333: `restore` handled a damaged record worse than a missing one](N332-damaged-records-in-a-restore.md)
- [N334: in a redo, the `pending` nonce left out a revoked CREATE](N334-pending-nonce-and-a-revoked-create.md)
- [N335: the manual's proof checker accepted a false proof](N335-proof-checker-accepts-false.md)
- [N337: the network stopped while its clocks were half corrected](N337-disputed-clocks-stop-seals.md)
- [N338: a minority of clocks that drifted moved time ahead (fixed in part)](N338-drifting-clocks.md)
- [N339: `restore` took another cluster's chain disk for its own (fixed in part)](N339-foreign-chain-disk.md)
- [N349: a proof at `safe` failed with a definite error at a reorg](N349-proof-at-safe-in-a-reorg.md)
- [N360: a far leader handed over to a voter that its callers did not reach](N360-heir-that-nobody-reaches.md)
- [N361: a log node that was cut off was ready without the bodies that it had missed](N361-ready-after-a-cut.md)
- [N370 to N375: the judge and the tests excused more than the promises allow](N370-tests-grown-loose.md)
- [N380: the order book's bot missed its own trades](N380-maker-misses-own-trades.md)
- [N382: a cold builder refused at the deadline, not on arrival](N382-misses-counted-as-service.md)
- [N383 and N385: a call to a delegated account took coin that its revoked send needed (N385 is fixed in part)](N383-coin-owed-on-another-chain.md)
- [N384, N386, N387, N414 to N416 and N422: what testers of the gateway's further offers found](N384-gateway-follow-ups.md)
- [N390: a bad block in a chain node's journal still lost its index in silence](N390-cut-journal-loses-index.md)
- [N391: a cancelled split kept its nodes from taking new shards](N391-cancelled-split-blocks-repair.md)
- [N392: `shards replace` waited for finality beside a copy that was cut off from the log](N392-replace-beside-stuck-copy.md)
- [N400: `restore` filled a long gap from a history that was given up](N400-given-up-records-in-a-long-gap.md)
- [N401: mending a run of damaged records took a quadratic number of requests](N401-mending-was-quadratic.md)
- [N402: an old record that could not be read still stopped `restore`](N402-unreadable-old-record.md)
- [N403: `restore` went back to a given-up history that had a snapshot (fixed in part)](N403-given-up-snapshot.md)
- [N404: after two restores by 0.2.0, the given-up history can be taken for the live one (open)](N404-two-restores-by-0-2-0.md)
- [N405: a replaced chain node copied blocks without their headers](N405-copied-blocks-lack-headers.md)
- [N410: after a gateway's restart in a redo, `flotilla_revisions` called a final deposit dropped](N410-false-drop-after-a-restart.md)
- [N411, N412 and N420: stock viem lost a filter's logs when it gave up a poll](N411-polls-that-viem-gives-up.md)
- [N413: a revoked transaction's receipt was `null` at once](N413-null-before-the-redo.md)
- [N417: in a redo, one sweep of a delegated account shuts out all payments to it](N417-sweep-shuts-out-payments.md)
- [N424: just after a burst of final slots, a sound log was "not answering"](N424-header-lost-in-a-burst.md)
- [N429 and N430: a third round of `restore`, and code 4 for a resend in calm time](N429-found-by-the-last-checks.md)
- [N431: with a fee recipient, every send waited for a redo (fixed)](N431-fee-recipient-blocks-passing.md)
- [N432: needless repairs held up the one that finality needed](N432-repairs-wait-for-builders.md)
- [N434: a rolling restart delayed receipts by up to 0.8 s (fixed in part)](N434-cold-handover.md)
- [N436: resends fill small slots after a blackout (open)](N436-full-slots-after-a-blackout.md)
- [N437: heavy readers wait unrefused, and slow sends (fixed in part)](N437-heavy-readers-slow-sends.md)
- [N441: a reorg overloaded a lone full gateway (not reproduced)](N441-lone-full-gateway.md)
- [N501: replacing log disks in turn by `/ready` destroyed final records](N501-ready-on-copies-that-others-owed.md)
- [N502: strangers' traffic failed confirmed calls in a redo](N502-strangers-fail-a-revoked-call.md)
- [N503: the reorg after a rejected record failed honest long calls](N503-checked-redo-loses-times.md)
- [N504: after a second reorg, a later send overtook the redo](N504-second-reorg-loses-reads.md)
- [N505: voters from backups forked final history once shards had moved](N505-drained-nodes-as-witnesses.md)
- [N506: two empty disks of three served once the builders had been replaced](N506-no-builders-left-to-ask.md)
- [N507: an outage made `restore` set old records aside](N507-unreadable-records-strand-older-ones.md)
- [N508: the manual's clean-up broke later restores](N508-tidying-breaks-restore.md)
- [N509: an unfilled archive looked complete](N509-unfilled-archive-looks-complete.md)
- [N510: a replaced lone archive never got a snapshot](N510-replaced-archive-gets-no-snapshot.md)
- [N511: a restore's gap used up nonces](N511-restore-burns-nonces.md)
- [N512: a second restore ignored a disk that came back](N512-second-restore-ignores-a-disk.md)
- [N513: `restore` kept a seal that was never committed](N513-restore-keeps-uncommitted-seal.md)
- [N514: a forced restore undid a pause and a change of fees](N514-forced-restore-undoes-pause.md)
- [N515: a record on a bad sector was never mended](N515-bad-sector-never-mended.md)
- [N516: one damaged record kept the network down](N516-damaged-record-blocks-restart.md)
- [N517: formats and damage were taken for each other](N517-formats-and-damage-confused.md)
- [N520: one large block stopped every follower and attester](N520-large-block-stops-followers.md)
- [The fix of N521 gave a credit to an account that runs no code](N521-a-delegated-account-got-a-credit.md)
- [N521: one deposit stopped the queue](N521-one-deposit-stops-all.md)
- [N522: one failed poll stranded the genesis ETH](N522-deploy-strands-genesis-coin.md)
- [N522: a portal with no checkpoint kept its genesis coin](N522-genesis-coin-with-no-checkpoint.md)
- [N523: `restore` believed a syncing Ethereum node](N523-restore-believes-a-lagging-node.md)
- [N524: a stall of Ethereum's finality froze the portal](N524-finality-stall.md)
- [N525: a rise in fees hung the relayer](N525-relayer-stuck-by-fees.md)
- [N526: a provider's limit on log ranges stopped exits](N526-log-range-limit.md)
- [N527: pruned logs stopped attesters and refunds](N527-pruned-logs.md)
- [N528: a user kept their own exit owed](N528-held-nonce.md)
- [N529: 40,000 exits stopped checkpoints](N529-many-exits.md)
- [N530: anyone could undo `--excuse`](N530-excused-exit-comes-back.md)
- [N531: one user could take every day's cap](N531-one-user-takes-the-cap.md)
- [N532: under a read quota, one large record stopped a follower](N532-quota-stops-follower.md)
- [N533: a second forced withdrawal was void](N533-second-forced-withdrawal.md)
- [N534: `refund` paid someone else's deposit](N534-refund-after-a-reorg.md)
- [N535: a failed deposit blocked a token like USDT](N535-leftover-allowance.md)
- [N536: a paid claim was reported unpaid](N536-claim-on-a-lagging-node.md)
- [N540: the log cursor skipped and repeated final logs](N540-log-cursor-skips.md)
- [N541: the package called an aborted send refused](N541-aborted-send-called-refused.md)
- [N542: a resend of a final payment was refused](N542-final-payment-refused.md)
- [N543: a gateway refused what a redo ran](N543-redone-payment-refused.md)
- [N544: viem reported two successes for one payment](N544-equal-payments-in-viem.md)
- [N545: ethers reported -32005 for payments that executed](N545-ethers-told-overloaded.md)
- [N546: one send over `fallback` asked two wallets](N546-wallet-asked-twice.md)
- [N547: `UnknownOutcomeError` could lack `raw`](N547-unknown-outcome-without-raw.md)
- [N548: a damaged or copied follower was ready with wrong answers](N548-follower-store-has-holes.md)
- [N549: a follower removed logs with no reorg](N549-follower-removes-standing-logs.md)
- [N550 and U12: a stale follower passed for fresh](N550-stale-follower-says-fresh.md)
- [N551: a follower ran `latest` calls in a block that it lacked](N551-follower-latest-is-made-up.md)
- [N552: a follower kept a garbled record, and stayed up on another network](N552-follower-on-another-network.md)
- [N553: an address's list missed payments](N553-address-list-misses-payments.md)
- [N554: `plan` made mistakes in a genesis file permanent](N554-genesis-mistakes.md)
- [N702: three successful commands made one withdrawal](N702-equal-commands-share-a-receipt.md)
- [N703: `plan` took a dump that lacked accounts](N703-dump-lacks-accounts.md)
- [N704: imported state started again at block 0](N704-imported-block-numbers.md)
- [N705: an address's list missed a party whose balance ended unchanged](N705-forwarder-not-listed.md)
- [N711: a deposit that was refused in a fee spike never went through](N711-refused-fee-never-falls.md)
- [N890: a long call on a worker stopped the builder's heartbeats](N890-long-call-stops-heartbeats.md)
- [N891: `check` reported `known-refused` for a copy whose refusal nobody could hear](N891-unheard-refusal-of-a-pending-copy.md)
- [N724: an overloaded gateway left shed sends in doubt](N724-doubt-on-a-gateway-that-is-behind.md)
- [N760: one machine's wrong clock moved time ahead for good](N760-one-machine-fills-the-panel.md)
- [N761: a restore's void transactions have expired by the time that they are sent again](N761-void-transactions-have-expired.md)
- [N762: two prunes at once could delete an object that a snapshot names](N762-two-prunes.md)
- [U22 and N324: a link outlasted a change of owners](U22-links-outlast-owners.md)
- [U25: a real network had no quotas, and nobody was asked](U25-no-quotas.md)
- [N555: `pause` succeeded before it held](N555-pause-succeeds-early.md)
- [N556: a gateway that started during a redo announced false drops](N556-false-drop-on-a-far-chain.md)
- [N557: only one request waited for a revoked receipt](N557-one-request-waits.md)
- [N558: an old fee was quoted](N558-old-fee-quoted.md)
- [N559: an expired send kept its nonce](N559-expired-send-keeps-nonce.md)
- [N560: a lookup gave `null` just after `already known`](N560-null-after-already-known.md)
- [N561: the upgrade's gauge reached 0 too early](N561-gauge-misses-recent-index.md)
- [N562: a follower's feeds and traces failed](N562-follower-feeds-and-traces.md)
- [N563: the status page gave false causes, and a false "Healthy"](N563-status-page.md)
- [N570: adding or dropping zones refused every send](N570-editing-zones.md)
- [N571: moved nodes were ready, and nobody reached them](N571-moved-nodes-unreachable.md)
- [N572: `plan --add` gave a revoked node a working key](N572-revoked-node-gets-a-key.md)
- [N573: `plan --add` reused a removed node's name](N573-removed-name-reused.md)
- [N574: another network on two removed voters' machines stopped every chain node](N574-strangers-on-removed-voters-machines.md)
- [N575: reads failed once the last of the first voters stopped](N575-last-founder-stops.md)
- [N576: an emptied node never found the log](N576-emptied-node-never-finds-the-log.md)
- [N577: a needed voter did not rejoin after SIGTERM](N577-stopped-voter-does-not-rejoin.md)
- [N578: the log asked for a vouch that it did not need](N578-needless-waits-after-a-stop.md)
- [N579: three former voters took themselves for the log](N579-former-voters-found-a-second-log.md)
- [N580: `revoke` beside `voters remove` broke the majority](N580-revoke-beside-voters-remove.md)
- [N581: a test network's revocation shut out the real network's standby](N581-rehearsal-revokes-a-real-key.md)
- [N582: `--rules` on an added node stopped holding while it was down](N582-added-node-does-not-hold-rules.md)
- [N583: a gateway that was made full got no reads, and added gateways got another port](N583-promoted-gateway-and-ports.md)
- [N584: no alert fired while every send failed](N584-no-alert-while-sends-fail.md)
- [N590: looking for sums took gigabytes](N590-sums-without-a-budget.md)
- [N591: cross-chain calls that shared totals stalled every sender](N591-shifted-sums.md)
- [N592: one sender's calls delayed everybody](N592-rooms-without-a-budget.md)
- [N593: no send passed the redo of a busy slot](N593-busy-slots-redo-stops-sends.md)
- [N594: one cut link left a gateway's sends unanswered](N594-one-cut-link.md)
- [N595: idle sockets kept a gateway full](N595-idle-sockets-stay-charged.md)
- [N596: one block of small logs stopped deposit watchers](N596-many-logs-stop-watchers.md)
- [N597: a large block's old receipts always timed out](N597-old-receipts-of-a-large-block.md)
- [N598: a port in `X-Forwarded-For` defeated quotas](N598-port-defeats-quotas.md)
- [N599: silent connections used up a node's files](N599-silent-connections-use-up-files.md)
- [N600: a follower that was killed at its first start never started again](N600-follower-killed-at-first-start.md)
- [N601: stock `ws` reads a compressed feed slowly (left as it is)](N601-compressed-feeds-are-slow.md)
- [N610: a stop could leave a gap in the archive](N610-stop-leaves-a-gap.md)
- [N611: a wallet's sweep reverted or ran code](N611-wallet-sweep.md)
- [N612: `eth_simulateV1` overfilled a block](N612-simulation-overfills-a-block.md)
- [N613: two processes with one voter's key forked final history](N613-two-processes-one-voter.md)
- [N614: the package called a final payment dropped](N614-package-calls-final-payment-dropped.md)
- [N615: the live feed still skipped logs](N615-live-feed-skips-beside-another.md)
- [N616: a damaged follower was ready without most of its headers](N616-follower-ready-without-headers.md)
- [N617: after zones were relabelled, losing one destroyed final records](N617-relabelled-zones.md)
- [N618: a moment of 404s made `restore` set whole records aside](N618-one-wrong-answer-strands-records.md)
- [N619: two empty disks of three served beside one that a restore had left](N619-empty-disks-after-a-restore.md)
- [N620: a vouch gave up final slots that a running chain node had](N620-vouch-overrides-running-holder.md)
- [N621: one stalled read of the archive stopped every live follower](N621-stalled-archive-stops-live-followers.md)
- [N622: a page of logs and its cursor were too large for viem](N622-page-and-cursor-exceed-viem.md)
- [N623: 0.4.0's commands work just after the move to rules 5](N623-old-commands-after-the-move.md)
- [N624: sends that passed a redo turned a success into a final revert](N624-passing-sends-crowd-out-a-redo.md)
- [N625: no large send passed the redo of a slot that read much code](N625-code-heavy-redo-stops-sends.md)
- [N626: takeovers in a redo let a slot exceed its budget for code](N626-takeovers-overfill-a-redone-slot.md)
- [N627: a reorg across a change of rules changed results](N627-reorg-across-a-change-of-rules.md)
- [N628: a network could ignore a key that has a delegate](N628-credit-cannot-be-forced.md)
- [N629: a freeze still lost what a contract held on another chain](N629-proxy-holdings-lost.md)
- [N630: a signer could take back a withdrawal that its recipient accepts](N630-take-back-from-within-the-recipient.md)
- [N631: on 64 chains a credit's recipient got too little gas](N631-credit-gets-too-little-gas.md)
- [N632: new sends overtook a restore's redo](N632-sends-overtake-a-restores-redo.md)
- [N633: N617's fix stalled the upgrade of a network with relabelled zones](N633-upgrade-stalled-after-relabelled-zones.md)
- [N634: after a restore under rules 4, the upgrade waited for removed nodes](N634-upgrade-waited-for-removed-nodes.md)
- [N635: the package took a call's gas over the cap (fixed)](N635-package-exceeds-the-gas-cap.md)
- [N636: the archive falls behind a slow store](N636-archive-falls-behind.md)
- [N637: three moves still need the new config on other machines (open)](N637-moves-that-need-the-config.md)
- [N638: a stale follower said that there were no more logs](N638-stale-follower-has-no-more-logs.md)
- [N639: viem's simulation with asset changes misses the open block (a limit)](N639-asset-changes-read-a-sealed-block.md)
- [N640: an estimate did not cover the next block](N640-estimate-short-in-the-next-block.md)
- [N641: the package estimated at a gas price of zero](N641-package-estimates-at-price-zero.md)
- [N642: a wallet could not send `declare` through the package](N642-wallet-cannot-declare.md)
- [N643: a new disk during a shard move lacked the state window](N643-new-disk-lacks-the-state-window.md)
- [N644: a pruned receipt invited a second payment](N644-pruned-receipt-invites-a-second-payment.md)
- [N645: a cursor from `latest` skipped a new branch's lower blocks](N645-cursor-from-latest-skips-lower-blocks.md)
- [N646: an estimate came from before a redo, and its call ran after it](N646-estimate-from-before-a-redo.md)
- [N647: an archive added beside SeaweedFS counted as complete with no snapshots](N647-second-archive-gets-no-objects.md)
- [N648: an object that an S3 store could not read was never mended](N648-rot-on-s3-never-mended.md)
- [N649: moving the first records away left nothing to restore from](N649-moved-records-left-no-snapshot.md)
- [N650: one bad byte in an old witness stopped the last holder again and again](N650-bad-witness-stopped-a-node.md)
- [N651: a new disk could not copy from a healthy holder while the archive was down](N651-copy-waited-for-the-archive.md)
- [N652: `status` and the alerts missed an archive that could not be written](N652-unwritable-archive-unreported.md)
- [N653: a node that started from a fresh snapshot was ready without its windows](N653-snapshot-lacked-the-window.md)
- [N654: two ERC-4337 payments succeeded, and one was made](N654-two-operations-one-payment.md)
- [N655: a reorg could panic a simulation](N655-reorg-panics-a-simulation.md)
- [N656: a proof at a block that had just become final gave -32002](N656-proof-at-a-just-final-block.md)
- [N657: subscriptions with several addresses and events were tried on every `Transfer`](N657-subscriptions-tried-on-every-transfer.md)
- [N658: a malformed snapshot overflowed its decoder](N658-snapshot-decoder-overflows.md)
- [N659: an interrupted change of the log's nodes never ended](N659-interrupted-change-never-ends.md)
- [N660: a rerun of `withdraw --force` paid twice](N660-forced-withdrawal-pays-twice.md)
- [N661: after a reorg, a pause left signatures valid](N661-pause-keeps-signatures.md)
- [N662: a command hung on a node that prunes only receipts](N662-pruned-receipt-hangs.md)
- [N663: a short rise in fees left a command stuck](N663-unaffordable-raise.md)
- [N664: a dropped approval left its deposit stuck](N664-approval-reorged.md)
- [N665: a takeover around a reorg dropped a valid competing transaction](N665-takeover-drops-competitor.md)
- [N666: after a takeover in a redo, one costly call stopped all seals for 40 s](N666-trial-stalls-seals.md)
- [N667: a running chain node told voters the bookmark and seal of its own start](N667-stale-bookmark.md)
- [N668: `restore` ignored anchors, and offered to roll final slots back](N668-restore-ignores-anchors.md)
- [N669: a far log node cancelled its own refill again and again](N669-far-node-cancels-its-refill.md)
- [N670: the package refused a send that could pay](N670-package-refuses-a-payable-send.md)
- [N671: a storm that overloads the verifiers delays unrelated sends (open)](N671-storm-delays-unrelated-sends.md)
- [N672: pausing a builder in a redo failed an honest call that had a receipt](N672-pause-convicts-an-honest-call.md)
- [N673: `withdraw --force` succeeded for an exit that could never run](N673-dead-exit-called-posted.md)
- [N674: `restore` trusted a pause that a reorg could undo](N674-restore-trusts-unfinalized-pause.md)
- [N675: `bridge claim` failed on a follower once the network had ended](N675-claim-needs-a-current-follower.md)
- [N676: one voter's stale clock set the network's time back](N676-one-voter-sets-time-back.md)
- [N677: after a full stop with clocks a day behind, transactions ran on a frozen timestamp](N677-clocks-behind-after-a-stop.md)
- [N678: a builder whose machine was suspended ran new transactions at an old time](N678-suspended-builder-runs-at-an-old-time.md)
- [N679: reorgs in quick succession hold sends past 10 s (open)](N679-reorg-storm-holds-sends.md)
- [N680: the move to rules 5 did not wait for a node that was added under 0.4.0](N680-move-forgets-old-added-node.md)
- [N681: `restore` took what a moved node had left behind for its disk](N681-restore-takes-leftover-data.md)
- [N682: viem with a `nonceManager` reported payments that were not made](N682-nonce-manager-reports-unpaid.md)
- [N683: during a redo, `cast send --sync` got the receipt of the payment before](N683-latest-nonce-in-a-redo.md)
- [N684: A payment got its receipt 20 s after its expiry (fixed in part)](N684-payment-lands-after-its-expiry.md)
- [N685: the package's retry of a large payment missed its hidden copy](N685-retry-misses-hidden-receipt.md)
- [N686: a slow link to the builder left sends unanswered](N686-slow-builder-link-leaves-sends-unanswered.md)
- [N687: a log query of many large old blocks was told to try again](N687-wide-log-query-told-to-repeat.md)
- [N688: a cursor from a block number gave logs from below it](N688-numbered-cursor-falls-below-its-start.md)
- [N689: a fill refused the fee that it had chosen](N689-fill-refuses-its-own-fee.md)
- [N690: estimates and fills accepted what was too large to send](N690-estimate-accepts-oversized-input.md)
- [N691: a vouch overrode a running chain node that had another final record](N691-vouch-overrides-another-record.md)
- [N692: a restore that failed forgot what had been gathered](N692-failed-restore-forgets.md)
- [N693: `remove` returned while the node still had its ports](N693-remove-returns-early.md)
- [N694: a fresh gateway lacked the series of `FlotillaSendsFail`](N694-alert-series-missing.md)
- [N695: after a takeover, a redo of calls that steer each other's keys is three or four times as slow](N695-trial-slows-a-steered-redo.md)
- [N696: the first fix of N673 called a live exit dead](N696-live-exit-called-dead.md)
- [N697: `up` vouched for a clock that was a day behind](N697-up-vouches-for-a-slow-clock.md)
- [N712: a restarted voter could vote within the lease that it had given](N712-vote-within-a-lease.md)
- [N721: a dead voter made the log take 9 s to resume after a power cut](N721-dead-voter-slows-the-check.md)
- [N723: `check` finds a competing transaction's timestamp too old](N723-inherited-competitor.md)
- [N698: `withdraw --force` succeeded for an exit that was no longer owed](N698-passed-over-exit-called-posted.md)
- [N699: a cursor from a future block gave earlier logs](N699-future-cursor-falls.md)
- [N700: the package took a proxy's own error for a refusal](N700-proxy-error-taken-for-refusal.md)
- [N701: a cursor from `latest` gave older logs that no reorg had touched](N701-latest-cursor-gives-older-logs.md)
- [N705: the package misread numbers that were given as text](N705-package-misreads-numbers.md)
- [N706: the detour dialled a moved node's old address](N706-detour-misses-a-moved-node.md)
- [N707: every second attempt to connect went to a moved node's old address](N707-old-address-dialled.md)
- [N708: a builder whose link dropped large packets kept its job](N708-builder-with-a-wrong-mtu.md)
- [N709: two processes with one key deposed each other without end](N709-two-processes-one-key.md)
- [N710: a chain node ignored a lowered `cache_mib`](N710-lowered-cache-is-ignored.md)
- [N713: a revoked receipt could arrive after its reorg was acknowledged](N713-revoked-receipt-after-its-reorg.md)
- [N714: records in Glacier counted as unmended, and deletes needed `DeleteObjects`](N714-archive-services.md)
- [N714: the package ignored `Retry-After`](N714-package-ignores-retry-after.md)
- [N720: the cutover put the rest of a half-redone slot one block later](N720-cutover-moved-redone-blocks.md)
- [N725: at three times its capacity, a one-core gateway collapses](N725-refusals-fill-a-gateway.md)
- [N743 and N744: an ERC-7579 link still outlasted two changes of owners](N743-link-misses-a-validator.md)
- [N745: a trustee with code can cause the refusal that pays it](N745-trustee-causes-a-refusal.md)
- [N770: `always-on.toml` asked for rules that no node runs under](N770-always-on-asked-for-old-rules.md)
- [N771: two voters from snapshots can lose receipts unnoticed (open)](N771-two-snapshots-pass-as-original.md)
- [N750: an attester that was behind signed no checkpoint with a token's deposit](N750-lagging-attester-refused-tokens.md)
- [N751: payments went on however far the attesters fell behind](N751-curfew-missed-slow-attesters.md)
- [N752: `rotate --cancel` reported success and cancelled nothing](N752-old-receipt-cancelled-nothing.md)
- [N881 and N920 to N923: gaps in the bridge with no state (N921 in part)](N920-to-N923-stateless-bridge-review.md)
- [N753: `withdraw --force` reported success for an exit that could not run](N753-forced-exit-behind-a-stale-node.md)
- [N785: a refunded payment ran after its signed expiry](N785-competitor-outlives-its-expiry.md)
- [N786: `check` did not judge a failed entry that was redone twice](N786-twice-redone-failed-entry.md)
- [N790: viem takes a copy that is left in doubt for a success (narrowed)](N790-viem-takes-code-4-for-success.md)
- [N740 to N742: three gaps in the new bridge's programs](N740-to-N742-bridge-review.md)
- [N795: true checkpoints of old slots kept the network open](N795-old-slots-renew-the-lease.md)
- [N820: a leader whose disk lost a body let the entry commit without it](N820-damaged-body-waives-its-entry.md)
- [U1: a withdrawal was lost if its recipient refused it](U1-refused-withdrawal.md)
- [U2: a freeze lost credits](U2-credit-lost-at-a-freeze.md)
- [U3: a freeze lost all that contracts held](U3-contracts-lose-all-at-a-freeze.md)
- [U4: a freeze voided final payments](U4-silent-freeze.md)
- [U5: `restore` gave up slots that attesters had signed](U5-restore-gives-up-signed-slots.md)
- [U6: a token's shortfall fell on whoever came last](U6-token-shortfall.md)
- [U8: copies of one directory passed as shared](U8-copies-pass-as-shared.md)
- [U9: a new filter gives no removals for the old one's logs (fixed in part)](U9-filters-end.md)
- [U10: the package's equal payments could be the same bytes](U10-equal-payments-in-the-package.md)
- [U11: one gateway refuses what waits on another](U11-refused-here-waiting-there.md)
- [U13: the deposit watcher missed coin that a contract sent within one chain](U13-watcher-misses-contracts-coin.md)
- [U15: a competing transaction can read a timestamp over 15 s old (open)](U15-competitor-reads-an-old-time.md)
- [U16: `stateRootBlock` can be older than the newest verified slot (open)](U16-state-root-block-is-not-the-newest.md)
- [U17: a final transaction gave `null` if its row was lost and its record moved](U17-old-index-rows-unchecked.md)
- [U18: the Foundry stand-in took `DELEGATECALL`](U18-delegatecall-in-the-stand-in.md)
- [U19: attesters could never be replaced](U19-fixed-attesters.md)
- [U14: one log node's bug could give a wrong receipt that nothing revoked](U14-unchecked-extract.md)
- [U20: nothing watched for a false checkpoint](U20-unwatched-checkpoints.md)
- [U21: genesis could plant money that nothing backs](U21-unbacked-genesis.md)
- [U26: anyone with the bytes could run an expired send (fixed in part)](U26-unsigned-expiry.md)
- [U27: a faulty builder could fail any transaction for good](U27-planted-failed-entry.md)
- [U29: a high base fee let anyone freeze the portal](U29-base-fee-bars-exits.md)
- [U30: an honest reorg left an exit owed](U30-reorg-fails-an-exit.md)
- [U31: archiving did not resume when a hung mount was replaced](U31-hung-mount.md)
- [U32: after a full stop, one silent chain node held the log](U32-silent-holder-holds-the-log.md)
- [U33: 256 missing records hid all older ones](U33-records-behind-a-gap.md)
- [U36: `bridge.json` had no version](U36-bridge-json-version.md)
- [U36: `revoked.json` and `voters.json` named no format](U36-files-without-a-version.md)
- [U37: with slow syncs, a leader was elected and nothing more was committed](U37-slow-commits-are-never-answered.md)
- [U45: `check` passed a breach of promise 15](U45-check-passed-promise-15.md)
- [Popular contracts were taken for storms (in part)](popular-contracts-taken-for-storms.md)
- [A stopping gateway could drop committed receipts](stopping-gateway-drops-receipts.md)
- [A test of relief raced the gateway's way round a cut](relief-test-raced-the-relay.md)
- [N1064: a history server went on giving slots that a restore had given up](N1064-history-serves-given-up-slots.md)
- [N1071: `plan` gave some chain machines twice the others' state](N1071-uneven-shards.md)
- [N1073: a gateway that was cut off from the log's leader stayed ready](N1073-ready-without-the-leader.md)
- [N1171: a refill synced eight bodies at a time](N1171-a-refill-synced-eight-bodies-at-a-time.md)
- [N1172: log disks that filled suddenly stopped seals again](N1172-full-disks-stop-seals-again.md)
- [N1075: the simulation called a right refusal needless](N1075-a-resend-outran-its-sender.md)
- [N1063: a new nonce key's pending nonce was too low during a redo](N1063-new-key-during-a-redo.md)
- [N1070: after a reorg, one sending gateway gave receipts 4 s late](N1070-late-voters-rank-with-a-dead-one.md)
- [N1130: after a rejected record, sends were held for a redo that could not end in time](N1130-a-redo-with-no-forecast.md)
- [N1131: a surge's first refusals waited until the whole transaction index had been read](N1131-a-surge-read-the-whole-index.md)
- [N1150: an attester's copy of the archive was not enough to escape from an imported chain](N1150-a-copy-of-the-archive-lacked-the-imports.md)
- [N1151: a restore could not have listed a bucket that was a few years old](N1151-an-old-bucket-could-not-be-listed.md)
- [N702: two equal commands on a stale node shared a receipt, once in a million](N702-a-salt-of-20-bits.md)
- [N880: by default, attesters relied on an archive that the operator could delete (fixed in part)](N880-attesters-relied-on-the-operators-archive.md)
- [N921: attesters with a follower signed slots that were not archived](N921-followers-signed-unarchived-slots.md)
- [N1176, N1074: gateways gave cross-chain sends and priority calls less than their share](N1176-windows-ignored-shares.md)
- [N1240: a builder that lacked cores kept its job](N1240-starved-builder.md)
- [N1242: in a surge, a one-core gateway serves under half of its capacity, or refuses slowly](N1242-refusals-take-half-a-core.md)
- [N1300: viem gave a waiting keyed send another key's receipt](N1300-viem-gives-another-keys-receipt.md)
- [N1307, N1625: validated simulations passed transactions that a send refuses](N1307-simulations-pass-refused-sends.md)
- [N1310: a backup of `/dev/shm` proved a backup of the disk](N1310-kept-shm-proves-a-backup.md)
- [N1311: `chown -R` made running voters suspect](N1311-chown-makes-voters-suspect.md)
- [N1312, N1462: a publisher deleted whole exports that it could not read](N1312-publisher-deletes-whole-exports.md)
- [N1304, N1314: folder markers stopped `archive prune`](N1314-folder-markers-stop-prune.md)
- [N1316 and N1318: a syncing Ethereum node paused all payments, and builders used up a provider's quota](N1316-a-syncing-node-paused-payments.md)
- [N1339, N1525: a sender's call did not keep its expiry](N1339-call-outlives-its-expiry.md)
- [N1350: one account's early nonces made a gateway refuse everyone](N1350-early-nonces-refuse-strangers.md)
- [N1351: a redo of large frames stopped all receipts](N1351-large-frames-stall-the-log.md)
- [N1354: a proposal passed 1 MiB, and cost the builder its epoch](N1354-proposal-too-large.md)
- [N1355: a voter whose disk hung kept every frame in memory](N1355-hung-disk-fills-memory.md)
- [N1400: an orderly stop tore the stream's tail](N1400-stop-tore-the-tail.md)
- [N1401: a witness's word was overwritten](N1401-witness-overwritten.md)
- [N1402: with no leader, a full disk was never measured again](N1402-room-never-measured.md)
- [N1403: one full leader stopped seals and takeovers](N1403-full-leader.md)
- [N1404: a farewell was left with a voter whose disk hung](N1404-farewell-with-a-hung-voter.md)
- [N1405: a leader that could not fetch a body kept the lead](N1405-leader-that-cannot-fetch.md)
- [N1420, N1530: the only copy that ran was told `already known`](N1420-only-copy-called-already-known.md)
- [N1421, N1531: a copy of a pending send did not get its outcome](N1421-joined-copy-gets-no-outcome.md)
- [N1422, N1529: viem counted 37 payments for one](N1422-many-equal-payments-look-paid.md)
- [N1424, N1528: a sending gateway held a copy for 8 s, and then viem counted it](N1424-sending-gateway-holds-a-copy.md)
- [N1425: a dropped payment's nonce came free, and its bytes succeeded twice (narrowed)](N1425-dropped-payment-succeeds-twice.md)
- [N1440 and N1441: `archive prune` deleted the snapshots that an escape needs](N1440-prune-believed-a-stale-node.md)
- [N1442: `prune` made a gap in the exports permanent](N1442-prune-makes-a-gap-lasting.md)
- [N1445: deleting records by the manual's rule stranded a withdrawal](N1445-deleted-records-stranded-a-withdrawal.md)
- [N1460, N1468, N1336: what counts as a payment was decided in four places](N1460-watchers-credit-burnt-coin.md)
- [N1463: exports that a restore gave up could stay for good](N1463-given-up-exports-stay.md)
- [N1480: with a replica of the archive that lagged, one exit stopped all checkpoints](N1480-a-lagging-replica-stopped-checkpoints.md)
- [N1481 and N1484: `withdraw --force` succeeded for an exit that reverted, and waited for one that a reorg had dropped](N1481-forced-withdrawals-verdict.md)
- [N1482: after a restore, a running relayer skipped credits that it had paid in the lost slots](N1482-credits-after-a-restore.md)
- [N1483: with `--first-block`, the genesis coin could stay in the portal](N1483-a-checkpoint-of-genesis.md)
- [N1485: two attesters that were a slot behind voided a dead network's last payments](N1485-two-attesters-a-slot-behind.md)
- [N1486: any user could freeze the portal, by keeping an exit owed](N1486-an-exit-kept-owed.md)
- [N1488 and N1487: the bridge's commands paid twice](N1488-commands-spoke-too-soon.md)
- [N1500: the builder learned that a new contract has no code](N1500-redo-learns-a-contract-as-empty.md)
- [N1504: a takeover in a redo with failed entries did six transactions a second](N1504-takeover-with-failed-entries.md)
- [N1522: ethers called a paid keyed send cancelled](N1522-ethers-calls-a-keyed-send-replaced.md)
- [N1523, N1330: the package said "not paid" of bytes that were stored](N1523-error-after-storing.md)
- [N1526, N1333: a payment with no payee or no amount succeeded](N1526-missing-payee-or-amount.md)
- [N1540: disks that were put back were ignored](N1540-put-back-disks-ignored.md)
- [N1541: every node was ready while a receipt had one copy](N1541-ready-without-the-tail.md)
- [N1542: `restore` called a voter without the tail "not behind"](N1542-restore-ignores-tails.md)
- [N1543: a replaced voter never stopped](N1543-replaced-voter-never-stops.md)
- [N1544, U7: a vouch excused everyone, showed nothing and stayed armed](N1544-vouch-excuses-everyone.md)
- [N1545: voters waited twice for a dead one](N1545-each-voter-waits-twice.md)
- [N1600: a second reorg stopped a redo of long calls for good](N1600-second-reorg-deadlocks-a-redo.md)
- [N1601: after a pause, long calls were refused for twice as long](N1601-pause-bans-long-calls.md)
- [N1602: a builder that was stopped refused one contract's calls afterwards](N1602-stopped-builder-bans-a-contract.md)
- [N1622: a leg with a misspelt amount paid 0, with success](N1622-misspelt-field-of-a-leg.md)
- [N1623: a filter from `finalized` skipped logs after `eth_getFilterLogs`](N1623-filter-from-finalized-skips-logs.md)
- [N1624: the default expiry made a `run` revert that the balance covered](N1624-default-expiry-reverts-a-run.md)
- [N1640: a restore that failed and was run again listed no void transaction](N1640-failed-restore-forgets-the-void.md)
- [N1641: a second restore lacked what the first had set aside](N1641-second-restore-forgets-what-was-set-aside.md)
- [N1642 and N1643: a restore took the wrong settings and priority calls](N1642-old-disk-undoes-newer-settings.md)
- [N1644: two `remove`s at once revoked both builders](N1644-two-removes-take-both-builders.md)
- [N1645: a restore drill's publisher replaced the real network's exports](N1645-drill-replaces-exports.md)
- [N1646: with one of two archives down, a shard with no snapshot was never rebuilt](N1646-dead-archive-blocks-a-rebuild.md)
- [N1648: `params set` skipped the bridge's cap on the base fee](N1648-base-fee-cap-needs-files.md)
- [N1650: attesters signed a history that lacked the portal's last checkpoint](N1650-attesters-sign-another-history.md)
- [N1680: `up --bridge` could not resume after ten minutes](N1680-up-refused-its-own-anvil.md)
- [N1691: a search or a timeout could deny the copy that ran](N1691-search-denies-the-copy-that-ran.md)
- [N1720: moving the archive locked publishers out of their bucket](N1720-moved-archive-locks-publishers-out.md)
- [N1721: a drill's publisher could claim a bucket that 0.6.0 wrote](N1721-drill-claims-an-old-bucket.md)
- [N1730: `resend` gave a cached, revoked receipt as a success](N1730-resend-takes-a-cached-receipt.md)
- [U4: payments went on for hours after the portal was paused (fixed in part)](U4-payments-went-on-in-a-pause.md)
- [V3: viem called a repeated payment's nonce too low](V3-repeat-called-a-low-nonce.md)
- [N1670: a farewell could outlive a start, and then spoke for a voter that had moved on](N1670-farewell-outlives-a-start.md)
- [N1604: a new call passed a redo, and read a value that a remaining transaction overwrote](N1604-call-passes-the-redo.md)
- [N1501: a redo's overlapping frames deposed a healthy builder](N1501-redo-deposes-the-builder.md)
- [N1583: a redo of heavy calls took two to three times as long as their slots had](N1583-heavy-redo.md)
- [N1620, N1628: Foundry takes a receipt for a sealed block](N1620-foundry-meets-an-open-block.md)
- [N1627: web3.py throws at every event of `flotilla_executedReceipts`](N1627-web3py-cannot-read-the-receipt-feed.md)
- [N1331: a history server whose stores had both stopped said that there was no more](N1331-frozen-history-says-it-is-current.md)
- [N1332: `import` took a height below the dump's](N1332-import-below-the-dumps-height.md)
- [N1334: `plan` took another spelling for another zone or host](N1334-plan-takes-spellings-for-zones.md)
- [N1423: a feed of receipts began before its `fromBlock`](N1423-receipt-feed-starts-early.md)
- [N1444: `import` took some things that were listed twice](N1444-import-takes-repeats.md)
- [N1464: a history server showed given-up payments as final](N1464-history-serves-given-up-blocks.md)
- [N1470 and N1471: a stale follower began feeds in the past, and kept silent sockets open](N1470-stale-follower-starts-in-the-past.md)
- [N1580: the status page guessed why a deep crossing had failed](N1580-page-guesses-a-deep-failure.md)
- [N1581: the status page said "Healthy." of what it could not see](N1581-page-calls-the-unseen-healthy.md)
- [N1629: a follower that knew it was behind gave address lists and the fee as current](N1629-stale-follower-lists-as-current.md)
- [N1840: a seed of the log's simulation could take another course](N1840-log-seed-does-not-repeat.md)
- [N1647: after a long stop, attesters vetoed the checkpoint that they had just signed](N1647-true-checkpoint-vetoed-after-a-stop.md)
- [N1649: replacing a bridged network's archive stopped its checkpoints](N1649-replaced-archive-stops-checkpoints.md)
- [N1651: after final slots are given up, attesters that read an immutable copy never sign again (open)](N1651-immutable-copy-after-a-restore.md)
- [N1722: one old export that cannot be rebuilt stops the filling of every later gap](N1722-one-lost-export-stops-gap-filling.md)
- [N1731: after a lone archive was replaced, attesters with followers signed no more](N1731-lost-archive-stops-attesters.md)
- [N1732: `withdraw --force` said that it was safe to send again after its exit had paid](N1732-lost-post-pays-twice.md)
- [N1740 to N1742: races in the bridge's own tests](N1740-races-in-the-bridges-tests.md)
- [N1750: in a surge, sends with `resend` are refused more slowly](N1750-marked-refusals-are-slow.md)
- [N1751: a send could succeed after its `expiresAtMs`](N1751-copy-outlives-its-expiry.md)
- [N1752: viem's wait for a receipt throws in a redo of over 70 s](N1752-viem-throws-in-a-long-redo.md)
- [N1760: the newest disk came back, lost the election, and was overwritten](N1760-put-back-disk-loses-the-election.md)
- [N1761: a reboot just after the leader dies can stop receipts for 12 s](N1761-reboot-after-the-leader-dies.md)
- [N1770: a planted fault outlived its builder's term](N1770-planted-fault-outlives-its-term.md)
- [N1771: one voter asked for a vouch while the others served](N1771-lone-voter-waits-for-builders.md)
- [N1772: a vote's call ran out before its round did](N1772-vote-expires-within-its-round.md)
- [V2: a restore from the archive alone forgot the priority calls](V2-archive-lacks-priority-calls.md)
- [N1780: a voter with a hung disk and the longest log stops a healthy majority](N1780-hung-voter-with-the-longest-log.md)
- [N1781: races in four tests (two causes not confirmed)](N1781-races-in-four-tests.md)
- [N1603: one reorg with a competitor stopped a redo for good](N1603-one-reorg-deadlocks-a-redo.md)
- [N1626: a URL of another chain made the package say "dropped" of a payment that was then made](N1626-another-chains-url-proves-a-drop.md)
- [N1743, N1744: gaps in a replaced archive (N1743 is open)](N1743-gaps-in-a-replaced-archive.md)
- [N1850: two tests looked for the archive's folder as soon as a slot was final](N1850-tests-expect-the-archive-at-finality.md)
- [N1851: a test's cut-off chain node still told the others where it was](N1851-cut-off-node-gossips-its-port.md)
- [N1852: tests waited for a block whose `stateRoot` is from before the index](N1852-block-needs-roots-before-the-index.md)
- [N1853: two tests with time limits ran on shared cores](N1853-timed-tests-among-the-clusters.md)
- [N1854: chain nodes' tests removed files while the node wrote them](N1854-chain-tests-race-the-nodes-writes.md)
- [N1855: a test listed exports while a killed publisher's write could still land](N1855-killed-publishers-last-write.md)
- [N1856: a test shifted the slot numbers of a page that it had yet to reload](N1856-old-page-asks-during-its-reload.md)
- [N1820: after a few stalls, one relay got all of a group's reads](N1820-late-relays-piled-on-one.md)
- [N1860: after a vouch, the log can take over 10 s to serve (open)](N1860-slow-start-after-a-vouch.md)
- [N1880: with a slow store, a history server said that it was current while 67 s behind](N1880-slow-store-passes-for-current.md)
- [N1881: a move of the log's leader took out the gateway beside the old one](N1881-moved-leader-takes-a-gateway-out.md)
- [N1882: if the other gateways die while one stands aside, none is ready for 3 s](N1882-no-gateway-ready-for-3-s.md)
- [N1883, N1884: a history server can refuse though it has every final block (N1883 is open)](N1883-history-server-refuses-while-current.md)
- [N1885: `import` refused a dump whose `block` was a number](N1885-import-refuses-a-plain-block.md)
- [N1886: `plan` takes other spellings of a zone or host for another](N1886-zones-that-differ-in-punctuation.md)
- [N1861: a subscriber beside 256 unread ones did not get all its logs, once (open)](N1861-subscriber-lacked-logs-once.md)
- [N1862: in narrow groups, the slowest cold reads take a little longer than they did (open)](N1862-narrow-groups-tail.md)
- [N1863: a test of a forked log left a witness running](N1863-test-left-a-witness-running.md)
- [N1864: at twice the capacity, about one run in six has 2,000 late outcomes (open)](N1864-late-outcomes-at-twice-capacity.md)
- [N1170: in a redo, a next nonce got `earlier_nonce_refused` though the one before would run](N1170-next-nonce-refused-in-a-redo.md)
- [N1220, N679: refusals rested on a forecast, and waited for the execution thread](N1220-refusals-rested-on-a-forecast.md)
- [N1502: the long call of a stranger got priority calls refused](N1502-long-call-held-up-priority-calls.md)
- [N1503: a long call reserved the fee account, which it never touched](N1503-long-call-reserved-the-fee-account.md)
- [N1026: on an upgraded network, a nonce key's second transaction could run without its first](N1026-key-moved-with-its-account.md)
- [N1241: a socket ended 91 ms after a reorg, with no notice of it (a limit)](N1241-socket-ended-before-a-notice.md)
- [N1302: `import` named one forbidden account a run](N1302-import-names-one-account-a-run.md)
- [N1303: `import` never finished without the right to delete](N1303-import-needs-to-delete.md)
- [N1305: an older geth's dump was refused](N1305-zero-address-of-an-older-geth.md)
- [N1313: Go's client could not use `transactionReceipts`](N1313-gos-receipt-filter.md)
- [N1319: on a versioned bucket, pruning adds bytes](N1319-prune-on-a-versioned-bucket.md)
- [N1335: `targets.json` could not be refreshed without the offline key](N1335-targets-need-the-authority.md)
- [N1337: a sender's call had 20,000 more gas on a used key](N1337-gas-depends-on-the-key.md)
- [N1340: `onRefusal` came only after the expiry](N1340-on-refusal-came-late.md)
- [N1341, N1343: the guides' loops left errors out, and two messages misled](N1341-guides-leave-errors-out.md)
- [N1344: `--keyless` refused a byte order mark](N1344-keyless-refuses-a-bom.md)
- [N1443: a split that was undone left its shard archived in halves](N1443-shard-archived-in-halves.md)
- [N1446: `prune` freed nothing in a full archive](N1446-prune-in-a-full-archive.md)
- [N1447: after a lone archive's loss, `prune` deleted no snapshot](N1447-prune-after-a-lost-archive.md)
- [N1520: a builder whose clock was ahead refused the package's sends](N1520-builders-clock-refuses-sends.md)
- [N1521, N1527: the package waited on a hung gateway, and for a read that it could do without](N1521-package-waits-on-a-hung-gateway.md)
- [N1582: the status page showed a pause as health, named no follower, and did not fit a phone](N1582-page-on-a-phone.md)
- [N1900: a holder that was off while its next record was moved away never caught up](N1900-holder-waited-for-a-moved-record.md)
- [N1901: 503s on a snapshot made an emptied holder replay records that were gone](N1901-throttled-snapshot-stranded-a-shard.md)
- [N1920: the package's sender simulated a call without its nonce key](N1920-sender-simulated-without-its-key.md)
- [N1921: the package signed other data than it simulated, if that lacked `0x`](N1921-data-without-0x-was-cut.md)
- [N1922: a gateway that was far behind kept its subscribers](N1922-lagging-gateway-kept-its-feeds.md)
- [N1940, N1942 to N1944, N1923: steps that the manual got wrong or left out](N1940-upgrade-notes.md)
- [N1941: the rules moved while old chain nodes were silent, and those could not return](N1941-rules-moved-past-silent-holders.md)
- [N1980: the bridge's commands reported a success that a reorg could undo](N1980-success-that-a-reorg-undoes.md)
- [N2040 and N2041: a jump in time went by the nodes that happened to answer](N2040-a-jump-counted-nodes-that-answered.md)
- [N2042: one crash during the upgrade from 0.6.0 can stop the log (open)](N2042-a-crash-during-the-upgrade.md)
- [N2043: two `remove`s left only a builder that had just died](N2043-a-successor-that-had-just-died.md)
- [N2044: under load, a log node with slow syncs was never ready](N2044-slow-syncs-were-never-ready.md)
- [N2045: two misleading messages (fixed in part)](N2045-two-misleading-messages.md)
- [V1: imported state was in no archive](V1-imports-in-no-archive.md)
- [V6: payments stopped when builders lost their one Ethereum node](V6-one-ethereum-node.md)
- [V15: a needed record could be deleted in silence](V15-needed-record-deleted-in-silence.md)
- [V16: a redo across the upgrade to 0.6.0 can change a result (open)](V16-redo-across-the-cutover.md)
- [N1301: the manual's queries gave no rows in DuckDB 1.5](N1301-duckdb-finds-nothing.md)
- [N1306: a maker's quotes used up the quota of its cancels](N1306-quotes-used-up-cancels-quota.md)
- [N1315: two publishers listed all exports at each slot on R2 and GCS](N1315-two-publishers-listed-everything.md)
- [N1320: a thread's niceness was set, and not added](N1320-niceness-was-set-not-added.md)
- [N1352, N1465, N1353: a page cost its whole slot, and a receipt its whole block](N1352-a-page-cost-its-whole-slot.md)
- [N1467, N1342: `index --from` said `ready` and mended nothing](N1467-index-from-mended-nothing.md)
- [N1902, N1903: with no fault, slow nodes left refusals in doubt](N1902-slow-shards-left-refusals-in-doubt.md)
- [N2000: an export's signature covers only its record (open)](N2000-a-signature-covers-only-the-record.md)
- [N2001: a replay holds its whole slot (open)](N2001-a-replay-holds-its-whole-slot.md)
- [N2020: after a short pause, the builder ran sends that had already expired](N2020-late-answer-set-the-clock-back.md)
- [N2021: a trickle of priority calls keeps a long call from ever running (open)](N2021-priority-calls-starve-a-long-call.md)
- [N2060: a restore with a gap forgot a failed entry, so a payment could be made twice (in part)](N2060-restore-forgot-a-failed-entry.md)
- [N2061, N2062: a restore kept calls whose effects had changed](N2061-kept-call-paid-another-amount.md)
- [N2063: an attester whose key came through a pipe exits when the archives change (open)](N2063-attester-restart-loses-a-piped-key.md)
- [N2081 to N2083: adopting 0.6.0's index, and reissuing the operator's key (open)](N2081-adopting-an-index.md)
- [V4: publishers needed the operator's key](V4-publishers-had-the-operators-key.md)
- [V5: auditors, indexers and history servers believed whoever could write to their bucket](V5-buckets-were-trusted.md)
