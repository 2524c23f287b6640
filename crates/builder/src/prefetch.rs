//! Brings transactions' keys into the view before the sequencer sees the transactions, so that each is executed once.
//!
//! Every few milliseconds one thread takes what has arrived, predicts its keys, and asks the shards for those that the
//! view lacks. That round goes on to the sequencer, in order, once they have come or have taken too long, and
//! starts a frame there. Nothing depends on a prediction: the engine still reports what is missing.

use crate::{fetch::Fetcher, pending::Pending, sequencer::Input, stage::Stage};
use flotilla_engine::Scout;
use flotilla_protocol::Slot;
use flotilla_view::{Census, ChainKey};
use futures::future::OptionFuture;
use std::{
    io,
    ops::RangeInclusive,
    panic::{AssertUnwindSafe, catch_unwind},
    time::{Duration, Instant},
};
use tokio::sync::{mpsc, oneshot, watch};

/// Each round costs a frame and a request to each chain node, so they are this far apart unless they are full.
const ROUND_GAP: Duration = Duration::from_millis(6);
/// Keys are predicted this often while a round gathers, so that little is left to do when it ends.
const PREDICTION_GAP: Duration = Duration::from_millis(2);
/// A round is full with transactions that take this much memory. That is about 700 usual ones, whose frame crosses a
/// slow link in 10 ms.
const ROUND_BYTES: usize = 1_150 << 10;
/// How many rounds may wait for their keys, and how many more for the sequencer.
pub const ROUNDS: usize = 16;
/// How long a slow shard may hold up transactions that don't need it.
const LONGEST_HOLD: Duration = Duration::from_millis(15);
/// Past this, the rest of a round goes without predictions. So costly ones cannot hold everybody up.
const PREDICTION_TIME: Duration = Duration::from_millis(15);
/// How many of one transaction's keys are fetched before it has shown that it can pay.
const MAX_HINTS: usize = 256;

pub struct Prefetcher {
    pub scout: Scout,
    pub census: Census,
    pub fetcher: Fetcher,
    /// The final slots at which shards may read.
    pub window: watch::Receiver<RangeInclusive<Slot>>,
}

#[derive(Default)]
struct Gathered {
    /// Batches of one epoch are joined up.
    inputs: Vec<Input>,
    keys: Vec<ChainKey>,
    bytes: usize,
    predicting: Duration,
}

struct Round {
    inputs: Vec<Input>,
    started: Instant,
    /// Closes when the round need wait no longer.
    keys: Option<oneshot::Receiver<()>>,
}

impl Prefetcher {
    /// The future passes `arrivals` on to `sequencer`. It ends if either closes, or if the thread panics.
    pub fn start(
        self,
        arrivals: mpsc::Receiver<Input>,
        sequencer: mpsc::Sender<Input>,
    ) -> io::Result<impl Future<Output = Option<()>>> {
        let (rounds, held) = mpsc::channel(ROUNDS);
        std::thread::Builder::new().name("prefetcher".into()).spawn(|| self.run(arrivals, rounds))?;
        Ok(release(held, sequencer))
    }

    fn run(mut self, mut arrivals: mpsc::Receiver<Input>, rounds: mpsc::Sender<Round>) -> Option<()> {
        let (mut gathered, mut ends) = (Gathered::default(), Instant::now());
        loop {
            let mut next = Some(arrivals.blocking_recv()?);
            loop {
                let is_due = Instant::now() >= ends;
                // Only what is there already, or a steady stream would keep the round open.
                let waiting = (0..arrivals.len()).map_while(|_| arrivals.try_recv().ok());
                let mut waiting = next.take().into_iter().chain(waiting);
                if waiting.any(|input| gathered.add(input, &mut self.scout) >= ROUND_BYTES) || is_due {
                    break;
                }
                std::thread::sleep(PREDICTION_GAP.min(ends.saturating_duration_since(Instant::now())));
            }
            let started = Instant::now();
            ends = started + ROUND_GAP;
            let (missing, window) = (self.census.missing(&gathered.keys), self.window.borrow().clone());
            let keys = (!missing.is_empty()).then(|| self.fetcher.prefetch(window, missing, LONGEST_HOLD));
            rounds.blocking_send(Round { inputs: gathered.take(), started, keys: keys.flatten() }).ok()?;
        }
    }
}

impl Gathered {
    /// Returns how much memory the round's transactions now take.
    fn add(&mut self, mut input: Input, scout: &mut Scout) -> usize {
        if let Input::Submitted { epoch, transactions } = &mut input {
            self.predict(transactions, scout);
            self.bytes += transactions.iter().map(Pending::bytes).sum::<usize>();
            if let Some(Input::Submitted { epoch: same, transactions: earlier }) = self.inputs.last_mut()
                && same == epoch
            {
                earlier.append(transactions);
                return self.bytes;
            }
        }
        self.inputs.push(input);
        self.bytes
    }

    fn predict(&mut self, transactions: &[Pending], scout: &mut Scout) {
        let started = Instant::now();
        for pending in
            transactions.iter().take_while(|_| self.predicting + started.elapsed() < PREDICTION_TIME)
        {
            let most = self.keys.len() + MAX_HINTS;
            // A scout starts each transaction afresh, so a panic costs only this prediction.
            _ = catch_unwind(AssertUnwindSafe(|| scout.keys(&pending.transaction, &mut self.keys)));
            self.keys.truncate(most);
        }
        self.predicting += started.elapsed();
    }

    fn take(&mut self) -> Vec<Input> {
        self.keys.clear();
        (self.bytes, self.predicting) = (0, Duration::ZERO);
        std::mem::take(&mut self.inputs)
    }
}

async fn release(mut held: mpsc::Receiver<Round>, sequencer: mpsc::Sender<Input>) -> Option<()> {
    loop {
        let Round { inputs, started, keys } = held.recv().await?;
        OptionFuture::from(keys).await;
        Stage::Prefetch.record(started.elapsed());
        for input in inputs {
            sequencer.send(input).await.ok()?;
        }
    }
}
