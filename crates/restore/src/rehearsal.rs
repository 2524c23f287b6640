//! Runs a redo that lacks frames, to find which transactions after its gap have their old results without them.
//!
//! Those get frames of their own, which list every key that they use. So the builder redoes them like any others, and no
//! new send that could change their results passes them.

use crate::{error::Cause, owed::signed_entries, remains::Remains};
use alloy_consensus::Transaction as _;
use alloy_primitives::U256;
use flotilla_machine::{Access, Env, Error, Machine, Outcome, Overlay, Touch};
use flotilla_protocol::{
    Batch, Chain, EncodedPart, Entry, Executed, Frame, FrameHeader, Grouped, Included, Key, Params, Part,
    RecordHeader, RedoSource, Reorg, SignedEntry, SlotEnv, StateReader, Transaction, Value,
};
use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

/// Each reads the records since the snapshots. A transaction that still lacks a key after the last is void.
const MOST_ROUNDS: usize = 64;

type Keys = BTreeMap<Chain, BTreeSet<Key>>;

/// What is kept of one source after the gap.
pub struct Kept {
    pub frame: Arc<Frame>,
    /// Their places in the old frame.
    pub places: BTreeSet<u64>,
}

/// By each source's place in the redo's list.
pub type AllKept = BTreeMap<usize, Kept>;

#[derive(Clone, Default)]
struct Known(HashMap<(Chain, Key), Value>);

impl StateReader for Known {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.0.get(&(chain, *key)).cloned()
    }
}

impl Known {
    fn write(&mut self, chain: Chain, writes: &[(Key, Value)]) {
        self.0.extend(writes.iter().map(|(key, value)| ((chain, *key), value.clone())));
    }
}

fn parts_of(frame: &Frame) -> impl Iterator<Item = Part> {
    frame.body.iter().flat_map(EncodedPart::decode)
}

/// What each chain published of each transaction, by rank.
fn results(parts: impl IntoIterator<Item = Part>) -> BTreeMap<u32, Vec<(Chain, Entry)>> {
    let mut results = BTreeMap::<_, Vec<_>>::new();
    for Part { chain, entries, .. } in parts {
        for entry in entries {
            results.entry(entry.rank).or_default().push((chain, Entry { rank: 0, ..entry }));
        }
    }
    results
}

/// Whether its receipt shows what it did, so that the same receipt means the same effect. Coin that code moves and storage
/// that is written with no log do not show.
fn is_all_shown(transaction: &Transaction, executed: &Executed, access: &Access) -> bool {
    let is_shown = |Touch { chain, key, before, after }: &Touch| match (key, after) {
        (Key::Account(address), Some(after))
            if (*chain, *address) != (transaction.home, transaction.signer) =>
        {
            let is_payee = (*chain, Some(*address)) == (transaction.home, transaction.envelope.to());
            let paid =
                if is_payee && executed.context.success { transaction.envelope.value() } else { U256::ZERO };
            before.as_account().balance.checked_add(paid) == Some(after.as_account().balance)
        }
        (Key::Storage(..), Some(_)) => *key == transaction.sender().nonce_leaf() || !executed.logs.is_empty(),
        _ => true,
    };
    access.touches.iter().all(is_shown)
}

pub struct Rehearsal {
    pub params: Params,
    pub reorg: Reorg,
    /// The frames that are left of the redo.
    pub remains: Remains,
    /// Those between the newest final slot and the redo, in order.
    pub sealed: Vec<Arc<Frame>>,
}

impl Rehearsal {
    /// `read` gives the values of a chain's keys after the newest final slot.
    pub fn run(&self, read: impl Fn(Chain, &[Key]) -> Result<Vec<Value>, Cause>) -> Result<AllKept, Cause> {
        let (mut base, mut wanted) = (Known::default(), Keys::new());
        for Part { chain, changes, .. } in self.remains.frames.values().flat_map(|frame| parts_of(frame)) {
            wanted.entry(chain).or_default().extend(changes.keys());
        }
        for Part { chain, changes, .. } in self.sealed.iter().flat_map(|frame| parts_of(frame)) {
            // What only a lost frame lists is likely to be in the slots before too.
            wanted.entry(chain).and_modify(|keys| keys.extend(&changes.reads));
            base.write(chain, &changes.writes);
        }
        let mut kept = AllKept::new();
        for _ in 0..MOST_ROUNDS {
            for (chain, keys) in std::mem::take(&mut wanted) {
                let keys = Vec::from_iter(keys.into_iter().filter(|key| base.get(chain, key).is_none()));
                if keys.is_empty() {
                    continue;
                }
                base.0.extend(keys.iter().map(|key| (chain, *key)).zip(read(chain, &keys)?));
            }
            let env = self.reorg.open.clone();
            let mut round =
                Round { params: &self.params, env, machine: Machine::new(), state: base.clone(), wanted };
            kept = round.run(&self.reorg.redo.sources, &self.remains);
            wanted = round.wanted;
            if wanted.is_empty() {
                break;
            }
        }
        Ok(kept)
    }
}

struct Round<'a> {
    params: &'a Params,
    env: SlotEnv,
    machine: Machine,
    state: Known,
    /// The keys that it has missed.
    wanted: Keys,
}

impl Round<'_> {
    fn run(&mut self, sources: &[RedoSource], remains: &Remains) -> AllKept {
        // Set at the gap, to whether the state there is known.
        let (mut kept, mut is_sure) = (AllKept::new(), None);
        for (place, source) in sources.iter().enumerate() {
            match *source {
                RedoSource::Slot { slot, timestamp, settings } => {
                    while self.env.slot < slot {
                        let parent = RecordHeader::empty(self.env.clone(), self.params.chains);
                        self.env = parent.child(self.env.branch, timestamp).configured(settings);
                    }
                }
                RedoSource::Time(timestamp) => self.env.timestamp = self.env.timestamp.max(timestamp),
                RedoSource::Rules(rules) => self.env.rules = self.env.rules.max(rules),
                RedoSource::Competing(ref raw) if is_sure.is_none() => {
                    let transaction = Transaction::recover(raw.clone(), self.params.chain_ids);
                    transaction.iter().for_each(|transaction| self.redo(transaction, true, false));
                }
                RedoSource::Competing(_) | RedoSource::Done(_) => {}
                RedoSource::Abandoned { frame, skip, count } => {
                    let Some(frame) = remains.frames.get(&frame) else {
                        is_sure = is_sure.or((count > 0).then_some(self.wanted.is_empty()));
                        continue;
                    };
                    let entries = (0..).zip(signed_entries(frame)).skip(skip as usize).take(count as usize);
                    if is_sure.is_some() {
                        kept.extend(self.sift(frame, entries).map(|it| (place, it)));
                        continue;
                    }
                    for (_, entry) in entries {
                        if let Some(transaction) = self.decode(&entry) {
                            self.redo(&transaction, entry.gas_used > 0, true);
                        }
                    }
                }
            }
        }
        if is_sure == Some(true) { kept } else { AllKept::new() }
    }

    fn decode(&self, entry: &SignedEntry) -> Option<Transaction> {
        Transaction::with_signer(entry.raw.clone(), entry.signer, self.params.chain_ids).ok()
    }

    fn noting_misses(wanted: &mut Keys, outcome: Result<Outcome, Error>) -> Option<Outcome> {
        if let Err(Error::Missing(keys)) = &outcome {
            keys.iter().for_each(|(chain, key)| _ = wanted.entry(*chain).or_default().insert(*key));
        }
        outcome.ok()
    }

    /// As a builder does before the gap, whatever the result.
    fn redo(&mut self, transaction: &Transaction, may_run: bool, keeps_nonce: bool) {
        let env = Env::new(self.params, &self.env);
        let outcome = match may_run.then(|| self.machine.execute(&env, &self.state, transaction)) {
            Some(outcome) if !keeps_nonce || !matches!(outcome, Err(Error::Refused(_))) => outcome,
            _ => self.machine.fail(&env, &self.state, transaction),
        };
        let mut overlay = Overlay::new(&self.state);
        Self::noting_misses(&mut self.wanted, outcome)
            .iter()
            .for_each(|it| overlay.commit_writes(&it.access));
        overlay.into_changes().iter().for_each(|(chain, changes)| self.state.write(*chain, &changes.writes));
    }

    /// Applies those that get their old results, and no others.
    fn sift(&mut self, old: &Frame, entries: impl Iterator<Item = (u64, SignedEntry)>) -> Option<Kept> {
        let (env, published) = (Env::new(self.params, &self.env), results(parts_of(old)));
        let (mut overlay, mut batch, mut places) =
            (Overlay::new(&self.state), Batch::default(), BTreeSet::new());
        let mut uses_fees = BTreeSet::new();
        for (place, entry) in entries {
            let Some(transaction) = self.decode(&entry) else { continue };
            // A failed entry must never run, so it keeps its nonce used.
            let has_failed = entry.gas_used == 0;
            let outcome = match has_failed {
                true => self.machine.fail(&env, &overlay, &transaction),
                false => self.machine.execute(&env, &overlay, &transaction),
            };
            let Some(Outcome { executed, access, .. }) = Self::noting_misses(&mut self.wanted, outcome)
            else {
                continue;
            };
            let can_keep = match has_failed {
                // It would use up a gap's nonces too.
                true => {
                    transaction.sender().next_nonce(self.params.key_start(), &overlay)
                        == Some(transaction.nonce())
                }
                false => {
                    !self.machine.has_read_randomness() && is_all_shown(&transaction, &executed, &access)
                }
            };
            if !can_keep {
                continue;
            }
            let included = Included {
                transaction: transaction.into(),
                executed: executed.into(),
                revisions: entry.revisions,
            };
            let alone = Batch { transactions: vec![included.clone()], ..Batch::default() };
            if results(alone.into_parts(0)).get(&0) == published.get(&entry.rank) {
                overlay.commit(&access);
                let of_recipient = access.touches.iter().filter(|it| it.key == Key::Account(env.coinbase));
                uses_fees.extend(of_recipient.map(|touch| touch.chain).filter(|_| !env.burns_base_fee));
                batch.long_runs.extend((!entry.took.is_zero()).then_some((places.len() as u32, entry.took)));
                batch.transactions.push(included);
                places.insert(place);
            }
        }
        batch.changes = overlay.into_changes();
        batch.changes.iter().for_each(|(chain, changes)| self.state.write(*chain, &changes.writes));
        for chain in uses_fees {
            batch.changes.entry(chain).or_default().add_read(Key::fee_marker(env.coinbase));
        }
        let grouped = Grouped::new(batch, old.header.position.index);
        let (parts, body) = grouped.chains().iter().map(|chain| grouped.encode(chain)).unzip();
        let frame = Frame { header: FrameHeader { parts, ..old.header.clone() }, body }.into();
        (!places.is_empty()).then_some(Kept { frame, places })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
    use alloy_eips::Encodable2718;
    use alloy_primitives::{Address, Bytes, Signature, bytes, keccak256};
    use flotilla_protocol::{Account, Tip};

    const SIGNER: Address = Address::repeat_byte(1);
    const CONTRACT: Address = Address::repeat_byte(0xc0);

    /// Whether a call of this code is kept, though the contract now holds less, and the signer's next nonce is 0.
    fn is_kept(code: Bytes, nonce: u64, has_failed: bool) -> bool {
        let (params, chain) = (Params::default(), Chain::new(1).unwrap());
        let slot = RecordHeader::genesis(&params).child(0, 0);
        let state = |held: u64| {
            let contract = Account { balance: U256::from(held), code_hash: Some(keccak256(&code)), nonce: 1 };
            let rich = Account { balance: U256::from(u64::MAX), ..Account::default() };
            let mut state = Known::default();
            state.write(
                chain,
                &[
                    (Key::Account(SIGNER), Value::account(rich)),
                    (Key::Account(CONTRACT), Value::account(contract)),
                    (Key::Code(keccak256(&code)), Value::Code(code.clone())),
                    (Key::Account(params.coinbase), Value::account(Account::default())),
                    (Key::Storage(CONTRACT, U256::ZERO), Value::Word(U256::ZERO)),
                ],
            );
            state
        };
        let (chain_id, max_fee_per_gas) = (chain.id(params.chain_ids), params.base_fee.into());
        let unsigned = TxEip1559 {
            chain_id,
            nonce,
            gas_limit: 100_000,
            max_fee_per_gas,
            to: CONTRACT.into(),
            ..Default::default()
        };
        let raw = TxEnvelope::from(unsigned.into_signed(Signature::test_signature())).encoded_2718();
        let transaction = Transaction::with_signer(raw.into(), SIGNER, params.chain_ids).unwrap();
        let (mut machine, env) = (Machine::new(), Env::new(&params, &slot));
        let outcome = match has_failed {
            true => machine.fail(&env, &state(11), &transaction),
            false => machine.execute(&env, &state(11), &transaction),
        };
        let executed = outcome.unwrap().executed.into();
        let included = Included { transaction: transaction.into(), executed, revisions: has_failed.into() };
        let grouped = Grouped::new(Batch { transactions: vec![included], ..Batch::default() }, 0);
        let (parts, body) = grouped.chains().iter().map(|chain| grouped.encode(chain)).unzip();
        let position = Tip::open(slot.clone(), params.chains).position();
        let old = Frame { header: FrameHeader { epoch: 1, position, redo_cursor: 0, parts }, body };
        let mut round = Round { params: &params, env: slot, machine, state: state(1), wanted: Keys::new() };
        let kept = round.sift(&old, (0..).zip(signed_entries(&old)));
        assert!(round.wanted.is_empty(), "{:?}", round.wanted);
        kept.is_some()
    }

    #[test]
    fn a_call_is_kept_only_if_its_receipt_shows_all_that_it_did() {
        let [stores_and_logs, reads_the_time] = [bytes!("60015f555f5fa0"), bytes!("4250")];
        assert!([stores_and_logs, reads_the_time].into_iter().all(|code| is_kept(code, 0, false)));
        let [sweeps, stores_its_balance] = [bytes!("5f5f5f5f47335af1"), bytes!("475f55")];
        let [reads_randomness, reads_a_hash] = [bytes!("4450"), bytes!("5f4050")];
        for code in [sweeps, stores_its_balance, reads_randomness, reads_a_hash] {
            assert!(!is_kept(code.clone(), 0, false), "{code}");
        }
    }

    #[test]
    fn a_failed_entry_stays_failed_unless_it_would_use_up_a_gap() {
        assert_eq!([0, 1].map(|nonce| is_kept(bytes!("00"), nonce, true)), [true, false]);
    }
}
