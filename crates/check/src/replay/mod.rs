//! The replay, as a pipeline of slots: fetch, unpack, execute, record. Each stage has a thread, which hands
//! its work to a pool that they all share.

mod compare;
mod fetch;
mod slot;

use crate::{
    Error, Evidence, FinalSlot, Method, Scope,
    findings::{Tally, report},
    ledger::Ledger,
    record::{self, PublishedFrame},
    signers::Signer,
    state::{Origin, RootTracker, Settled, SlotWrites},
};
use alloy_primitives::B256;
use flotilla_protocol::{Chain, Record, RecordHeader, Slot};
use rayon::{ThreadPool, prelude::*};
use std::{
    sync::{Arc, mpsc::sync_channel},
    thread,
};

/// How many records are on their way, besides the one that is needed next and the one being asked for.
const FETCH_AHEAD: usize = 2;

pub struct Replay<'a> {
    pub evidence: &'a Evidence<'a>,
    pub method: &'a Method<'a>,
    pub pool: &'a ThreadPool,
    pub tally: &'a Tally,
    pub signer: Signer,
}

/// A final slot on its way through the pipeline.
pub struct Staged {
    pub header: Arc<RecordHeader>,
    pub roots: Vec<Option<(B256, B256)>>,
    pub frames: Vec<PublishedFrame>,
    newest_final: Slot,
    /// The slot's place in the order, whatever its header says.
    number: Slot,
}

impl Replay<'_> {
    pub fn run(
        &self,
        origins: &[Origin],
        mut ledger: Option<&mut Ledger>,
        progress: &mut dyn FnMut(Slot, Slot),
    ) -> Result<Scope, Error> {
        let (pool, share) = (self.pool, self.method.share);
        let genesis = Arc::new(RecordHeader::genesis(self.evidence.params));
        // When a stage stops, its channels close and the others stop too.
        thread::scope(|scope| {
            let (fetching, to_unpack) = sync_channel(FETCH_AHEAD);
            let (unpacked, to_execute) = sync_channel(0);
            let (executed, to_record) = sync_channel(0);
            let fetcher = scope.spawn(move || self.fetch_all(scope, fetching));
            let mut parent = genesis.clone();
            let unpacker = scope.spawn(move || {
                for (number, (fetch, newest_final)) in (1..).zip(to_unpack) {
                    let FinalSlot { record, roots } = fetch.join().expect("fetching does not panic")?;
                    record.header.env.rules.check()?;
                    let frames = pool.install(|| self.unpack(number, &parent, &record));
                    parent = record.header;
                    if unpacked
                        .send(Staged { header: parent.clone(), roots, frames, newest_final, number })
                        .is_err()
                    {
                        break;
                    }
                }
                Ok::<_, Error>(())
            });
            scope.spawn(move || {
                let mut settled: Vec<_> =
                    origins.iter().map(|origin| Arc::new(Settled::new(origin.clone()))).collect();
                to_execute.into_iter().try_for_each(|mut slot| {
                    let writes = pool.install(|| self.execute(&mut slot, &mut settled));
                    executed.send((slot, writes)).ok()
                })
            });

            let mut trackers = pool.install(|| self.root_trackers(origins));
            let mut last = Scope { share, last_slot: 0, last_record: genesis.hash() };
            for (slot, writes) in to_record {
                let enter = || ledger.as_deref_mut().map(|ledger| ledger.enter(&slot));
                let (entered, ()) = pool.join(enter, || self.check_roots(&mut trackers, &slot, &writes));
                entered.transpose()?;
                (last.last_slot, last.last_record) = (slot.number, slot.header.hash());
                progress(slot.number, slot.newest_final);
                pool.install(|| slot.frames.into_par_iter().for_each(drop));
            }
            for stage in [unpacker, fetcher] {
                stage.join().expect("no stage panics")?;
            }
            Ok(last)
        })
    }

    fn unpack(&self, number: Slot, parent: &RecordHeader, record: &Record) -> Vec<PublishedFrame> {
        let params = self.evidence.params;
        if self.method.share.has_slot(number) {
            record::check_link(parent, &record.header, params, self.tally);
            record::unpack(record, params, self.tally)
        } else if self.evidence.history.is_some() {
            // The share that replays it reports what is wrong with it.
            record::unpack(record, params, &Tally::default())
        } else {
            vec![record::unpack_writes(record)]
        }
    }

    fn execute(&self, slot: &mut Staged, settled: &mut [Arc<Settled>]) -> Vec<Arc<SlotWrites>> {
        let writes = if self.method.share.has_slot(slot.number) {
            self.tally.compared("slots", 1);
            self.replay_slot(&slot.header.env, &mut slot.frames, settled)
        } else if slot.frames.iter().flat_map(|frame| &frame.transactions).any(|it| it.at_home().3 > 0) {
            // A redo is judged by what its transactions read and cost. The slot's own share reports on the replay.
            Replay { tally: &Tally::default(), ..*self }.replay_slot(
                &slot.header.env,
                &mut slot.frames,
                settled,
            )
        } else {
            self.writes_of(&[&slot.frames])
        };
        settled.par_iter_mut().zip(&writes).with_max_len(1).for_each(|(settled, writes)| {
            Arc::get_mut(settled).expect("every piece has ended").apply(writes);
        });
        writes
    }

    fn root_trackers(&self, origins: &[Origin]) -> Vec<(Chain, RootTracker)> {
        if self.evidence.cold.is_some() {
            self.tally.skip("state roots, because part of genesis is looked up by formula".into());
            return Vec::new();
        }
        let own = origins.par_iter().filter(|origin| self.method.share.has_chain(origin.chain));
        own.map(|origin| (origin.chain, RootTracker::new(origin.table.clone()))).collect()
    }

    fn check_roots(&self, trackers: &mut [(Chain, RootTracker)], slot: &Staged, writes: &[Arc<SlotWrites>]) {
        let (number, tally) = (slot.number, self.tally);
        let published = |chain: Chain| slot.roots.get(chain.index()).copied().flatten();
        let own =
            self.evidence.params.all_chains().iter().filter(|&chain| self.method.share.has_chain(chain));
        for chain in own.filter(|&chain| published(chain).is_none()) {
            report!(tally, Unverified, "slot {number}, chain {chain}");
        }
        trackers.par_iter_mut().with_max_len(1).for_each(|(chain, tracker)| {
            let before = tracker.root();
            tracker.apply(writes[chain.index()].net());
            let replayed = (before, tracker.root());
            if let Some(published) = published(*chain).filter(|roots| *roots != replayed) {
                report!(
                    tally,
                    WrongRoot,
                    "slot {number}, chain {chain}: {published:?}, replay has {replayed:?}"
                );
            }
            tally.compared("state roots", 1);
        });
    }
}
