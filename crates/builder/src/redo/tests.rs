//! A sequencer on its own, with the log and the shards played by hand.

use super::{Content, RUN_AHEAD, RedoStart, Source};
use crate::{
    effect::{Effect, Job},
    executor::Executor,
    pending::Pending,
    sequencer::{Input, RunNews, Sequencer},
    testing::{address, sign},
};
use alloy_primitives::{B256, TxHash, U256};
use flotilla_protocol::{
    Account, Chain, Event, Key, Lease, Params, RecordHeader, Redo, RedoSource, Reorg, Transaction, Value,
};
use flotilla_view::Fetched;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// Users of one chain. Only the last has no coin.
const USERS: [u8; 3] = [0, 2, 4];
const PLENTY: u64 = 1 << 50;

struct Bench {
    sequencer: Sequencer,
    now: Instant,
    branch: u64,
    start: Option<RedoStart>,
    executed: Vec<TxHash>,
    refused: Vec<TxHash>,
}

impl Bench {
    /// A standby that has caught up.
    fn new() -> Self {
        let (params, now) = (Params::default(), Instant::now());
        let sequencer = Sequencer::new("this".into(), params.clone(), 1, Executor::serial(&params), now);
        let mut bench =
            Self { sequencer, now, branch: 0, start: None, executed: Vec::new(), refused: Vec::new() };
        bench.follow(Event::CaughtUp { lease: Lease::default(), redo: None, redo_cursor: 0 });
        bench
    }

    fn take_over(&mut self) {
        self.follow(Event::Epoch(Lease { epoch: 1, holder: Some("this".into()) }));
    }

    fn reorg(&mut self, transactions: u64) {
        self.branch += 1;
        let fork = Arc::new(RecordHeader::genesis(&Params::default()));
        let sources = vec![RedoSource::Abandoned { frame: B256::ZERO, skip: 0, count: transactions }];
        let redo = Redo { sources, after_invalid_record: false }.into();
        self.follow(Event::Reorg(
            Reorg { open: fork.child(self.branch, 0), fork, dropped: Vec::new(), redo }.into(),
        ));
    }

    fn follow(&mut self, event: Event) {
        self.handle(Input::Log { index: 0, event, digest: None });
    }

    /// Also lets a tenth of a second pass.
    fn handle(&mut self, input: Input) {
        self.sequencer.handle(input, self.now);
        for _ in 0..10 {
            self.now += Duration::from_millis(10);
            self.sequencer.step(self.now);
            self.sequencer.fetch(self.now);
            self.sequencer.take_effects().into_iter().for_each(|effect| self.perform(effect));
        }
    }

    fn perform(&mut self, effect: Effect) {
        match effect {
            Effect::StartRun(start) => self.start = start.redo,
            Effect::Publish(Job::Frame { batch, .. }) => {
                self.executed.extend(batch.transactions.iter().map(|included| included.transaction.hash));
            }
            Effect::Refuse { refusals, .. } => {
                self.refused.extend(refusals.iter().map(|(pending, _)| pending.transaction.hash));
            }
            Effect::Fetch { keys, .. } => {
                let rich = Value::account(Account { balance: U256::from(u64::MAX), ..Account::default() });
                let is_rich = |key| USERS[..2].iter().any(|user| key == Key::Account(address(*user)));
                let value =
                    |(_, key): &(Chain, Key)| if is_rich(*key) { rich.clone() } else { Value::Absent };
                let values = keys.iter().map(value).collect();
                self.sequencer.handle(Input::Fetched(Fetched { slot: 0, keys, values }), self.now);
            }
            _ => {}
        }
    }

    fn suspects(&self) -> u64 {
        self.start.as_ref().unwrap().suspects
    }
}

#[test]
fn only_other_senders_pass_a_redo_and_one_that_lacks_its_payment_is_tried_again() {
    let [payer, bystander, payee] = USERS;
    let owed = sign(payer, 0, address(payee), PLENTY);
    let source = || Source { start: 0, content: Content::Competing(owed.raw.clone()) };
    let (usurper, next) = (sign(payer, 0, address(payer), 1), sign(payer, 1, address(payer), 1));
    let (passing, spending) = (sign(bystander, 0, address(payer), 1), sign(payee, 0, address(payer), 1));

    let mut bench = Bench::new();
    bench.take_over();
    bench.reorg(1);
    let pending = |transaction: &Arc<Transaction>| Pending::new(transaction.clone(), 0, bench.now);
    let transactions = [&usurper, &next, &spending, &passing].map(pending).into();
    bench.handle(Input::Submitted { epoch: 1, transactions });
    assert!(bench.executed.is_empty());

    bench.handle(Input::Run(RunNews::Surveyed(source().claims().into_iter().collect())));
    assert_eq!(bench.executed, [passing.hash]);
    bench.handle(Input::Run(RunNews::Redo(source().into_chunk(false))));
    assert_eq!(bench.executed[1..], [owed.hash, next.hash, spending.hash]);
}

#[test]
fn a_refusal_for_load_waits_for_a_redo_only_if_it_may_be_of_a_revoked_transaction() {
    let [payer, bystander, payee] = USERS;
    let owed = sign(payer, 0, address(payee), PLENTY);
    let source = || Source { start: 0, content: Content::Competing(owed.raw.clone()) };
    let (next, unrelated) = (sign(payer, 1, address(payee), 1), sign(bystander, 0, address(payee), 1));

    let mut bench = Bench::new();
    bench.take_over();
    bench.reorg(1);
    bench.handle(Input::Run(RunNews::LogHasRoom(false)));
    let transactions = [&owed, &next, &unrelated].map(|it| Pending::new(it.clone(), 0, bench.now)).into();
    bench.handle(Input::Submitted { epoch: 1, transactions });
    assert!(bench.refused.is_empty());

    bench.handle(Input::Run(RunNews::Surveyed(source().claims().into_iter().collect())));
    assert_eq!(bench.refused, [next.hash, unrelated.hash]);
    bench.handle(Input::Run(RunNews::LogHasRoom(true)));
    bench.handle(Input::Run(RunNews::Redo(source().into_chunk(false))));
    assert_eq!((bench.executed, bench.refused), (vec![owed.hash], vec![next.hash, unrelated.hash]));
}

#[test]
fn a_builder_suspects_what_its_predecessor_could_have_reached() {
    let mut bench = Bench::new();
    bench.take_over();
    bench.reorg(3 * RUN_AHEAD);
    assert_eq!(bench.suspects(), 0);

    let mut bench = Bench::new();
    bench.reorg(3 * RUN_AHEAD);
    // A second reorg puts more ahead of the culprit, whether it comes before the takeover or after.
    bench.reorg(3 * RUN_AHEAD + 5);
    bench.take_over();
    assert_eq!(bench.suspects(), RUN_AHEAD + 5);
    bench.reorg(3 * RUN_AHEAD + 12);
    assert_eq!(bench.suspects(), RUN_AHEAD + 12);
}
