//! Keeps reads from flooding this machine's network when there are hundreds of chain nodes.
//!
//! A machine runs out of packets long before it runs out of bytes. So only so many requests are in flight, and the
//! reads that wait for one group of nodes go out together. That makes requests larger under load, not more frequent.

use crate::{
    ChainKey,
    replicas::{NodeId, Replica},
    shards::FetchError,
};
use flotilla_protocol::{
    Slot,
    rpc::shard::{PIECE_BYTES, Read, ShardError, Values},
};
use futures::{FutureExt, TryFutureExt, future::pending};
use std::{collections::VecDeque, ops::RangeInclusive};
use tokio::sync::oneshot;

/// The most [weight](Read::weight) in one request.
const MAX_READ_WEIGHT: usize = PIECE_BYTES >> 10;
/// Enough to fill a round trip of a few milliseconds, and few enough not to delay the log's traffic by more.
pub(crate) const READS_IN_FLIGHT: usize = 64;
/// Likewise for questions about history, which clients can ask without limit and which must not hold up reads.
pub(crate) const LOOKUPS_IN_FLIGHT: usize = 32;

/// The batches of one group that have not gone yet, and can take more keys.
#[derive(Default)]
pub(crate) struct Queue {
    pub batches: VecDeque<Batch>,
}

pub(crate) struct Batch {
    window: RangeInclusive<Slot>,
    pub weight: usize,
    pub parts: Vec<Part>,
}

/// What a batch asks of one node.
pub(crate) struct Part {
    pub node: NodeId,
    pub request: Read,
    pub readers: Readers,
}

/// Those who wait for one part, in the order of their keys.
#[derive(Default)]
pub(crate) struct Readers {
    /// Each with the place of its first key.
    answers: Vec<(usize, oneshot::Sender<Result<Values, FetchError>>)>,
    overdue: Vec<oneshot::Sender<()>>,
}

/// One read's share of a part.
pub(crate) struct Seat {
    answer: oneshot::Receiver<Result<Values, FetchError>>,
    overdue: oneshot::Receiver<()>,
}

/// Cuts keys into lists that each fit in one request.
pub(crate) fn requests(keys: &[ChainKey]) -> impl Iterator<Item = &[ChainKey]> {
    let mut weight = keys.first().map_or(0, Read::weight);
    keys.chunk_by(move |_, next| {
        let fits = weight + Read::weight(next) <= MAX_READ_WEIGHT;
        weight = Read::weight(next) + if fits { weight } else { 0 };
        fits
    })
}

impl Queue {
    /// Adds one of the lists from [`requests`] to a batch that waits, or starts one.
    pub fn join(&mut self, node: NodeId, window: &RangeInclusive<Slot>, keys: &[ChainKey]) -> Seat {
        let weight: usize = keys.iter().map(Read::weight).sum();
        let fits = |batch: &Batch| batch.window == *window && batch.weight + weight <= MAX_READ_WEIGHT;
        let place = self.batches.iter().position(fits).unwrap_or_else(|| {
            self.batches.push_back(Batch { window: window.clone(), weight: 0, parts: Vec::new() });
            self.batches.len() - 1
        });
        let Batch { weight: total, parts, .. } = &mut self.batches[place];
        *total += weight;
        let place = parts.iter().position(|part| part.node == node).unwrap_or_else(|| {
            let request = Read { oldest: *window.start(), newest: *window.end(), keys: Vec::new() };
            parts.push(Part { node, request, readers: Readers::default() });
            parts.len() - 1
        });
        let Part { request, readers, .. } = &mut parts[place];
        let ((answerer, answer), (alarm, overdue)) = (oneshot::channel(), oneshot::channel());
        readers.answers.push((request.keys.len(), answerer));
        readers.overdue.push(alarm);
        request.keys.extend_from_slice(keys);
        Seat { answer, overdue }
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.batches.back().is_some_and(|batch| batch.parts.iter().any(|part| part.node == node))
    }
}

impl Part {
    /// Hands each reader its own values, if the answer fits the request.
    pub fn land(self, owner: &Replica, answer: Result<Values, FetchError>) {
        let Read { oldest, newest, keys } = self.request;
        let mut answer = answer.and_then(|all| {
            let fits = all.values.len() == keys.len() && (oldest..=newest).contains(&all.slot);
            let misfit = || owner.refused(ShardError::Failed("its answer does not fit the request".into()));
            fits.then_some(all).ok_or_else(misfit)
        });
        for (first, reader) in self.readers.answers.into_iter().rev() {
            let share = answer.as_mut().map_err(|error| error.clone()).map(|Values { slot, values }| {
                let values = if first == 0 { std::mem::take(values) } else { values.split_off(first) };
                Values { slot: *slot, values }
            });
            _ = reader.send(share);
        }
    }
}

impl Readers {
    /// Tells them to ask another copy too.
    pub fn overdue(&mut self) {
        self.overdue.drain(..).for_each(|reader| _ = reader.send(()));
    }

    pub fn have_left(&self) -> bool {
        self.answers.iter().all(|(_, reader)| reader.is_closed())
    }
}

impl Seat {
    /// The answer, and a future that ends only if the answer is overdue.
    pub fn split(self) -> (impl Future<Output = Result<Values, FetchError>>, impl Future<Output = ()>) {
        let overdue = self.overdue.or_else(|_| pending::<Result<(), ()>>()).map(drop);
        (self.answer.map(|answer| answer.unwrap_or(Err(FetchError::Stopped))), overdue)
    }
}
