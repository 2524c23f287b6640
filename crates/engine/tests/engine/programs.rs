//! Random contracts on contended state. `FLOTILLA_SEEDS` sets how many networks are tried.

use crate::{
    asm::*,
    duel::{CHAINS, Duel, apart, call, difference, signed, user},
    random::play,
};
use alloy_consensus::TxEip1559;
use alloy_primitives::Address;
use alloy_sol_types::SolError;
use flotilla_engine::{Engine, Limits, Options, Scheduling};
use flotilla_machine::{COIN_LOG_ADDRESS, IChains};
use flotilla_protocol::{CallKind, Executed, Params};
use rayon::prelude::*;
use std::{
    num::NonZeroUsize,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

type Rule = (&'static str, fn(&Executed) -> bool);

const RULES: [Rule; 5] = [
    ("NoCode", |it| {
        it.journal.iter().any(|call| call.response.output.starts_with(&IChains::NoCode::SELECTOR))
    }),
    ("a sweep", |it| it.journal.iter().any(|call| call.request.kind == CallKind::Sweep)),
    ("a coin log", |it| it.logs.iter().any(|(_, log)| log.address == COIN_LOG_ADDRESS)),
    ("an undone payment", |it| {
        it.journal.iter().any(|call| call.undone.is_some() && !call.request.value.is_zero())
    }),
    ("long revert data", |it| it.output.len() > 1_024),
];

#[test]
fn random_networks_equal_serial_execution() {
    let seeds: u64 = std::env::var("FLOTILLA_SEEDS").map_or(200, |seeds| seeds.parse().unwrap());
    let reached = RULES.map(|_| AtomicU64::new(0));
    let watch = |executed: &Executed| {
        for (count, (_, is_reached)) in reached.iter().zip(RULES) {
            count.fetch_add(is_reached(executed).into(), Relaxed);
        }
    };
    let play = |seed| {
        apart(|| play(seed, |_| {}, watch)).unwrap_or_else(|difference| panic!("seed {seed}: {difference}"))
    };
    let all: Vec<_> = (0..seeds).into_par_iter().map(play).collect();
    let total = |count: fn(&flotilla_engine::Stats) -> u64| all.iter().map(count).sum::<u64>();
    let ways = [total(|s| s.redone), total(|s| s.composed), total(|s| s.speculated), total(|s| s.serial)];
    println!("redone, composed, speculated, serial: {ways:?}; programs: {}", total(|s| s.programs));
    assert!(ways.iter().all(|way| *way > seeds), "every way to a result must be exercised: {ways:?}");
    let reached = Vec::from_iter(RULES.iter().map(|(rule, _)| rule).zip(reached.map(AtomicU64::into_inner)));
    println!("{reached:?}");
    assert!(reached.iter().all(|(_, count)| *count > seeds), "every rule must come up often: {reached:?}");
}

#[test]
fn drafts_that_go_stale_in_every_way_equal_serial_execution() {
    for seed in 0..20 {
        let stats = crate::drafts::play(seed, |_| {})
            .unwrap_or_else(|difference| panic!("seed {seed}: {difference}"));
        assert!(stats.redone > 500 && stats.second_drafts > 0, "{stats:?}");
    }
}

/// A call with no data is always the first of a slot. So workers take those with data down a path that none really takes.
#[test]
fn a_path_that_only_workers_take_is_learned() {
    let (mut duel, contract) = (Duel::new(), Address::repeat_byte(0xc0));
    let is_seen = asm().load(0).ops(&[TIMESTAMP, EQ]);
    duel.install(CHAINS[0], contract, &is_seen.if_zero(asm().log(1)).ops(&[TIMESTAMP]).save(0).0, 0);
    let mut redone = 0;
    for frame in 0..12 {
        if frame % 2 == 1 {
            duel.next_slot();
        }
        let send =
            |number: u8| duel.sign(user(number), call(CHAINS[0], contract, vec![0; number.min(1).into()]));
        let (offer, before) = (Vec::from_iter((0..6).map(send)), duel.parallel.stats().redone);
        duel.frame(&offer);
        redone = duel.parallel.stats().redone - before;
    }
    assert_eq!(redone, 6);
}

/// Each call writes to a key that its contract's counter gives, so no worker's guess is of use.
#[test]
fn a_schedule_spares_the_committer_contended_contracts_whether_related_or_not() {
    for are_related in [false, true] {
        let mut duel = Duel::new();
        let options = Options {
            patience: 0,
            scheduling: Scheduling::Always,
            ..Options::new(NonZeroUsize::new(6).unwrap())
        };
        duel.parallel =
            Engine::parallel(Params { chains: 3, base_fee: 7, ..Params::default() }, options).unwrap();
        let (contracts, shared) =
            ([0xc0, 0xc1, 0xc2, 0xc3].map(Address::repeat_byte), Address::repeat_byte(0xcc));
        let count = || asm().load(0).push(1).ops(&[ADD, DUP1]).save(0).ops(&[CALLER, SWAP1, SSTORE]);
        let relation = asm().ops(&[PUSH0; 5]).address(shared).ops(&[GAS, CALL]);
        let code = if are_related { count().then(relation) } else { count() };
        duel.install(CHAINS[0], shared, &count().0, 0);
        contracts.iter().for_each(|contract| duel.install(CHAINS[0], *contract, &code.0, 0));
        for frame in 0..20 {
            let send = |number: u8| {
                duel.sign(user(number % 16), call(CHAINS[0], contracts[usize::from(number % 4)], Vec::new()))
            };
            let offer = Vec::from_iter((0..100).map(send));
            // The committer refuses it, so nothing may rely on what it would write.
            let early = TxEip1559 { nonce: 1 << 20, ..call(CHAINS[0], contracts[0], Vec::new()) };
            let early = (frame == 19).then(|| signed(user(15), early));
            duel.frame(&Vec::from_iter(early.into_iter().chain(offer)));
        }
        let stats = duel.parallel.stats();
        assert!(stats.speculated >= 1900, "{stats:?}");
    }
}

/// The committer has no room for one transaction, whose count those after it have read in the schedule or the
/// forecast. If it is the first, the call has not written the counter at all.
#[test]
fn a_scheduled_guess_that_saw_a_write_which_never_came_is_not_committed() {
    let ways = [(Scheduling::Always, true), (Scheduling::Forecasts, true), (Scheduling::Forecasts, false)];
    for (place, (scheduling, has_programs)) in
        [0, 5].into_iter().flat_map(|place| ways.map(|way| (place, way)))
    {
        let (mut duel, counter) = (Duel::with(false, scheduling), Address::repeat_byte(0xc0));
        duel.install(CHAINS[0], counter, &asm().load(0).push(1).ops(&[ADD]).save(0).0, 0);
        let offer = |duel: &mut Duel| {
            let gas_limit = |number| if number == place { 200_000 } else { 100_000 };
            let send =
                |number| TxEip1559 { gas_limit: gas_limit(number), ..call(CHAINS[0], counter, Vec::new()) };
            Vec::from_iter((0..12).map(|number| duel.sign(user(number), send(number))))
        };
        if has_programs {
            let lesson = offer(&mut duel);
            duel.frame(&lesson);
        }
        let (offer, limits) = (offer(&mut duel), Limits { transaction_gas: 150_000, ..Limits::NONE });
        let [ours, theirs] = [&mut duel.parallel, &mut duel.serial]
            .map(|engine| engine.execute(&duel.state, &duel.slot, &offer, limits));
        assert_eq!(difference(&ours, &theirs), None);
        let stats = duel.parallel.stats();
        let reruns = if has_programs { stats.composed } else { stats.serial };
        assert_eq!((ours.left_out.len(), reruns), (1, 11 - u64::from(place)));
    }
}
