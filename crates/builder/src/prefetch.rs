//! Brings transactions' keys into the view before the sequencer sees the transactions, so that each is executed once.
//!
//! The thread that decodes a batch predicts its keys, while it has the transactions in its cache. Those that the view
//! lacks are asked for at once, and the [`Gate`] holds only the transactions that need them. Nothing depends on a
//! prediction: the engine still reports what is missing.

use crate::{
    fetch::{ANSWERS_AT_ONCE, Fetcher},
    gate::{Gate, Keys},
    pending::Pending,
    sequencer::Input,
};
use flotilla_engine::Scout;
use flotilla_protocol::{Epoch, Slot, Transaction};
use flotilla_view::{Census, Fetched, Unfetched, Urgency};
use parking_lot::Mutex;
use std::{
    mem::take,
    ops::RangeInclusive,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    sync::{mpsc, watch},
    time::sleep_until,
};

/// Past this, the rest of a batch goes without predictions. So costly ones cannot hold everybody up.
const PREDICTION_TIME: Duration = Duration::from_millis(10);
/// The clock is read once for so many predictions.
const PREDICTIONS_AT_ONCE: usize = 16;
/// How many of one transaction's keys are fetched before it has shown that it can pay.
const MAX_HINTS: usize = 256;

/// How many arrivals that have queued go on together.
const ARRIVALS_AT_ONCE: usize = 16;

/// What one gateway has sent.
pub struct Arrival {
    pub epoch: Epoch,
    pub transactions: Vec<Pending>,
    pub missing: Keys,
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

impl Predictor {
    pub fn new(scout: Scout, census: Census) -> Self {
        Self { scouts: vec![scout].into(), census }
    }

    fn borrow(&self) -> Scout {
        match &mut *self.scouts.lock() {
            scouts if scouts.len() == 1 => scouts[0].clone(),
            scouts => scouts.pop().expect("one is always left"),
        }
    }

    /// A scout learns only what it has asked for. So a standby's predict published transactions, which it then rehearses.
    pub fn practise(&self, published: &[Arc<Transaction>]) {
        let mut scout = self.borrow();
        _ = catch_unwind(AssertUnwindSafe(|| {
            scout.keys(published.iter().map(|it| &**it), MAX_HINTS, &mut Vec::new())
        }));
        self.scouts.lock().push(scout);
    }

    pub fn missing(&self, transactions: &mut [Pending]) -> Keys {
        let mut scout = self.borrow();
        let (started, mut keys) = (Instant::now(), Vec::with_capacity(8 * transactions.len()));
        let mut ends = Vec::with_capacity(transactions.len());
        let in_time =
            transactions.chunks(PREDICTIONS_AT_ONCE).take_while(|_| started.elapsed() < PREDICTION_TIME);
        for group in in_time {
            let (transactions, predicted) =
                (group.iter().map(|it| &*it.transaction), ends.len() + group.len());
            // A scout starts each group afresh, so a panic costs only these predictions.
            _ = catch_unwind(AssertUnwindSafe(|| {
                scout.keys_of_each(transactions, MAX_HINTS, &mut keys, &mut ends)
            }));
            ends.resize(predicted, keys.len());
        }
        self.scouts.lock().push(scout);
        let lacking = self.census.lacking(&keys);
        let mut start = 0;
        for (pending, end) in transactions.iter_mut().zip(ends) {
            let own = lacking[start as usize..].iter().take_while(|at| **at < end).count() as u32;
            (pending.missing, start) = (start..start + own, start + own);
        }
        lacking.iter().map(|at| keys[*at]).collect()
    }
}

impl Prefetcher {
    /// Passes `arrivals` on to `sequencer`, until either closes.
    pub async fn run(
        self,
        mut arrivals: mpsc::Receiver<Arrival>,
        sequencer: mpsc::Sender<Input>,
    ) -> Option<()> {
        let (reader, mut answers) = mpsc::unbounded_channel();
        let (mut gate, mut epoch, mut arrived, mut answered) = (Gate::default(), 0, Vec::new(), Vec::new());
        loop {
            let due = gate.due();
            tokio::select! {
                count = arrivals.recv_many(&mut arrived, ARRIVALS_AT_ONCE) => if count == 0 { return None },
                _ = answers.recv_many(&mut answered, ANSWERS_AT_ONCE) => {}
                () = sleep_until(due.unwrap_or_else(Instant::now).into()), if due.is_some() => {}
            }
            let now = Instant::now();
            for arrival in arrived.drain(..) {
                if arrival.epoch != epoch {
                    gate.release_all(now);
                    self.pass_on(&mut gate, std::mem::replace(&mut epoch, arrival.epoch), &sequencer).await?;
                }
                arrival.transactions.into_iter().for_each(|it| gate.admit(it, &arrival.missing, now));
            }
            if !gate.to_read.is_empty() {
                let window = self.window.borrow().clone();
                self.fetcher.ask(window, take(&mut gate.to_read), Urgency::Paced, reader.clone());
            }
            self.take_answers(&mut gate, take(&mut answered), &sequencer).await?;
            gate.expire(now);
            self.pass_on(&mut gate, epoch, &sequencer).await?;
        }
    }

    async fn take_answers(
        &self,
        gate: &mut Gate,
        answers: Vec<Result<Fetched, Unfetched>>,
        sequencer: &mpsc::Sender<Input>,
    ) -> Option<()> {
        let (now, mut others) = (Instant::now(), Vec::new());
        for answer in answers {
            let keys = answer.as_ref().map_or_else(|failed| &failed.keys, |fetched| &fetched.keys);
            let late = keys.iter().filter(|key| gate.answered(key, now)).count();
            match answer {
                Ok(fetched) if late == 0 => sequencer.send(Input::Prefetched(fetched)).await.ok()?,
                answer => others.push(answer),
            }
        }
        self.fetcher.deliver(others).await;
        Some(())
    }

    async fn pass_on(&self, gate: &mut Gate, epoch: Epoch, sequencer: &mpsc::Sender<Input>) -> Option<()> {
        if !gate.late.is_empty() {
            self.fetcher.announce(take(&mut gate.late)).await;
        }
        if !gate.ready.is_empty() {
            sequencer.send(Input::Submitted { epoch, transactions: take(&mut gate.ready) }).await.ok()?;
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        executor::Executor,
        testing::{address, home, sign_call},
    };
    use alloy_primitives::{Address, U256, bytes, keccak256};
    use flotilla_machine::MemoryState;
    use flotilla_protocol::{Account, Key, Params, RecordHeader, Value};

    #[test]
    fn a_standby_that_has_practised_predicts_its_first_batch() {
        // It stores in the slot that its input names.
        let (contract, code, chain) = (Address::repeat_byte(0xc0), bytes!("60015f3555"), home(0));
        let (params, mut state) = (Params::default(), MemoryState::default());
        let rich = Account { balance: U256::from(u128::MAX), ..Account::default() };
        let with_code = Account { code_hash: Some(keccak256(&code)), ..Account::default() };
        state.set(chain, Key::Account(address(0)), Value::account(rich));
        state.set(chain, Key::Account(contract), Value::account(with_code));
        state.set(chain, Key::Code(keccak256(&code)), Value::Code(code));
        let call = |nonce: u64| sign_call(0, nonce, contract, U256::from(nonce + 1).to_be_bytes_vec().into());
        let (env, sample) = (RecordHeader::genesis(&params).child(0, 0), Vec::from_iter((0..32).map(call)));

        for practises in [false, true] {
            let mut executor = Executor::new(&params, 2, Arc::default()).unwrap();
            let predictor = Predictor::new(executor.scout(), flotilla_view::View::new(1).census());
            for _ in 0..20 {
                if practises {
                    predictor.practise(&sample);
                }
                executor.rehearse(&state, &env, &sample);
                executor.wait_for_background();
            }
            let predicted = predictor.missing(&mut [Pending::new(call(98), 0, Instant::now())]);
            assert_eq!(predicted.contains(&(chain, Key::Storage(contract, U256::from(99)))), practises);
        }
    }
}
