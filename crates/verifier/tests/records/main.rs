//! True records verify, and changed ones do not, whether replayed whole or chain by chain.

mod fixture;
mod mutation;

use fixture::Fixture;
use flotilla_load::Workload;
use flotilla_protocol::{Chain, Entry, EntryKind, Part, Record, Refusal, Shard, Transaction, codec};
use flotilla_verifier::{
    Block, Export, ExportError, Fault, Invalid, Recovery, Segment, Witnessed, replay_chain, segments,
};
use proptest::{prelude::*, sample::Index};
use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

const WORKLOAD: &str = "
    name = 'mixed'
    seed = 11
    chains = 5
    users = 12
    [[phase]]
    seconds = 1
    rate = 60
    user_skew = 0.8
    mix = [
      { kind = 'cross_swap', share = 0.3, span = [2, 4], fail_share = 0.2, pool = { chain = 2, version = 'v2' } },
      { kind = 'cross_payment', share = 0.2, span = [2, 4], fail_share = 0.2, undeclared_share = 0.2 },
      { kind = 'cross_arbitrage', share = 0.1, span = [2, 3] },
      { kind = 'token_transfer', share = 0.2 },
      { kind = 'transfer', share = 0.1 },
      { kind = 'deploy', share = 0.1 },
    ]";

static FIXTURE: LazyLock<Fixture> =
    LazyLock::new(|| Fixture::new(Workload::parse(WORKLOAD).unwrap(), None, 4, 15));
static TRUE: LazyLock<Export> = LazyLock::new(|| FIXTURE.publish(&FIXTURE.parts));
const POOL_CHAIN: Chain = Chain::new(2).unwrap();

fn chain_by_chain(export: &Export) -> Result<(), ExportError> {
    FIXTURE.params.all_chains().iter().try_for_each(|chain| export.verify_chain(chain))
}

fn rejection(change: impl FnOnce(&mut Export)) -> ExportError {
    let mut export = TRUE.clone();
    change(&mut export);
    assert!(chain_by_chain(&export).is_err());
    export.verify().unwrap_err()
}

fn flip(bytes: &[u8], at: Index, bit: u8) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    *at.get_mut(&mut bytes) ^= 1 << bit;
    bytes
}

#[test]
fn a_true_record_verifies_both_ways() {
    let calls = || FIXTURE.parts.iter().flat_map(|part| &part.entries).flat_map(|entry| &entry.calls);
    assert!(calls().any(|call| call.undone.is_some()), "the fixture has no rollback");
    TRUE.verify().unwrap();
    chain_by_chain(&TRUE).unwrap();
}

/// Followers, `verify` and the verifiers of restored slots have no abandoned frames to look in.
#[test]
fn a_failed_entry_is_rejected_with_no_log_if_no_reorg_came_before() {
    let mut entries = FIXTURE.parts.iter().flat_map(|part| &part.entries);
    let Some(Entry { kind: EntryKind::Home { raw, .. }, context, .. }) =
        entries.find(|entry| entry.totals().home > 0)
    else {
        unreachable!()
    };
    let transaction = Transaction::recover(raw.clone(), FIXTURE.params.chain_ids).unwrap();
    let on = |branch| {
        let mut fixture = Fixture::empty(FIXTURE.params.chains, |_| Vec::new());
        fixture.env.branch = branch;
        fixture.add_failed_entry(transaction.clone());
        let export = fixture.publish(&fixture.parts);
        [export.verify(), chain_by_chain(&export)].map(|result| result.err().map(|error| error.to_string()))
    };
    assert_eq!(on(1), [None, None]);
    let fault = Fault::NotOwed(context.hash).to_string();
    assert!(on(0).iter().all(|error| error.as_ref().is_some_and(|error| error.contains(&fault))));
}

#[test]
fn one_chain_needs_only_its_own_witness() {
    let mut export = TRUE.clone();
    export.witnesses.retain(|chain, _| *chain == POOL_CHAIN);
    export.verify_chain(POOL_CHAIN).unwrap();
    assert!(matches!(export.verify(), Err(ExportError::NoWitness(_))));
}

/// The record is sealed again after each change, so its hashes, witnesses and roots all fit the lie.
#[test]
fn every_lie_of_a_builder_is_rejected_both_ways() {
    for (name, mutate) in mutation::MUTATIONS {
        let mut tried = 0;
        for pick in (0..24).map(|n| n * 37) {
            let mut parts = FIXTURE.parts.clone();
            if mutate(&mut parts, pick) {
                tried += 1;
                let export = FIXTURE.publish(&parts);
                for verdict in [export.verify(), chain_by_chain(&export)] {
                    assert!(matches!(verdict, Err(ExportError::Invalid(_))), "{name} at {pick}: {verdict:?}");
                }
            }
        }
        assert!(tried > 0, "the fixture has no place for {name}");
    }
}

fn witnessed(export: &Export, block: Block) -> Witnessed {
    let witnesses = &export.witnesses[&block.chain];
    let open = |(shard, witness): (_, &bytes::Bytes)| {
        flotilla_trie::verify(shard, witness, &block.accesses).unwrap()
    };
    let shards = Shard::all(block.chain, witnesses.len().ilog2() as u8).zip(witnesses).map(open).collect();
    Witnessed::new(block, shards)
}

/// A segment is another machine's word, so it must say yes to no more than the block's owner would.
#[test]
fn segments_all_replay_just_when_their_block_does() {
    let mut outcomes = [0; 2];
    let mut compare = |export: &Export, chain| {
        let Ok(block) = Block::decode(&export.record, chain) else { return };
        let witnessed = witnessed(export, block);
        let whole =
            replay_chain(&FIXTURE.params, &export.record.header, &witnessed, Recovery::Reference).is_ok();
        for work in [Duration::ZERO, Duration::from_millis(1)] {
            let runs = segments(&witnessed.block, work);
            assert!(runs.iter().cloned().flatten().eq(0..witnessed.block.parts.len()));
            let replays = |places| {
                Segment::cut(&export.record.header, &witnessed, places).unwrap().replays(&FIXTURE.params)
            };
            let lent = runs.into_iter().all(replays);
            // A key that only another frame lists is missing from a segment. Its owner then decides.
            assert!(lent == whole || (whole && export.record != TRUE.record), "chain {chain}");
            outcomes[usize::from(lent)] += 1;
        }
    };
    FIXTURE.params.all_chains().iter().for_each(|chain| compare(&TRUE, chain));
    for ((_, mutate), pick) in mutation::MUTATIONS.iter().flat_map(|lie| [(lie, 0), (lie, 37), (lie, 74)]) {
        let mut parts = FIXTURE.parts.clone();
        if mutate(&mut parts, pick) {
            let export = FIXTURE.publish(&parts);
            FIXTURE.params.all_chains().iter().for_each(|chain| compare(&export, chain));
        }
    }
    assert!(outcomes.iter().all(|count| *count > 20), "{outcomes:?}");
}

#[test]
fn a_false_signer_or_hash_is_named_by_either_recovery() {
    let is_home = |entry: &&mut Entry| entry.context.home == POOL_CHAIN;
    for (recovery, lies_of_signer) in
        [Recovery::Lanes, Recovery::Reference].map(|it| [(it, true), (it, false)]).concat()
    {
        let replay = |export: &Export| {
            let witnessed = witnessed(export, Block::decode(&export.record, POOL_CHAIN).unwrap());
            replay_chain(&FIXTURE.params, &export.record.header, &witnessed, recovery)
        };
        replay(&TRUE).unwrap();
        let mut parts = FIXTURE.parts.clone();
        let entries =
            parts.iter_mut().filter(|part| part.chain == POOL_CHAIN).flat_map(|part| &mut part.entries);
        let context = &mut entries.filter(is_home).last().unwrap().context;
        let fault = if lies_of_signer {
            context.signer[0] ^= 1;
            Fault::Refused(context.hash, Refusal::InvalidSender)
        } else {
            context.hash[0] ^= 1;
            Fault::Diverged(context.hash, "its hash is misstated".into())
        };
        assert_eq!(replay(&FIXTURE.publish(&parts)).unwrap_err().fault, fault);
    }
}

/// Two verifiers' verdicts on one block must be equal, however each came by its own.
#[test]
fn a_block_has_the_same_links_however_it_is_verified() {
    let (params, header) = (&FIXTURE.params, &TRUE.record.header);
    let open = |chain| witnessed(&TRUE, Block::decode(&TRUE.record, chain).unwrap());
    let chains = Vec::from_iter(params.all_chains().iter().map(open));
    for (chain, links) in
        chains.iter().zip(flotilla_verifier::replay_record(params, header, &chains).unwrap())
    {
        assert!(!links.0.is_empty());
        assert_eq!(
            [chain.block.links(), replay_chain(params, header, chain, Recovery::Lanes)],
            [Ok(links.clone()), Ok(links)]
        );
    }
}

/// The log may hold their verdicts on the slot's other chains. The protocol's tests pin what `Links::of` gives.
#[test]
fn a_block_under_older_rules_has_the_links_that_earlier_releases_gave_it() {
    let mut record = TRUE.record.clone();
    Arc::make_mut(&mut record.header).env.rules = flotilla_protocol::Rules::V3;
    let theirs = flotilla_protocol::Links::of(FIXTURE.parts.iter().filter(|part| part.chain == POOL_CHAIN));
    assert_eq!(Block::decode(&record, POOL_CHAIN).unwrap().links().as_ref(), Ok(&theirs));
    assert_ne!(Block::decode(&TRUE.record, POOL_CHAIN).unwrap().links(), Ok(theirs));
}

#[test]
fn changed_roots_are_rejected() {
    let before = rejection(|export| export.trusted.roots.get_mut(&POOL_CHAIN).unwrap().before[31] ^= 1);
    assert!(matches!(before, ExportError::RootBefore(POOL_CHAIN)));
    let after = rejection(|export| export.trusted.roots.get_mut(&POOL_CHAIN).unwrap().after[31] ^= 1);
    assert!(matches!(after, ExportError::RootAfter(POOL_CHAIN)));
    assert!(matches!(rejection(|export| _ = export.trusted.roots.pop_last()), ExportError::Chains));
}

#[test]
fn a_missing_block_or_part_is_rejected() {
    let block = rejection(|export| _ = export.record.blocks.remove(&POOL_CHAIN));
    assert!(matches!(block, ExportError::Invalid(Invalid { fault: Fault::MissingBlock, .. })));
    let part = rejection(|export| _ = export.record.blocks.get_mut(&POOL_CHAIN).unwrap().pop());
    assert!(matches!(part, ExportError::Invalid(Invalid { fault: Fault::Uncommitted, .. })));
}

#[test]
fn a_changed_header_is_rejected() {
    let error = rejection(|export| Arc::make_mut(&mut export.record.header).env.timestamp += 1);
    assert!(matches!(error, ExportError::OtherRecord));
}

#[test]
fn a_record_of_a_later_release_is_neither_valid_nor_invalid() {
    let error = rejection(|export| {
        Arc::make_mut(&mut export.record.header).env.rules = flotilla_protocol::Rules::NEWEST.next();
        export.trusted.record_hash = export.record.header.hash();
    });
    assert!(matches!(error, ExportError::Rules(_)), "{error}");
}

proptest! {
    #[test]
    fn a_flipped_bit_in_the_record_is_rejected(at: Index, bit in 0..8u8) {
        if let Ok(record) = codec::decode::<Record>(&flip(&codec::encode(&TRUE.record), at, bit)) {
            rejection(|export| export.record = record);
        }
    }

    #[test]
    fn a_flipped_bit_in_a_witness_is_rejected(shard: Index, at: Index, bit in 0..8u8) {
        rejection(|export| {
            let witness = shard.get_mut(export.witnesses.get_mut(&POOL_CHAIN).unwrap());
            *witness = flip(witness, at, bit).into();
        });
    }

    /// Whatever a part decodes to, verdicts that all accept it and join up mean that it replays whole.
    #[test]
    fn chain_verdicts_never_accept_what_a_whole_replay_rejects(part: Index, at: Index, bit in 0..8u8) {
        let mut parts = FIXTURE.parts.clone();
        let part = part.get_mut(&mut parts);
        if let Ok(changed) = codec::decode(&flip(&codec::encode(part), at, bit)) {
            *part = changed;
            let export = FIXTURE.publish(&parts);
            prop_assert_eq!(chain_by_chain(&export).is_ok(), export.verify().is_ok());
        }
    }
}

#[test]
fn segments_replay_though_a_builder_lists_each_read_once_a_slot() {
    let (mut parts, mut listed) = (FIXTURE.parts.clone(), std::collections::HashSet::new());
    for Part { chain, changes, .. } in &mut parts {
        changes.reads.retain(|key| listed.insert((*chain, *key)));
    }
    let export = FIXTURE.publish(&parts);
    export.verify().unwrap();
    for chain in FIXTURE.params.all_chains().iter() {
        let witnessed = witnessed(&export, Block::decode(&export.record, chain).unwrap());
        for places in segments(&witnessed.block, Duration::ZERO) {
            let segment = Segment::cut(&export.record.header, &witnessed, places).unwrap();
            assert!(segment.replays(&FIXTURE.params), "a true segment is refused");
        }
    }
}
