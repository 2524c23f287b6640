//! Whatever the fast engine proposes, the outcome is the serial engine's.

use super::{Checked, Checker};
use crate::testing::{address, home, sign};
use alloy_primitives::{Address, Bytes, U256, hex, keccak256};
use flotilla_engine::{Engine, LeftOut, Limits, Load, Options, Order, Outcome, Pulse};
use flotilla_machine::MemoryState;
use flotilla_protocol::{
    Account, Chain, Key, Params, RecordHeader, Refusal, SlotEnv, StateReader, Transaction, Value,
};
use std::{num::NonZeroUsize, sync::Arc};

/// Counts its calls modulo 7, so that a frame can end with the value that it began with.
const COUNTER: Address = Address::repeat_byte(0xc0);
const COUNTER_CODE: [u8; 9] = hex!("6007 6001 5f54 08 5f55");
const USERS: u8 = 10;
const STRICT: Limits = Limits { order: Order::Strict, ..Limits::NONE };

struct Bench {
    state: MemoryState,
    /// Not in memory.
    cold: Option<Key>,
    env: SlotEnv,
    offer: Vec<Arc<Transaction>>,
}

impl StateReader for Bench {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.state.get(chain, key).filter(|_| self.cold != Some(*key))
    }
}

impl Bench {
    /// 700 calls, with a used nonce among them.
    fn new() -> Self {
        let (mut state, code_hash) = (MemoryState::default(), keccak256(COUNTER_CODE));
        for user in 0..USERS {
            let rich = Account { balance: U256::from(u128::MAX), ..Account::default() };
            let counter = Account { code_hash: Some(code_hash), ..Account::default() };
            state.set(home(user), Key::Account(address(user)), Value::account(rich));
            state.set(home(user), Key::Account(COUNTER), Value::account(counter));
            state.set(home(user), Key::Code(code_hash), Value::Code(Bytes::from(COUNTER_CODE)));
        }
        let round = |nonce| (0..USERS).map(move |user| sign(user, nonce, COUNTER, 0));
        let mut offer = Vec::from_iter((0..70).flat_map(round));
        offer.insert(150, sign(0, 0, COUNTER, 1));
        let env = RecordHeader::genesis(&Params::default()).child(0, 1_800_000_000);
        Self { state, cold: None, env, offer }
    }

    /// `tamper` gets each proposal, with its number.
    fn check(&self, limits: Limits, mut tamper: impl FnMut(usize, &mut Outcome)) -> Checked {
        let options = Options::new(NonZeroUsize::new(2).unwrap());
        let (mut fast, mut numbers) = (Engine::parallel(Params::default(), options).unwrap(), 0..);
        let checker = Checker::start(&Params::default(), 3, &Pulse::default()).unwrap();
        checker.execute(self, &self.env, &self.offer, limits, |state, offer, limits| {
            let mut proposal = fast.execute(state, &self.env, offer, limits);
            tamper(numbers.next().unwrap(), &mut proposal);
            fast.wait_for_background();
            proposal
        })
    }

    /// Asserts that it is the serial engine's outcome of a start of the offer, and gives that start's length.
    fn exact_length(&self, Outcome { batch, left_out, .. }: &Outcome) -> usize {
        let (refused, waiting) = left_out.split_at(left_out.partition_point(|(_, why)| !why.will_return()));
        let length = self.offer.len() - waiting.len();
        assert!(waiting.iter().map(|(place, _)| *place).eq(length..self.offer.len()));
        let serial =
            Engine::serial(Params::default()).execute(self, &self.env, &self.offer[..length], STRICT);
        assert!(*batch == serial.batch, "the batches differ");
        assert_eq!(refused, serial.left_out);
        length
    }
}

#[test]
fn right_proposals_add_up_to_the_serial_frame() {
    let (bench, mut runs) = (Bench::new(), 0);
    let Checked { outcome, found_fault } = bench.check(STRICT, |_, _| runs += 1);
    assert_eq!((bench.exact_length(&outcome), found_fault), (701, false));
    assert!(runs > 4);
    let count = Key::Storage(COUNTER, U256::ZERO);
    assert!(outcome.batch.changes[&home(0)].reads.contains(&count), "it ends as it began");
}

#[test]
fn a_wrong_proposal_is_replaced_and_ends_the_frame() {
    let faults: [fn(&mut Outcome); 6] = [
        |wrong| {
            let (_, value) = &mut wrong.batch.changes.get_mut(&home(0)).unwrap().writes[0];
            let account = value.as_account();
            *value = Value::account(Account { balance: account.balance + U256::ONE, ..account });
        },
        |wrong| drop(wrong.batch.changes.get_mut(&home(1)).unwrap().writes.pop()),
        |wrong| wrong.batch.changes.get_mut(&home(1)).unwrap().reads.clear(),
        |wrong| wrong.batch.transactions[40].executed.gas_used += 1,
        |wrong| wrong.batch.transactions.swap(0, 1),
        |wrong| wrong.left_out.insert(0, (0, LeftOut::Refused(Refusal::NonceTooLow { expected: 9, got: 0 }))),
    ];
    let bench = Bench::new();
    for (fault, run) in faults.into_iter().flat_map(|fault| [0, 1, 4].map(|run| (fault, run))) {
        let Checked { outcome, found_fault } = bench.check(STRICT, |number, proposal| {
            if number == run {
                fault(proposal);
            }
        });
        assert!(found_fault);
        assert!((96 * (run + 1)..700).contains(&bench.exact_length(&outcome)));
    }
}

#[test]
fn the_runs_share_the_frames_limits() {
    let bench = Bench::new();
    let whole = bench.check(STRICT, |_, _| ()).outcome;
    let gas =
        |outcome: &Outcome| outcome.batch.transactions.iter().map(|it| it.executed.gas_used).sum::<u64>();
    let outcome = bench.check(Limits { gas: gas(&whole) / 2, ..STRICT }, |_, _| ()).outcome;
    assert!(bench.exact_length(&outcome) > 300 && gas(&outcome) <= gas(&whole) / 2);
    let load = Load { weight: whole.load.weight / 2, ..Load::MAX };
    let outcome = bench.check(Limits { load, ..STRICT }, |_, _| ()).outcome;
    assert!((300..400).contains(&bench.exact_length(&outcome)));
}

#[test]
fn everything_behind_a_missing_key_reports_its_own() {
    let (mut bench, stranger) = (Bench::new(), Address::repeat_byte(9));
    bench.cold = Some(Key::Account(stranger));
    bench.offer[200] = sign(9, 19, stranger, 1);
    bench.offer[700] = sign(9, 69, stranger, 1);
    let Checked { outcome, found_fault } = bench.check(STRICT, |_, _| ());
    assert_eq!((bench.exact_length(&outcome), found_fault), (200, false));
    let missing = outcome.left_out.iter().filter(|(_, why)| matches!(why, LeftOut::Missing(_)));
    assert_eq!(Vec::from_iter(missing.map(|(place, _)| *place)), [200, 700]);
}

#[test]
fn code_that_only_the_replay_needs_is_fetched_and_no_fault() {
    let mut bench = Bench::new();
    let code = Key::Code(keccak256(COUNTER_CODE));
    bench.offer.truncate(50);
    let mut proposal = Some(bench.check(STRICT, |_, _| ()).outcome);
    bench.cold = Some(code);
    let Checked { outcome, found_fault } = bench.check(STRICT, |_, own| *own = proposal.take().unwrap());
    assert_eq!((bench.exact_length(&outcome), found_fault), (0, false));
    assert_eq!(outcome.left_out[0], (0, LeftOut::Missing(vec![(home(0), code)])));
}

/// The redo goes by this verdict to find a transaction that has become far costlier.
#[test]
fn a_long_transaction_is_reported_and_not_run_on_the_spot() {
    let bench = Bench::new();
    let Checked { outcome, found_fault } = bench.check(STRICT, |number, proposal| {
        if number > 1 {
            let offered = proposal.batch.transactions.len();
            let why = |place| (place, if place == 0 { LeftOut::Running } else { LeftOut::Behind });
            *proposal = Outcome { left_out: (0..offered).map(why).collect(), ..Outcome::default() };
        }
    });
    let length = bench.exact_length(&outcome);
    assert!(!found_fault && length > 150 && outcome.left_out.contains(&(length, LeftOut::Running)));
}
