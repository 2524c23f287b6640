//! The sacrificial process, and the messages on its pipes: a little-endian `u32` length, then the encoding.

use crate::{executor::Executor, faults::Faults};
use alloy_primitives::{Address, Bytes};
use flotilla_engine::{LeftOut, Limits, Order};
use flotilla_protocol::{
    Account, Chain, Key, Params, Refusal, SlotEnv, StateReader, Transaction, Value, codec,
    rpc::builder::Misbehave,
};
use flotilla_view::ChainKey;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use std::{
    io::{self, Read, Write},
    sync::Arc,
    time::Duration,
};

const ROUND_TIME: Duration = Duration::from_millis(100);
const THREADS: usize = 4;

#[derive(Serialize, Deserialize)]
pub(super) struct Round {
    pub params: Params,
    pub env: SlotEnv,
    pub crash_on: Option<Address>,
    /// To be added to what the child knows already.
    pub values: Vec<(ChainKey, Value)>,
    pub transactions: Signed,
    /// They are a redo's, so their order and their nonces stand.
    pub is_strict: bool,
}

/// Transactions with their signers.
pub(super) type Signed = Vec<(Bytes, Address)>;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Survived {
    /// The places of the transactions that have not run to their end yet, ascending.
    pub unfinished: Vec<usize>,
    pub missing: Vec<ChainKey>,
    pub writes: Vec<(ChainKey, Value)>,
}

pub(super) fn message(value: &impl Serialize) -> Vec<u8> {
    let encoded = codec::encode(value);
    [&(encoded.len() as u32).to_le_bytes()[..], &encoded].concat()
}

#[derive(Default)]
struct State(HashMap<ChainKey, Value>);

impl StateReader for State {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.0.get(&(chain, *key)).cloned()
    }
}

/// The main function of the process in which a builder tries out suspect transactions.
/// It talks on standard input and output, and returns when its input closes.
pub fn serve_trials() -> io::Result<()> {
    let (mut input, mut output) = (io::stdin().lock(), io::stdout().lock());
    let (mut state, mut executor) = (State::default(), None);
    let faults = Arc::<Faults>::default();
    let mut length = [0; 4];
    while input.read_exact(&mut length).is_ok() {
        let mut encoded = Vec::new();
        input.by_ref().take(u32::from_le_bytes(length).into()).read_to_end(&mut encoded)?;
        let round: Round = codec::decode(&encoded).map_err(io::Error::other)?;
        round.crash_on.into_iter().for_each(|address| faults.arm(Misbehave::CrashOn(address)));
        let executor = match &mut executor {
            Some(executor) => executor,
            none => none.insert(Executor::new(&round.params, THREADS, faults.clone())?),
        };
        output.write_all(&message(&play(executor, &mut state, round)?))?;
        output.flush()?;
    }
    Ok(())
}

fn play(executor: &mut Executor, state: &mut State, round: Round) -> io::Result<Survived> {
    state.0.extend(round.values);
    let decode =
        |(raw, signer)| Transaction::with_signer(raw, signer).map(Arc::new).map_err(io::Error::other);
    let transactions = round.transactions.into_iter().map(decode).collect::<io::Result<Vec<_>>>()?;
    // A wrong nonce must not excuse a suspect from its trial, so each sender's first is made right.
    for transaction in transactions.iter().rev().filter(|_| !round.is_strict) {
        if let Some(value) = state.0.get_mut(&(transaction.home, Key::Account(transaction.signer))) {
            *value = Value::account(Account { nonce: transaction.nonce(), ..value.as_account() });
        }
    }

    let order = if round.is_strict { Order::Strict } else { Order::Free };
    let limits = Limits { time: ROUND_TIME, order, ..Limits::NONE };
    let outcome = executor.execute(state, &round.env, &transactions, limits, false);
    let mut survived = Survived::default();
    for (chain, changes) in outcome.batch.changes {
        survived.writes.extend(changes.writes.into_iter().map(|(key, value)| ((chain, key), value)));
    }
    state.0.extend(survived.writes.iter().cloned());
    for (place, verdict) in outcome.left_out {
        let wrong_nonce =
            matches!(verdict, LeftOut::Refused(Refusal::NonceTooHigh { .. } | Refusal::NonceTooLow { .. }));
        if verdict.will_return() || (wrong_nonce && !round.is_strict) {
            survived.unfinished.push(place);
        }
        if let LeftOut::Missing(keys) = verdict {
            survived.missing.extend(keys);
        }
    }
    Ok(survived)
}
