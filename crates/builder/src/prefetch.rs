//! Brings transactions' keys into the view before the sequencer sees the transactions, so that each is executed once.
//!
//! Every few milliseconds one thread takes what has arrived, predicts its keys, and asks the shards for those that the
//! view lacks. That round goes on to the sequencer, in order, once they have come or have taken too long. Nothing
//! depends on a prediction: the engine still reports what is missing.

use crate::{fetch::Fetcher, sequencer::Input, stage::Stage};
use flotilla_engine::Scout;
use flotilla_protocol::Slot;
use flotilla_view::{Census, ChainKey};
use futures::future::OptionFuture;
use std::{
    io,
    ops::RangeInclusive,
    time::{Duration, Instant},
};
use tokio::sync::{mpsc, oneshot, watch};

/// A request costs far more than a key, so rounds start at least this far apart unless they are full.
const ROUND_GAP: Duration = Duration::from_millis(4);
/// A round is full with transactions that take this much memory, which is about 3,000 usual ones.
const ROUND_BYTES: usize = 4 << 20;
/// How many rounds may wait for their keys, and how many more for the sequencer.
pub const ROUNDS: usize = 16;
/// How long a slow shard may hold up transactions that don't need it.
const LONGEST_HOLD: Duration = Duration::from_millis(15);
/// How many of one transaction's keys are fetched before it has shown that it can pay.
const MAX_HINTS: usize = 256;

pub struct Prefetcher {
    pub scout: Scout,
    pub census: Census,
    pub fetcher: Fetcher,
    /// The final slots at which shards may read.
    pub window: watch::Receiver<RangeInclusive<Slot>>,
}

struct Round {
    inputs: Vec<Input>,
    started: Instant,
    /// Closes when the round need wait no longer.
    keys: Option<oneshot::Receiver<()>>,
}

impl Prefetcher {
    /// Passes `arrivals` on to `sequencer` until either closes.
    pub fn start(self, arrivals: mpsc::Receiver<Input>, sequencer: mpsc::Sender<Input>) -> io::Result<()> {
        let (rounds, held) = mpsc::channel(ROUNDS);
        tokio::spawn(release(held, sequencer));
        std::thread::Builder::new().name("prefetcher".into()).spawn(|| self.run(arrivals, rounds))?;
        Ok(())
    }

    fn run(mut self, mut arrivals: mpsc::Receiver<Input>, rounds: mpsc::Sender<Round>) -> Option<()> {
        let mut predicted = Vec::new();
        loop {
            let first = arrivals.blocking_recv()?;
            let started = Instant::now();
            let (inputs, is_full) = gather(first, &mut arrivals);
            self.predict(&inputs, &mut predicted);
            let missing = self.census.missing(&predicted);
            let window = self.window.borrow().clone();
            let keys = (!missing.is_empty()).then(|| self.fetcher.prefetch(window, missing, LONGEST_HOLD));
            rounds.blocking_send(Round { inputs, started, keys: keys.flatten() }).ok()?;
            if !is_full {
                std::thread::sleep(ROUND_GAP.saturating_sub(started.elapsed()));
            }
        }
    }

    fn predict(&mut self, inputs: &[Input], keys: &mut Vec<ChainKey>) {
        keys.clear();
        for input in inputs {
            let Input::Submitted { transactions, .. } = input else { continue };
            for pending in transactions {
                let most = keys.len() + MAX_HINTS;
                self.scout.keys(&pending.transaction, keys);
                keys.truncate(most);
            }
        }
    }
}

/// Joins up what is waiting, and says whether it had to leave some.
fn gather(first: Input, arrivals: &mut mpsc::Receiver<Input>) -> (Vec<Input>, bool) {
    let (mut inputs, mut bytes) = (Vec::new(), 0);
    for mut input in [first].into_iter().chain(std::iter::from_fn(|| arrivals.try_recv().ok())) {
        if let Input::Submitted { transactions, .. } = &input {
            bytes += transactions.iter().map(|pending| pending.bytes()).sum::<usize>();
        }
        match (inputs.last_mut(), &mut input) {
            (
                Some(Input::Submitted { epoch: same, transactions: earlier }),
                Input::Submitted { epoch, transactions },
            ) if same == epoch => earlier.append(transactions),
            _ => inputs.push(input),
        }
        if bytes >= ROUND_BYTES {
            return (inputs, true);
        }
    }
    (inputs, false)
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
