use super::*;
use crate::{
    budget::Budget,
    executor::Executor,
    testing::{address, home, sign},
};
use alloy_primitives::U256;
use flotilla_protocol::{Account, Changes, Key, Params, RecordHeader, StateReader, Value};
use flotilla_view::View;
use std::{thread, time::Duration};

/// Three frames each pay from one account to another, and commit while an earlier one has yet to write. Gives how many
/// are then made, and the payee's balance.
fn commit_behind_a_slow_write(meanwhile: impl FnOnce(&Turns)) -> (usize, U256) {
    let (params, mut view) = (Params::default(), View::new(1));
    let genesis = RecordHeader::genesis(&params);
    let (env, executor) = (genesis.child(0, 0), Executor::new(&params, 2, Arc::default()).unwrap());
    let rich = |user, balance| {
        (Key::Account(address(user)), Value::account(Account { balance, ..Account::default() }))
    };
    let writes = vec![rich(0, U256::from(u64::MAX)), rich(2, U256::ONE)];
    view.apply([(home(0), &Changes { reads: Vec::new(), writes })]);
    let balance = || view.get(home(0), &Key::Account(address(2))).unwrap().as_account().balance;

    let mut turns = Turns::new(view.writer(), &Tip::open(env.clone(), params.chains));
    let [slow, payments @ .., last] = [0, 0, 1, 2, 3].map(|nonce| {
        let (engine, room) =
            (executor.fork().unwrap(), Budget::after(&genesis).room(&params, &genesis, Duration::ZERO));
        let offer = vec![sign(0, nonce, address(2), 10)];
        let plan = Plan {
            allowed: Default::default(),
            offer,
            lent: None,
            pass: None,
            plain: None,
            env: env.clone(),
            engine,
            manner: Manner::Ahead,
            room,
            time: Duration::MAX,
        };
        turns.task(plan).0
    });
    let run = |task: Task| {
        let mut is_made = false;
        task.run((&mut None, &Default::default()), || (), |done| is_made = done.frame.is_some());
        is_made
    };
    slow.commit.pass(Default::default());
    let workers =
        payments.map(|task| thread::Builder::new().stack_size(STACK_BYTES).spawn(move || run(task)).unwrap());
    last.commit.take().unwrap();
    assert_eq!(balance(), U256::ONE);
    meanwhile(&turns);
    slow.write.pass(());
    slow.entry.pass(());
    (workers.into_iter().map(|worker| usize::from(worker.join().unwrap())).sum(), balance())
}

#[test]
fn a_turn_sees_what_earlier_frames_have_committed_and_not_yet_written() {
    assert_eq!(commit_behind_a_slow_write(|_| ()), (3, U256::from(31)));
}

#[test]
fn a_frame_that_has_committed_writes_nothing_once_its_run_has_ended() {
    assert_eq!(commit_behind_a_slow_write(Turns::close), (0, U256::ONE));
}
