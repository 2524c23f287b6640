//! Brings transactions' keys into the view before the sequencer sees the transactions, so that each is executed once.
//!
//! The thread that decodes a batch predicts its keys, while it has the transactions in its cache. Every few milliseconds
//! the batches that have arrived form a round, whose missing keys are asked of the shards. The round goes on to the
//! sequencer, in order, once they have come or have taken too long, and starts a frame there. Nothing depends on a
//! prediction: the engine still reports what is missing.

use crate::{fetch::Fetcher, pending::Pending, sequencer::Input, stage::Stage};
use flotilla_engine::Scout;
use flotilla_protocol::{Epoch, Slot};
use flotilla_view::{Census, ChainKey};
use foldhash::HashSet;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use std::{
    ops::RangeInclusive,
    panic::{AssertUnwindSafe, catch_unwind},
    time::Duration,
};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, timeout_at},
};

/// Each round costs a frame and a request to each chain node, so they are this far apart unless they are full.
const ROUND_GAP: Duration = Duration::from_millis(5);
/// A round is full with transactions that take this much memory. That is about 700 usual ones, whose frame crosses a
/// slow link in 10 ms.
const ROUND_BYTES: usize = 1_150 << 10;
/// How many rounds may wait for their keys, and how many more for the sequencer.
pub const ROUNDS: usize = 16;
/// How long a slow shard may hold up transactions that don't need it.
const LONGEST_HOLD: Duration = Duration::from_millis(15);
/// Past this, the rest of a batch goes without predictions. So costly ones cannot hold everybody up.
const PREDICTION_TIME: Duration = Duration::from_millis(10);
/// The clock is read once for so many predictions.
const PREDICTIONS_AT_ONCE: usize = 16;
/// How many of one transaction's keys are fetched before it has shown that it can pay.
const MAX_HINTS: usize = 256;

/// One gateway's batch.
pub struct Arrival {
    pub epoch: Epoch,
    pub transactions: Vec<Pending>,
    /// The keys that they will probably need, and that the view lacks.
    pub missing: Vec<ChainKey>,
}

pub struct Predictor {
    /// Those that no thread is using. The first is only copied.
    scouts: Mutex<Vec<Scout>>,
    census: Census,
}

pub struct Prefetcher {
    pub fetcher: Fetcher,
    /// The final slots at which shards may read.
    pub window: watch::Receiver<RangeInclusive<Slot>>,
}

struct Round {
    /// Batches of one epoch are joined up.
    batches: Vec<(Epoch, Vec<Pending>)>,
    started: Instant,
    /// Closes when the round need wait no longer.
    keys: Option<oneshot::Receiver<()>>,
}

impl Predictor {
    pub fn new(scout: Scout, census: Census) -> Self {
        Self { scouts: vec![scout].into(), census }
    }

    pub fn missing(&self, transactions: &[Pending]) -> Vec<ChainKey> {
        let mut scout = match &mut *self.scouts.lock() {
            scouts if scouts.len() == 1 => scouts[0].clone(),
            scouts => scouts.pop().expect("one is always left"),
        };
        let (started, mut keys) = (Instant::now(), Vec::with_capacity(8 * transactions.len()));
        let in_time =
            transactions.chunks(PREDICTIONS_AT_ONCE).take_while(|_| started.elapsed() < PREDICTION_TIME);
        for group in in_time {
            let transactions = group.iter().map(|pending| &*pending.transaction);
            // A scout starts each group afresh, so a panic costs only these predictions.
            _ = catch_unwind(AssertUnwindSafe(|| scout.keys(transactions, MAX_HINTS, &mut keys)));
        }
        self.scouts.lock().push(scout);
        self.census.missing(&keys)
    }
}

impl Prefetcher {
    /// Passes `arrivals` on to `sequencer`, until either closes.
    pub async fn run(self, arrivals: mpsc::Receiver<Arrival>, sequencer: mpsc::Sender<Input>) {
        let (rounds, held) = mpsc::channel(ROUNDS);
        tokio::select! {
            _ = self.gather(arrivals, rounds) => {}
            _ = release(held, sequencer) => {}
        }
    }

    async fn gather(self, mut arrivals: mpsc::Receiver<Arrival>, rounds: mpsc::Sender<Round>) -> Option<()> {
        let (mut started, mut asked) = (Instant::now(), HashSet::default());
        loop {
            let (mut batches, mut keys, mut bytes) = (Vec::<(Epoch, Vec<_>)>::new(), Vec::new(), 0);
            let mut next = Some(arrivals.recv().await?);
            while let Some(Arrival { epoch, mut transactions, missing }) = next.take() {
                bytes += transactions.iter().map(Pending::bytes).sum::<usize>();
                keys.extend(missing.into_iter().filter(|key| asked.insert(*key)));
                match batches.last_mut() {
                    Some((same, earlier)) if *same == epoch => earlier.append(&mut transactions),
                    _ => batches.push((epoch, transactions)),
                }
                if bytes < ROUND_BYTES {
                    next = timeout_at(started + ROUND_GAP, arrivals.recv()).await.ok().flatten();
                }
            }
            started = Instant::now();
            asked.clear();
            let window = self.window.borrow().clone();
            let keys = (!keys.is_empty()).then(|| self.fetcher.prefetch(window, keys, LONGEST_HOLD));
            rounds.send(Round { batches, started, keys: keys.flatten() }).await.ok()?;
        }
    }
}

async fn release(mut held: mpsc::Receiver<Round>, sequencer: mpsc::Sender<Input>) -> Option<()> {
    loop {
        let Round { batches, started, keys } = held.recv().await?;
        OptionFuture::from(keys).await;
        Stage::Prefetch.record(started.elapsed());
        for (epoch, transactions) in batches {
            sequencer.send(Input::Submitted { epoch, transactions }).await.ok()?;
        }
    }
}
