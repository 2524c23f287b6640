//! Turns executed batches into frames, and frames into a record. No I/O.
//!
//! Only [`Lister`] and [`Linker`] must see frames in order, and they do little. The costly step between them,
//! [`Draft::encode`], runs for several frames at once.

use crate::{
    faults::Faults,
    pending::{Pending, Session},
    redo::Keepsake,
    stage::Stage,
};
use flotilla_engine::Engine;
use flotilla_probe::threshold;
use flotilla_protocol::{
    Batch, Chain, ChainSet, EncodedPart, Epoch, Frame, FrameHeader, Grouped, Key, Origins, Part, PartInfo,
    ReceiptDigest, Tip, Transaction,
};
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use smallvec::SmallVec;
use std::{
    cmp::Reverse,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

/// A helper is woken to encode for so many of a frame's transactions.
const WORTH_HELPER: usize = 80;
/// More would seldom help, since one thread encodes the busiest chain's part.
const MOST_HELPERS: usize = 3;
/// Keeping so many transactions takes as long as encoding an entry.
const KEPT_PER_ENTRY: usize = 6;

/// Numbers a slot's frames, and lists each key that is read only once in each [run](flotilla_protocol::Changes::ends_run).
pub struct Lister {
    frame: u32,
    /// Each chain's current run: the reads that it has listed, and how many writes.
    runs: HashMap<Chain, (HashSet<Key>, usize)>,
}

pub struct Draft {
    pub batch: Batch,
    frame: u32,
}

/// Parts, in any order.
pub type Body = Vec<(PartInfo, EncodedPart)>;

/// A frame's parts, with the digests of their receipts.
#[derive(Default)]
pub struct Encoded {
    pub body: Body,
    pub digests: Vec<ReceiptDigest>,
    /// `None` if the parts say something other than their batch.
    pub keepsake: Option<Box<Keepsake>>,
}

/// A frame that threads are encoding together.
struct Encoding<'a> {
    grouped: &'a Grouped,
    /// The longest first.
    jobs: Vec<Job>,
    next: AtomicUsize,
    done: Mutex<Encoded>,
}

enum Job {
    Part(Chain),
    Keepsake(ChainSet),
}

/// Chains frames and seals to the tip.
pub struct Linker {
    pub epoch: Epoch,
    pub tip: Tip,
}

/// The gateways that submitted each of a batch's transactions, in any order. A redo's batch has none.
pub struct Submitters {
    sessions: Vec<(usize, SmallVec<[Session; 2]>)>,
    ran: Vec<(usize, u64)>,
}

/// Tells transactions in memory apart without reading them, since they are in other cores' caches.
pub fn identity(transaction: &Arc<Transaction>) -> usize {
    Arc::as_ptr(transaction).addr()
}

impl Submitters {
    /// See [`Summary::ran`](crate::turns::Summary::ran).
    pub fn of(included: &[Pending], ran: Vec<(usize, u64)>) -> Self {
        Self { sessions: included.iter().map(|it| (identity(&it.transaction), it.sessions())).collect(), ran }
    }

    pub fn into_origins(self) -> Origins {
        let (sessions, mut origins) = (HashMap::from_iter(self.sessions), Origins::default());
        let named = self.ran.iter().map_while(|(identity, _)| sessions.get(identity)?.split_first());
        named.for_each(|(first, later)| origins.push(*first, later));
        origins
    }
}

impl Lister {
    pub fn new(tip: &Tip) -> Self {
        Self { frame: tip.position().index, runs: HashMap::default() }
    }

    pub fn draft(&mut self, mut batch: Batch) -> Draft {
        for (chain, changes) in &mut batch.changes {
            let (listed, writes) = self.runs.entry(*chain).or_default();
            changes.reads.retain(|key| listed.insert(*key));
            if changes.ends_run(writes) {
                listed.clear();
            }
        }
        self.frame += 1;
        Draft { batch, frame: self.frame - 1 }
    }

    pub fn next_slot(&mut self) {
        self.frame = 0;
        for (listed, writes) in self.runs.values_mut() {
            listed.clear();
            *writes = 0;
        }
    }
}

impl Draft {
    /// The engine's helpers take some of the parts, if it is given. It frees the batch only after `done`, so that the frame
    /// does not wait for that.
    pub fn encode<T>(self, faults: &Faults, engine: Option<&Engine>, done: impl FnOnce(Encoded) -> T) -> T {
        if faults.would_corrupt() {
            let mut parts = self.batch.into_parts(self.frame);
            faults.corrupt(&mut parts);
            return done(Encoded { body: parts.iter().map(Part::encode).collect(), ..Encoded::default() });
        }
        let (_grouped, encoded) = Stage::Encoding.time(|| {
            let helpers = (self.batch.transactions.len() / threshold(WORTH_HELPER).max(1)).min(MOST_HELPERS);
            let grouped = Grouped::new(self.batch, self.frame);
            let encoding = Encoding::new(&grouped);
            match engine {
                Some(engine) => engine.share_out(helpers, &|| encoding.work()),
                None => encoding.work(),
            }
            let encoded = encoding.done.into_inner();
            (grouped, encoded)
        });
        done(encoded)
    }
}

impl<'a> Encoding<'a> {
    fn new(grouped: &'a Grouped) -> Self {
        let chains = grouped.chains();
        let mut jobs = Vec::from_iter(chains.iter().map(Job::Part).chain([Job::Keepsake(chains)]));
        jobs.sort_by_cached_key(|job| match job {
            Job::Part(chain) => Reverse(grouped.entries(*chain)),
            Job::Keepsake(_) => Reverse(grouped.batch().transactions.len() / KEPT_PER_ENTRY),
        });
        Self { grouped, jobs, next: AtomicUsize::new(0), done: Mutex::default() }
    }

    /// Does jobs until none is left to begin.
    fn work(&self) {
        let Encoded { mut body, mut digests, mut keepsake } = Encoded::default();
        while let Some(job) = self.jobs.get(self.next.fetch_add(1, Relaxed)) {
            match *job {
                Job::Part(chain) => body.push(self.grouped.encode_with(chain, Some(&mut digests))),
                Job::Keepsake(chains) => {
                    keepsake = Some(Keepsake::of_batch(self.grouped.batch(), chains).into())
                }
            }
        }
        let done = &mut *self.done.lock();
        done.body.append(&mut body);
        done.digests.append(&mut digests);
        done.keepsake = done.keepsake.take().or(keepsake);
    }
}

impl Linker {
    pub fn frame(&mut self, mut body: Body, redo_cursor: u64) -> Frame {
        body.sort_unstable_by_key(|(info, _)| info.chain);
        let (parts, body) = body.into_iter().unzip();
        let header = FrameHeader { epoch: self.epoch, position: self.tip.position(), redo_cursor, parts };
        self.tip.extend(&header).expect("the frame was made for this tip");
        Frame { header, body }
    }
}

#[cfg(test)]
mod lister_tests {
    use super::*;
    use flotilla_protocol::{Changes, Value};

    #[test]
    fn each_run_lists_a_read_once() {
        let (mut lister, chain) = (Lister { frame: 0, runs: HashMap::default() }, Chain::new(1).unwrap());
        let key = Key::Code(Default::default());
        let changes =
            Changes { reads: vec![key], writes: vec![(key, Value::default()); Changes::RUN_WRITES / 2] };
        let draft =
            |()| lister.draft(Batch { changes: [(chain, changes.clone())].into(), ..Batch::default() });
        assert_eq!([(); 4].map(draft).map(|draft| draft.batch.changes[&chain].reads.len()), [1, 0, 1, 0]);
    }
}

#[cfg(test)]
mod encoding_tests {
    use super::*;
    use crate::testing::{address, home, sign};
    use alloy_primitives::U256;
    use flotilla_engine::{Limits, Options};
    use flotilla_machine::MemoryState;
    use flotilla_protocol::{Account, Changes, Params, RecordHeader, Value};

    #[test]
    fn a_frame_is_the_same_however_many_threads_encode_it() {
        let (params, mut state) = (Params::default(), MemoryState::default());
        let rich = Value::account(Account { balance: U256::from(u128::MAX), ..Account::default() });
        (0..40).for_each(|user| state.set(home(user), Key::Account(address(user)), rich.clone()));
        let offer = Vec::from_iter((0..400).map(|nth| sign((nth % 40) as u8, nth / 40, address(200), 1)));
        let env = RecordHeader::genesis(&params).child(0, 0);
        let mut engine = Engine::parallel(params.clone(), Options::new(4.try_into().unwrap())).unwrap();
        let mut batch = engine.execute(&state, &env, &offer, Limits::NONE).batch;
        for chain in params.all_chains().iter() {
            let reads = (0..200).map(|byte| Key::Code([byte; 32].into())).collect();
            batch.changes.entry(chain).or_insert(Changes { reads, writes: Vec::new() });
        }
        assert_eq!(batch.transactions.len(), offer.len());

        let encode = |engine| {
            let draft = Draft { batch: batch.clone(), frame: 0 };
            let Encoded { body, digests, keepsake } = draft.encode(&Faults::default(), engine, |it| it);
            assert!(keepsake.is_some() && digests.len() == offer.len());
            let mut origins = Origins::default();
            (0..offer.len()).for_each(|rank| origins.push(rank as u64 % 3, &[]));
            origins.add_digests(&digests);
            (Linker { epoch: 1, tip: Tip::open(env.clone(), params.chains) }.frame(body, 0), origins)
        };
        let alone = encode(None);
        assert_eq!(alone.0.body.len(), params.all_chains().len());
        (0..20).for_each(|_| assert!(encode(Some(&engine)) == alone));
    }
}
