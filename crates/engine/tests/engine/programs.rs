//! Random contracts on contended state. `FLOTILLA_SEEDS` sets how many networks are tried.

use crate::{
    asm::*,
    duel::{CHAINS, Duel, apart, call, difference, eagerly, user},
    random::play,
    themes::{SUMS, THEMES, Theme, counting_down},
};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, U256};
use alloy_sol_types::SolError;
use flotilla_engine::{Forecasts, Limits, Options, Stats};
use flotilla_machine::{COIN_LOG_ADDRESS, IChains, Outcome};
use flotilla_protocol::{CallKind, Key};
use rayon::prelude::*;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

type Rule = (&'static str, fn(&Outcome) -> bool);

const RULES: [Rule; 5] = [
    ("NoCode", |it| {
        it.executed.journal.iter().any(|call| call.response.output.starts_with(&IChains::NoCode::SELECTOR))
    }),
    ("a sweep", |it| it.executed.journal.iter().any(|call| call.request.kind == CallKind::Sweep)),
    ("a coin log", |it| it.executed.logs.iter().any(|(_, log)| log.address == COIN_LOG_ADDRESS)),
    ("an undone payment", |it| {
        it.executed.journal.iter().any(|call| call.undone.is_some() && !call.request.value.is_zero())
    }),
    ("long revert data", |it| it.executed.output.len() > 1_024),
];

const SUM_RULES: [Rule; 7] = [
    ("a sum leaves zero", |it| moves_a_sum(it, |old, new| old.is_zero() && !new.is_zero())),
    ("a sum reaches zero", |it| moves_a_sum(it, |old, new| !old.is_zero() && new.is_zero())),
    ("a sum ends as it began", |it| moves_a_sum(it, |old, new| old == new)),
    ("a sum overflows", |it| moves_a_sum(it, |old, new| old.leading_ones() > 200 && new.bit_len() < 9)),
    ("a sum underflows", |it| moves_a_sum(it, |old, new| old.bit_len() < 9 && new.leading_ones() > 200)),
    ("a signed sum overflows", |it| moves_a_sum(it, |old, new| old.bit_len() == 255 && new.bit(255))),
    ("a sum is in a journal", |it| {
        it.executed.journal.iter().flat_map(|call| &call.effects.writes).any(|write| is_sum(write.slot))
    }),
];

fn is_sum(slot: U256) -> bool {
    SUMS.contains(&slot.saturating_to())
}

fn moves_a_sum(outcome: &Outcome, is_move: fn(U256, U256) -> bool) -> bool {
    let mut sums =
        outcome.access.touches.iter().filter(|it| matches!(it.key, Key::Storage(_, slot) if is_sum(slot)));
    sums.any(|sum| is_move(sum.before.as_word(), sum.after.as_ref().unwrap_or(&sum.before).as_word()))
}

fn seeds() -> u64 {
    std::env::var("FLOTILLA_SEEDS").map_or(200, |seeds| seeds.parse().unwrap())
}

/// Plays one in `part` of the seeds, and checks that each rule comes up often. Gives what each engine counted.
fn play_networks(theme: Option<Theme>, part: u64, rules: &[Rule]) -> Vec<Stats> {
    let seeds = seeds() / part;
    let reached = Vec::from_iter(rules.iter().map(|(rule, _)| (rule, AtomicU64::new(0))));
    let watch = |outcome: &Outcome| {
        for ((_, count), (_, is_reached)) in reached.iter().zip(rules) {
            count.fetch_add(is_reached(outcome).into(), Relaxed);
        }
    };
    let play = |seed| {
        apart(|| play((seed, theme), |_| {}, watch))
            .unwrap_or_else(|difference| panic!("seed {seed}, {theme:?}: {difference}"))
    };
    let all = (0..seeds).into_par_iter().map(play).collect();
    println!("{theme:?}: {reached:?}");
    assert!(reached.iter().all(|(_, count)| count.load(Relaxed) > seeds), "a rule is rare: {reached:?}");
    all
}

/// Checks that there are more than `least` for each network.
#[track_caller]
fn assert_often(all: &[Stats], least: u64, count: fn(&Stats) -> u64) {
    let each = all.iter().map(count).sum::<u64>() as f64 / all.len() as f64;
    println!("{each} at {}", std::panic::Location::caller());
    assert!(each > least as f64, "only {each} for each network");
}

#[test]
fn random_networks_equal_serial_execution() {
    let all = play_networks(None, 1, &RULES);
    assert_often(&all, 1, |stats| stats.redone);
    assert_often(&all, 1, |stats| stats.composed);
    assert_often(&all, 1, |stats| stats.speculated);
    assert_often(&all, 1, |stats| stats.serial);
    assert_often(&all, 1, |stats| stats.evicted);
}

#[test]
fn networks_with_each_kind_of_contention_equal_serial_execution() {
    for theme in THEMES {
        let all = play_networks(Some(theme), 12, if theme == Theme::Sums { &SUM_RULES } else { &[] });
        assert_often(&all, 20, |stats| stats.composed);
        match theme {
            Theme::Sums => assert_often(&all, 20, |stats| stats.shifted),
            Theme::Scans => assert_often(&all, 20, |stats| stats.joins),
            Theme::Reverts => assert_often(&all, 5, |stats| stats.postponed),
            Theme::Siblings | Theme::Following => {}
        }
    }
}

#[test]
fn transactions_with_nonce_keys_equal_serial_execution() {
    let play = |seed| {
        let theme = [None, Some(Theme::Sums), None, Some(Theme::Reverts), None][(seed % 5) as usize];
        let plays = || {
            let network = play((seed, theme), |_| {}, |_| {})?;
            Ok::<_, String>([network, crate::drafts::play(seed, |_| {})?, crate::hops::play(seed, |_| {})?])
        };
        apart(plays).unwrap_or_else(|difference| panic!("seed {seed}: {difference}"))
    };
    let first = crate::duel::KEYED_SEEDS;
    let all = Vec::from_par_iter((first..first + seeds() / 8).into_par_iter().flat_map_iter(play));
    assert_often(&all, 100, |stats| stats.redone);
    assert_often(&all, 10, |stats| stats.hopped);
    assert_often(&all, 10, |stats| stats.composed);
    assert_often(&all, 10, |stats| stats.speculated);
}

#[test]
fn drafts_that_go_stale_in_every_way_equal_serial_execution() {
    for seed in 0..20 {
        let stats = crate::drafts::play(seed, |_| {})
            .unwrap_or_else(|difference| panic!("seed {seed}: {difference}"));
        assert!(stats.redone > 500 && stats.second_drafts > 0, "{stats:?}");
    }
}

#[test]
fn hops_between_random_paths_equal_serial_execution() {
    let play = |seed| {
        apart(|| crate::hops::play(seed, |_| {}))
            .unwrap_or_else(|difference| panic!("seed {seed}: {difference}"))
    };
    let all = Vec::from_par_iter((0..seeds() / 4).into_par_iter().map(play));
    assert_often(&all, 100, |stats| stats.hopped);
}

#[test]
fn sums_that_go_stale_in_every_way_equal_serial_execution() {
    let play = |seed| {
        apart(|| crate::themes::play_sums(seed, |_| {}))
            .unwrap_or_else(|difference| panic!("seed {seed}: {difference}"))
    };
    assert_often(&Vec::from_par_iter((0..seeds() / 4).into_par_iter().map(play)), 20, |stats| stats.shifted);
}

/// A count is a constant, at a join that an earlier call has left open. With one of these stacks, the constant's register
/// is the very one in which the join expects the count.
#[test]
fn a_constant_that_need_not_move_reaches_its_join() {
    let (mut duel, contract) = (
        Duel::with_options(Options { use_whole_programs: false, join_at_once: true, ..eagerly() }),
        Address::repeat_byte(0xc0),
    );
    for height in 0..20 {
        let argument = || asm().push(4).ops(&[CALLDATALOAD]);
        let count = argument().ops(&[DUP1]).if_zero(asm().log(1).ops(&[POP]).push(3));
        let fork = || asm().load(0).if_zero(asm().log(1));
        duel.install(
            CHAINS[0],
            contract,
            &asm().ops(&vec![PUSH0; height]).then(count).then(fork()).then(fork()).finish(RETURN).0,
            0,
        );
        for count in [2, 0, 2, 0] {
            let input = [&[0; 4][..], &U256::from(count).to_be_bytes::<32>()].concat();
            let offer = [duel.sign(user(0), call(CHAINS[0], contract, input))];
            duel.frame(&offer);
        }
    }
}

/// Sixty payments have 2⁶⁰ paths, and each batch adds to one total.
#[test]
fn a_batch_is_learned_as_a_loop_and_its_total_chains_nothing() {
    let (mut duel, contract) = (Duel::new(), Address::repeat_byte(0xc0));
    let payee = asm().ops(&[DUP1, PUSH0, CALLDATALOAD, ADD, PUSH0, MSTORE]).push(32).ops(&[PUSH0, KECCAK256]);
    let pay = payee.ops(&[DUP1]).push(1).ops(&[AND]).if_zero(asm().log(1)).ops(&[SLOAD, POP]);
    let code = asm().load(0).push(60).ops(&[ADD]).save(0).push(60).then(counting_down(pay));
    duel.install(CHAINS[0], contract, &code.0, 0);
    let mut frame = |frame: u64| {
        let salt = |number| U256::from(frame << 16 | u64::from(number) << 8).to_be_bytes_vec();
        let offer = Vec::from_iter(
            (0..16).map(|number| duel.sign(user(number), call(CHAINS[0], contract, salt(number)))),
        );
        duel.frame(&offer);
        duel.parallel.stats()
    };
    let stats = Vec::from_iter((0..30).map(&mut frame));
    assert_eq!(stats[29].fragments, stats[24].fragments);
    assert_eq!(stats[29].shifted - stats[24].shifted, 5 * 15);
}

/// Each inner call adds to a total and compares it a hundred times.
#[test]
fn sums_are_given_up_in_a_run_that_would_take_too_long_to_note_them() {
    let [outer, inner] = [0xc0, 0xc1].map(Address::repeat_byte);
    let total = asm().load(0).ops(&[PUSH1, 1, ADD, DUP1]).save(0);
    let compare = |code: Asm, bound: u64| code.ops(&[DUP2]).push(bound << 32).ops(&[LT, ADD]);
    let code = (1..=100).fold(total.ops(&[PUSH0]), compare).finish(RETURN);
    let shifted = |calls| {
        let mut duel =
            Duel::with_options(Options { use_whole_programs: false, join_at_once: true, ..eagerly() });
        let repeat = counting_down(asm().call(inner, &[]).ops(&[POP]));
        duel.install(CHAINS[0], outer, &asm().ops(&[PUSH0, CALLDATALOAD]).then(repeat).0, 0);
        duel.install(CHAINS[0], inner, &code.0, 0);
        let mut frame = |calls: u64| {
            let tx = call(CHAINS[0], outer, U256::from(calls).to_be_bytes_vec());
            let offer = [0, 1]
                .map(|number| duel.sign(user(number), TxEip1559 { gas_limit: 5_000_000, ..tx.clone() }));
            duel.frame(&offer);
            duel.parallel.stats()
        };
        let (before, after) = (Vec::from_iter((1..40).map(&mut frame))[38], frame(calls));
        (after.shifted - before.shifted, after.composed - before.composed)
    };
    assert_eq!([50, 720].map(shifted), [(1, 0), (0, 1)]);
}

#[test]
fn programs_in_use_outlast_a_flood_of_others() {
    for use_whole_programs in [true, false] {
        let mut duel =
            Duel::with_options(Options { use_whole_programs, library_bytes: 1 << 20, ..eagerly() });
        let contract = Address::repeat_byte(0xc0);
        duel.install(CHAINS[0], contract, &asm().load(0).ops(&[DUP1, MUL, CALLER, ADD]).save(0).0, 0);
        let mut in_the_machine = |selector: u32| {
            let (offer, before) = (
                [0, 1].map(|number| {
                    duel.sign(user(number), call(CHAINS[0], contract, selector.to_be_bytes().into()))
                }),
                duel.parallel.stats(),
            );
            duel.frame(&offer);
            duel.parallel.stats().serial - before.serial
        };
        in_the_machine(0);
        (1..300).for_each(|other| assert_eq!([other, 0].map(&mut in_the_machine), [1, 0]));
        let stats = duel.parallel.stats();
        assert!(stats.evicted > 50 && stats.redone == 2 * 299 * u64::from(use_whole_programs), "{stats:?}");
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

/// The committer has no room for one transaction, whose count those after it have read in the
/// forecast. If it is the first, the call has not written the counter at all.
#[test]
fn a_forecast_that_saw_a_write_which_never_came_is_not_committed() {
    let ways = [(Forecasts::Always, true), (Forecasts::Always, false)];
    for (place, (forecasts, has_programs)) in
        [0, 5].into_iter().flat_map(|place| ways.map(|way| (place, way)))
    {
        let (mut duel, counter) = (Duel::with(false, forecasts), Address::repeat_byte(0xc0));
        duel.install(
            CHAINS[0],
            counter,
            &asm().load(0).push(1).ops(&[ADD, DUP1]).save(0).finish(RETURN).0,
            0,
        );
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
