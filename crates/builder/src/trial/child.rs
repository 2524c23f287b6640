//! The sacrificial process, and the messages on its pipes: a little-endian `u32` length, then the encoding.

use super::walk::Walk;
use crate::{executor::Executor, faults::Faults};
use alloy_primitives::{Address, Bytes};
use flotilla_engine::{LeftOut, Limits, Order, Outcome};
use flotilla_machine::Env;
use flotilla_protocol::{
    Chain, Key, Params, Refusal, SlotEnv, StateReader, Transaction, Value, codec, rpc::builder::Misbehave,
};
use flotilla_view::ChainKey;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use std::{
    io::{self, Read, Write},
    sync::Arc,
    time::{Duration, Instant},
};

const ROUND_TIME: Duration = Duration::from_millis(100);
/// How many missing keys count, of a redo's suspect whose turn has not come.
const KEYS_AHEAD: usize = 32;
const THREADS: usize = 4;

#[derive(Serialize, Deserialize)]
pub(super) struct Round {
    pub params: Params,
    pub env: SlotEnv,
    pub crash_on: Option<Address>,
    pub keeps: Keeps,
    /// To be added to what it keeps.
    pub values: Vec<(ChainKey, Value)>,
    pub transactions: Signed,
    /// Then their order and nonces stand.
    pub is_redo: bool,
    /// The first is given a [`Walk`].
    pub walks: bool,
}

/// What a child keeps from earlier rounds.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Keeps {
    Nothing,
    Values,
    /// Those too, over the values.
    Writes,
}

impl Round {
    pub fn new(
        params: &Params,
        env: &SlotEnv,
        values: Vec<(ChainKey, Value)>,
        suspects: &[Arc<Transaction>],
    ) -> Self {
        let transactions = suspects.iter().map(|suspect| (suspect.raw.clone(), suspect.signer)).collect();
        Self {
            params: params.clone(),
            env: env.clone(),
            crash_on: None,
            keeps: Keeps::Writes,
            values,
            transactions,
            is_redo: false,
            walks: false,
        }
    }
}

/// Transactions with their signers.
pub(super) type Signed = Vec<(Bytes, Address)>;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Survived {
    /// The places of the transactions that have not run to their end yet, ascending.
    pub unfinished: Vec<usize>,
    /// The first of a redo that may get a failed entry. The child gives none, so all that it ran later saw a false state.
    pub first_refused: Option<usize>,
    pub missing: Vec<ChainKey>,
    /// What the first unfinished one missed.
    pub blocked_on: Vec<ChainKey>,
    /// The CPU time of all that one's runs, if they are long.
    pub took: Duration,
    pub writes: Vec<(ChainKey, Value)>,
    /// A walk has come to this key. Nothing else has run, and the rest is empty.
    pub asks: Option<ChainKey>,
}

pub(super) fn message(value: &impl Serialize) -> Vec<u8> {
    let encoded = codec::encode(value);
    [&(encoded.len() as u32).to_le_bytes()[..], &encoded].concat()
}

#[derive(Default)]
pub(super) struct State {
    values: HashMap<ChainKey, Value>,
    writes: HashMap<ChainKey, Value>,
    walk: Option<Walk>,
}

impl State {
    fn walk(&mut self, env: Env, transaction: &Transaction) -> Option<ChainKey> {
        let begun = self.walk.take().filter(|walk| walk.of == transaction.hash);
        let mut walk = begun.unwrap_or_else(|| Walk::start(env, transaction.clone()));
        let key = walk.next_key(self);
        self.walk = Some(walk);
        key
    }

    /// A wrong nonce must not excuse a suspect from its trial, so it is made right.
    fn make_next(&mut self, transaction: &Transaction) {
        let sender = transaction.sender();
        let key = (sender.home, sender.nonce_leaf());
        if let Some(value) = self.get(key.0, &key.1) {
            self.writes.insert(key, sender.leaf_with_nonce(&value, transaction.nonce()));
        }
    }
}

impl StateReader for State {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.writes.get(&(chain, *key)).or_else(|| self.values.get(&(chain, *key))).cloned()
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

pub(super) fn play(executor: &mut Executor, state: &mut State, round: Round) -> io::Result<Survived> {
    match round.keeps {
        Keeps::Nothing => *state = State::default(),
        Keeps::Values => state.writes.clear(),
        Keeps::Writes => {}
    }
    state.values.extend(round.values);
    let ids = round.params.chain_ids;
    let decode =
        |(raw, signer)| Transaction::with_signer(raw, signer, ids).map(Arc::new).map_err(io::Error::other);
    if let Some(first) = round.transactions.first().filter(|_| round.walks) {
        let asks = state.walk(Env::new(&round.params, &round.env), &*decode(first.clone())?);
        if asks.is_some() {
            return Ok(Survived { asks, ..Survived::default() });
        }
    }
    let transactions = round.transactions.into_iter().map(decode).collect::<io::Result<Vec<_>>>()?;
    let (order, waves) = match round.is_redo {
        true => (Order::Strict, vec![Vec::from_iter(0..transactions.len())]),
        false => (Order::Free, waves(&transactions)),
    };
    let (mut survived, mut writes) = (Survived::default(), HashMap::default());
    let (mut waves, ends) = (waves.into_iter(), Instant::now() + ROUND_TIME);
    for places in waves.by_ref() {
        let wave = Vec::from_iter(places.iter().map(|&place| transactions[place].clone()));
        if order == Order::Free {
            wave.iter().rev().for_each(|transaction| state.make_next(transaction));
        }
        let limits = Limits { time: ends.saturating_duration_since(Instant::now()), order, ..Limits::NONE };
        let Outcome { batch, left_out, .. } =
            executor.execute((&*state, &*state), &round.env, &wave, limits, false);
        for (chain, changes) in batch.changes {
            for (key, value) in changes.writes {
                state.writes.insert((chain, key), value.clone());
                writes.extend((!round.is_redo).then_some(((chain, key), value)));
            }
        }
        for (at, verdict) in left_out {
            let wrong_nonce = matches!(
                verdict,
                LeftOut::Refused(Refusal::NonceTooHigh { .. } | Refusal::NonceTooLow { .. })
            );
            let is_dropped = matches!(verdict, LeftOut::Refused(Refusal::NonceTooLow { .. }));
            if round.is_redo && !verdict.will_return() && !is_dropped && survived.unfinished.is_empty() {
                survived.first_refused.get_or_insert(places[at]);
            }
            if verdict.will_return() || (wrong_nonce && order == Order::Free) {
                survived.unfinished.push(places[at]);
            }
            if let LeftOut::Missing(mut keys) = verdict {
                if survived.unfinished.len() == 1 {
                    survived.blocked_on.clone_from(&keys);
                    survived.took = executor.long_runs().remove(&wave[at].hash).unwrap_or_default();
                } else if round.is_redo {
                    keys.truncate(KEYS_AHEAD);
                }
                survived.missing.extend(keys);
            }
        }
        if Instant::now() >= ends {
            break;
        }
    }
    survived.unfinished.extend(waves.flatten());
    survived.unfinished.sort_unstable();
    Ok(Survived { writes: writes.into_iter().collect(), ..survived })
}

/// Splits suspects' places so that each wave has one unbroken run of a sender's nonces, in order. A busy sender's
/// transactions come through all the gateways, so a group of them has as many gaps as members.
fn waves(transactions: &[Arc<Transaction>]) -> Vec<Vec<usize>> {
    let turn = |(place, it): (usize, &Arc<Transaction>)| (it.sender(), it.nonce(), place);
    let mut turns = Vec::from_iter(transactions.iter().enumerate().map(turn));
    turns.sort_unstable();
    let mut waves = Vec::<Vec<_>>::new();
    for sender in turns.chunk_by(|a, b| a.0 == b.0) {
        for (wave, run) in sender.chunk_by(|a, b| a.1.checked_add(1) == Some(b.1)).enumerate() {
            waves.resize_with(waves.len().max(wave + 1), Vec::new);
            waves[wave].extend(run.iter().map(|(_, _, place)| *place));
        }
    }
    waves
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{address, home, sign};
    use alloy_primitives::U256;
    use flotilla_protocol::Account;
    use flotilla_protocol::RecordHeader;

    #[test]
    fn one_round_tries_suspects_whatever_gaps_their_nonces_have() {
        let (params, payee) = (Params::default(), Address::repeat_byte(9));
        let suspects = [(0, 90), (2, 5), (0, 7), (0, 8), (2, 5), (0, 40), (2, 3)];
        let signed = suspects.map(|(user, nonce)| sign(user, nonce, payee, 1));
        let round = |values| Round {
            params: params.clone(),
            env: RecordHeader::genesis(&params).child(0, 0),
            crash_on: None,
            keeps: Keeps::Writes,
            values,
            transactions: signed.iter().map(|it| (it.raw.clone(), it.signer)).collect(),
            is_redo: false,
            walks: false,
        };
        let (mut executor, rich) =
            (Executor::serial(&params), Account { balance: U256::from(u64::MAX), ..Account::default() });
        let mut values =
            Vec::from([0, 2].map(|user| ((home(user), Key::Account(address(user))), Value::account(rich))));
        // Each try starts afresh, with the keys that the last one missed.
        let survived = loop {
            let survived = play(&mut executor, &mut State::default(), round(values.clone())).unwrap();
            if survived.missing.is_empty() {
                break survived;
            }
            values.extend(survived.missing.into_iter().map(|key| (key, Value::Absent)));
        };
        assert_eq!(survived.unfinished, [0; 0]);
        let paid = survived.writes.iter().find(|(key, _)| key.1 == Key::Account(payee)).unwrap();
        assert_eq!(paid.1.as_account().balance, U256::from(suspects.len()));
    }
}
