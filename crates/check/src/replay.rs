//! The replay, as a pipeline of slots: fetch, unpack, execute, compare. Only execution is serial.

use crate::{
    Error, Evidence, FinalSlot, compare,
    evm::{self, Network, Outcome},
    findings::{Tally, report},
    ledger::Ledger,
    record::{self, PublishedFrame},
    state::{Change, Origin, RootTracker, Table},
};
use alloy_primitives::B256;
use flotilla_protocol::{Chain, Params, RecordHeader, Slot};
use rayon::prelude::*;
use std::{
    collections::BTreeMap,
    sync::{Arc, mpsc::sync_channel},
    thread,
};

/// A final slot on its way through the pipeline.
pub struct Staged<Frame> {
    pub header: Arc<RecordHeader>,
    pub roots: Vec<Option<(B256, B256)>>,
    pub frames: Vec<Frame>,
}

pub struct ReplayedFrame {
    pub published: PublishedFrame,
    /// For each published transaction, what it did, or why it could not run.
    pub outcomes: Vec<Result<Outcome, String>>,
    /// Every key that the replay or the record writes.
    pub changes: BTreeMap<Chain, Vec<Change>>,
}

pub fn replay(
    evidence: &Evidence<'_>,
    last: Slot,
    ledger: &mut Ledger<'_>,
    tally: &Tally,
    progress: &mut dyn FnMut(Slot, Slot),
) -> Result<(), Error> {
    let Evidence { params, genesis, source, .. } = *evidence;
    let chains: Vec<Chain> = params.all_chains().iter().collect();
    let origin =
        |&chain| Origin { chain, table: Table::build(genesis, chain).into(), cold: evidence.cold.clone() };
    let origins: &[Origin] = &chains.par_iter().map(origin).collect::<Vec<_>>();
    ledger.start(origins);

    // When a stage stops, its channels close and the others stop too.
    let (fetched, to_unpack) = sync_channel(1);
    let (unpacked, to_execute) = sync_channel(1);
    let (executed, to_compare) = sync_channel(1);
    thread::scope(|scope| {
        let fetcher = scope.spawn(move || {
            for slot in 1..=last {
                if fetched.send(source.fetch(slot)?).is_err() {
                    break;
                }
            }
            Ok(())
        });
        scope.spawn(move || {
            let mut parent = Arc::new(RecordHeader::genesis(params));
            to_unpack.into_iter().try_for_each(|FinalSlot { record, roots }| {
                record::check_link(&parent, &record.header, params, tally);
                parent = record.header.clone();
                let frames = record::unpack(&record, params, tally);
                unpacked.send(Staged { header: record.header, roots, frames }).ok()
            })
        });
        let executor = thread::Builder::new().name("replay".into()).stack_size(evm::STACK_BYTES);
        let execute_all = move || {
            let mut network = Network::new(params, origins);
            to_execute.into_iter().try_for_each(|slot| executed.send(execute(&mut network, slot)).ok())
        };
        executor.spawn_scoped(scope, execute_all).expect("a thread can be started");

        let mut trackers = evidence.cold.is_none().then(|| {
            origins.par_iter().map(|origin| RootTracker::new(origin.table.clone())).collect::<Vec<_>>()
        });
        if trackers.is_none() {
            tally.skip("state roots, because part of genesis is looked up by formula".into());
        }
        for (number, slot) in (1..).zip(to_compare) {
            rayon::join(
                || check_roots(params, trackers.as_deref_mut(), &slot, tally),
                || {
                    slot.frames.iter().for_each(|frame| compare::frame(params, number, frame, tally));
                    ledger.enter(&slot, tally);
                },
            );
            tally.compared("slots", 1);
            progress(number, last);
        }
        fetcher.join().expect("fetching does not panic")
    })
}

fn execute(network: &mut Network, slot: Staged<PublishedFrame>) -> Staged<ReplayedFrame> {
    network.open_slot(&slot.header.env);
    let replay_frame = |published: PublishedFrame| {
        let outcomes = published.transactions.iter().map(|each| network.execute(&each.transaction)).collect();
        let changes = network.states().map(|state| {
            let claimed = published.writes.get(&state.chain()).into_iter().flatten();
            (state.chain(), state.take_changes(claimed.map(|(key, _)| key)))
        });
        ReplayedFrame { outcomes, changes: changes.collect(), published }
    };
    Staged {
        header: slot.header,
        roots: slot.roots,
        frames: slot.frames.into_iter().map(replay_frame).collect(),
    }
}

fn check_roots(
    params: &Params,
    trackers: Option<&mut [RootTracker]>,
    slot: &Staged<ReplayedFrame>,
    tally: &Tally,
) {
    let (number, chains) = (slot.header.slot(), params.all_chains().iter());
    let published = |chain: Chain| slot.roots.get(chain.index()).copied().flatten();
    for chain in chains.clone().filter(|&chain| published(chain).is_none()) {
        report!(tally, Unverified, "slot {number}, chain {chain}");
    }
    let Some(trackers) = trackers else { return };
    let trackers: Vec<_> = chains.zip(trackers).collect();
    tally.compared("state roots", trackers.len());
    trackers.into_par_iter().for_each(|(chain, tracker)| {
        let before = tracker.root();
        let changes = slot.frames.iter().flat_map(|frame| &frame.changes[&chain]);
        tracker.apply(changes.map(|change| (&change.key, &change.after)));
        let replayed = (before, tracker.root());
        if let Some(published) = published(chain).filter(|roots| *roots != replayed) {
            report!(tally, WrongRoot, "slot {number}, chain {chain}: {published:?}, replay has {replayed:?}");
        }
    });
}
