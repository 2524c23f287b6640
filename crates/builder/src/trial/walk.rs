//! A run that waits at each key that the child lacks, so that a chain of dependent reads costs one run in all.
//!
//! It only finds keys. The suspect still has its trial on the engine.

use alloy_primitives::TxHash;
use flotilla_machine::{Env, Machine};
use flotilla_protocol::{Chain, Key, StateReader, Transaction, Value};
use flotilla_view::ChainKey;
use parking_lot::Mutex;
use std::{
    sync::mpsc::{self, Receiver, Sender},
    thread,
};

/// If it is dropped, the run goes on with guesses until its gas is spent.
pub struct Walk {
    pub of: TxHash,
    /// The lock only lets the engine's threads share the state that holds this.
    keys: Mutex<Receiver<ChainKey>>,
    values: Sender<Value>,
    awaited: Option<ChainKey>,
}

impl Walk {
    pub fn start(env: Env, transaction: Transaction) -> Self {
        let ((questions, keys), (values, answers), of) = (mpsc::channel(), mpsc::channel(), transaction.hash);
        let run = move || _ = Machine::new().execute(&env, &Remote { questions, answers }, &transaction);
        // With no thread it finds no keys, which is no reason to convict anyone.
        _ = thread::Builder::new().spawn(run);
        Self { of, keys: keys.into(), values, awaited: None }
    }

    /// Runs on to the next key that `state` lacks. `None` if it has ended, or still lacks the last one.
    pub fn next_key(&mut self, state: &impl StateReader) -> Option<ChainKey> {
        if let Some((chain, key)) = self.awaited {
            self.values.send(state.get(chain, &key)?).ok()?;
        }
        let is_lacking =
            |(chain, key): &ChainKey| state.get(*chain, key).map(|value| self.values.send(value)).is_none();
        self.awaited = self.keys.get_mut().iter().find(is_lacking);
        self.awaited
    }
}

struct Remote {
    questions: Sender<ChainKey>,
    answers: Receiver<Value>,
}

impl StateReader for Remote {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.questions.send((chain, *key)).ok()?;
        self.answers.recv().ok()
    }
}
