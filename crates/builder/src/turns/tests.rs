use super::*;
use crate::{
    budget::Budget,
    executor::Executor,
    redo::{OwedKeys, Pass},
    testing::{address, home, sign},
};
use alloy_primitives::U256;
use flotilla_engine::{Engine, Limits};
use flotilla_protocol::{Account, Changes, Key, Params, RecordHeader, StateReader, Value};
use flotilla_view::View;
use std::{thread, time::Duration};

/// User 0 pays user 2, who starts with one wei.
struct Payments {
    view: View,
    turns: Turns,
    executor: Executor,
}

impl Payments {
    fn new() -> Self {
        let (params, mut view) = (Params::default(), View::new(1));
        let rich = |user, balance| {
            (Key::Account(address(user)), Value::account(Account { balance, ..Account::default() }))
        };
        let writes = vec![rich(0, U256::from(u64::MAX)), rich(2, U256::ONE)];
        view.apply([(home(0), &Changes { reads: Vec::new(), writes })]);
        let tip = Tip::open(RecordHeader::genesis(&params).child(0, 0), params.chains);
        let executor = Executor::new(&params, 2, Arc::default()).unwrap();
        Self { turns: Turns::new(view.writer(), &tip), view, executor }
    }

    /// A frame with one payment of 10.
    fn task(&mut self, nonce: u64, amend: impl FnOnce(&mut Plan)) -> Task {
        let params = Params::default();
        let genesis = RecordHeader::genesis(&params);
        let mut plan = Plan {
            offer: vec![sign(0, nonce, address(2), 10)],
            lent: None,
            pass: None,
            plain: None,
            allowed: Default::default(),
            preferred: Vec::new(),
            env: genesis.child(0, 0),
            engine: self.executor.fork().unwrap(),
            manner: Manner::Ahead,
            room: Budget::after(&genesis).room(&params, &genesis, Duration::ZERO),
            time: Duration::MAX,
        };
        amend(&mut plan);
        self.turns.task(plan).0
    }

    fn balance(&self) -> U256 {
        self.view.get(home(0), &Key::Account(address(2))).unwrap().as_account().balance
    }
}

/// Its thread says whether it has made a frame.
fn start(task: Task) -> thread::JoinHandle<bool> {
    let run = || {
        let mut is_made = false;
        task.run((&mut None, &Default::default()), || (), |done| is_made = done.frame.is_some());
        is_made
    };
    thread::Builder::new().stack_size(STACK_BYTES).spawn(run).unwrap()
}

/// Three frames each pay from one account to another, and commit while an earlier one has yet to write. Gives how many
/// are then made, and the payee's balance.
fn commit_behind_a_slow_write(meanwhile: impl FnOnce(&Turns)) -> (usize, U256) {
    let mut bench = Payments::new();
    let [slow, payments @ .., last] = [0, 0, 1, 2, 3].map(|nonce| bench.task(nonce, |_| ()));
    slow.commit.pass(Default::default());
    let workers = payments.map(start);
    last.commit.take().unwrap();
    assert_eq!(bench.balance(), U256::ONE);
    meanwhile(&bench.turns);
    slow.write.pass(());
    slow.entry.pass(());
    (workers.into_iter().map(|worker| usize::from(worker.join().unwrap())).sum(), bench.balance())
}

#[test]
fn a_turn_sees_what_earlier_frames_have_committed_and_not_yet_written() {
    assert_eq!(commit_behind_a_slow_write(|_| ()), (3, U256::from(31)));
}

#[test]
fn a_frame_that_has_committed_writes_nothing_once_its_run_has_ended() {
    assert_eq!(commit_behind_a_slow_write(Turns::close), (0, U256::ONE));
}

#[test]
fn a_checked_frame_is_void_with_all_after_it_unless_the_plain_machine_agrees() {
    let (mut bench, right) = (Payments::new(), Params::default());
    let wrong = Params { base_fee: right.base_fee - 1, ..right.clone() };
    let checks = [Some(&right), Some(&right), Some(&wrong), Some(&right), None];
    let tasks = (0..).zip(checks).map(|(nonce, params)| {
        bench.task(nonce, |plan| plan.plain = params.map(|it| Engine::serial(it.clone()).into()))
    });
    let workers = Vec::from_iter(tasks.map(start));
    assert!(workers.into_iter().map(|worker| worker.join().unwrap()).eq([true, true, false, false, false]));
    assert_eq!(bench.balance(), U256::from(21));
}

#[test]
fn a_frame_that_would_write_an_owed_key_has_no_effect_and_holds_up_no_other() {
    let (mut bench, mut owed) = (Payments::new(), OwedKeys::default());
    owed.add_read(&(home(0), Key::Account(address(2))), 5);
    let owed = Arc::new(owed);
    let workers = [4, 5].map(|cursor| {
        start(
            bench.task(0, |plan| plan.pass = Some(Pass { owed: owed.clone(), cursor, limits: Limits::NONE })),
        )
    });
    assert_eq!(workers.map(|worker| worker.join().unwrap()), [false, true]);
    assert_eq!(bench.balance(), U256::from(11));
}

#[test]
fn a_frame_that_commits_shows_that_the_builder_is_not_stuck() {
    let mut bench = Payments::new();
    assert!(
        start(bench.task(0, |plan| plan.time = Duration::from_millis(10))).join().unwrap()
            && bench.executor.pulse().count() > 0
    );
}
