//! The load generator's traffic, on Uniswap's own bytecode.

use crate::{
    duel::{Cache, difference, eager},
    market::Market,
};
use flotilla_engine::{Engine, LeftOut, Limits, Options, Stats};
use flotilla_load::Workload;
use flotilla_protocol::Key;
use std::{collections::HashSet, num::NonZeroUsize, time::Duration};

fn play(users: u32, frame: usize, mix: &str) -> Stats {
    let phase = "seconds = 1\nrate = 6000\nuser_skew = 0.8\nrecipient_skew = 1.0\nchain_skew = 0.6\ncold_share = 0.02";
    let text =
        format!("name = 'test'\nseed = 1\nchains = 6\nusers = {users}\n[[phase]]\n{phase}\nmix = [{mix}]");
    let mut market = Market::open(Workload::parse(&text).unwrap());
    let (mut parallel, mut serial) = (eager(&market.params), Engine::serial(market.params.clone()));
    for number in 0..6000 / frame {
        let offer = market.offer(frame);
        let [ours, theirs] = [&mut parallel, &mut serial]
            .map(|engine| engine.execute(&market.state(), &market.slot, &offer, Limits::NONE));
        assert_eq!(difference(&ours, &theirs), None, "frame {number}");
        assert_eq!(theirs.batch.transactions.len(), frame);
        market.apply(&theirs.batch);
        parallel.wait_for_background();
        if number % 4 == 3 {
            market.next_slot();
        }
    }
    let stats = parallel.stats();
    assert_eq!(stats.rejected_traces, 0);
    stats
}

fn assert_mostly_by_programs(stats: Stats) {
    assert!(stats.redone + stats.composed > 2 * (stats.speculated + stats.serial), "{stats:?}");
}

fn pool_mix(version: &str) -> String {
    let pool = format!("pool = {{ chain = 2, version = '{version}' }}");
    format!(
        "{{ kind = 'swap', share = 0.4, slippage_bps = 3, {pool} }},
         {{ kind = 'cross_swap', share = 0.3, span = [2, 5], slippage_bps = 100, fail_share = 0.1, undeclared_share = 0.1, {pool} }},
         {{ kind = 'cross_arbitrage', share = 0.1, span = [2, 3], fail_share = 0.1, {pool} }},
         {{ kind = 'add_liquidity', share = 0.1, {pool} }},
         {{ kind = 'remove_liquidity', share = 0.1, {pool} }}"
    )
}

#[test]
fn swaps_liquidity_changes_and_crossings_on_one_v2_pool() {
    assert_mostly_by_programs(play(200, 100, &pool_mix("v2")));
}

#[test]
fn swaps_liquidity_changes_and_crossings_on_one_v3_pool() {
    assert_mostly_by_programs(play(200, 100, &pool_mix("v3")));
}

/// `bots.toml` needs about 500 fragments. If they do not fit, the library is emptied and refilled every few seconds.
#[test]
fn arbitrage_leaves_the_library_room_for_a_thousand_paths() {
    let mix = "{ kind = 'cross_arbitrage', share = 1.0, span = [2, 5], fail_share = 0.7, pool = { chain = 2, version = 'v3' } }";
    let stats = play(200, 100, mix);
    assert!(stats.fragments > 20 && 1000 * stats.fragment_bytes / stats.fragments < 256 << 20, "{stats:?}");
}

#[test]
fn payments_and_deployments() {
    assert_mostly_by_programs(play(
        200,
        100,
        "{ kind = 'cross_payment', share = 0.4, span = [2, 5], fail_share = 0.1, undeclared_share = 0.1 },
         { kind = 'token_transfer', share = 0.3 }, { kind = 'transfer', share = 0.28 }, { kind = 'deploy', share = 0.02 }",
    ));
}

#[test]
fn senders_with_a_thousand_transactions_in_one_call() {
    let stats = play(2, 2000, "{ kind = 'swap', share = 0.5 }, { kind = 'token_transfer', share = 0.5 }");
    assert!(stats.redone > 1000, "{stats:?}");
}

#[test]
fn calls_large_enough_for_threads_to_share_one_chains_keys() {
    let mix =
        "{ kind = 'token_transfer', share = 0.5 }, { kind = 'cross_payment', share = 0.5, span = [4, 5] }";
    let stats = play(20_000, 3000, mix);
    assert!(stats.redone > 1000, "{stats:?}");
}

#[test]
fn tidewater_from_an_empty_cache() {
    let mut workload = Workload::parse(include_str!("../../../../workloads/tidewater.toml")).unwrap();
    workload.scale(0.01);
    let mut market = Market::open(workload);
    let (mut parallel, mut serial) = (eager(&market.params), Engine::serial(market.params.clone()));
    let (mut fetched, mut offer) = (HashSet::new(), Vec::new());
    for number in 0..150 {
        offer.extend(market.offer(200));
        let outcome = parallel.execute(&Cache(&market.state(), &fetched), &market.slot, &offer, Limits::NONE);
        let published: Vec<_> =
            outcome.batch.transactions.iter().map(|included| included.transaction.clone()).collect();
        assert!(
            outcome.batch == serial.execute(&market.state(), &market.slot, &published, Limits::NONE).batch
        );
        market.apply(&outcome.batch);
        fetched.extend(
            outcome
                .batch
                .changes
                .iter()
                .flat_map(|(chain, changes)| changes.writes.iter().map(|(key, _)| (*chain, *key))),
        );
        offer = outcome.left_out.iter().map(|(index, _)| offer[*index].clone()).collect();
        for (_, why) in outcome.left_out {
            match why {
                LeftOut::Missing(keys) => fetched.extend(keys),
                why => assert_eq!(why, LeftOut::Behind),
            }
        }
        parallel.wait_for_background();
        if number % 25 == 24 {
            market.next_slot();
        }
    }
    // Calls to `run` of one length have several layouts, which must not lead to a program for each amount.
    assert!(parallel.stats().programs < 200, "{:?}", parallel.stats());
    assert_mostly_by_programs(parallel.stats());
}

/// Calls are short of time and offers have gaps, so every way to a result meets transactions that are left out.
#[test]
fn bots_in_calls_that_leave_transactions_out() {
    let stats = bots_with_gaps();
    assert!(stats.composed > 2 * stats.serial && stats.postponed > 500, "{stats:?}");
}

fn bots_with_gaps() -> Stats {
    let mut workload = Workload::parse(include_str!("../../../../workloads/bots.toml")).unwrap();
    workload.scale(0.005);
    let mut market = Market::open(workload);
    let options = Options { patience: 0, ..Options::new(NonZeroUsize::new(6).unwrap()) };
    let mut parallel = Engine::parallel(market.params.clone(), options).unwrap();
    let (mut serial, mut waiting) = (Engine::serial(market.params.clone()), Vec::new());
    for number in 0..60 {
        waiting.extend(market.offer(200usize.saturating_sub(waiting.len())));
        let limits =
            Limits { time: Duration::from_millis([1000, 1000, 1000, 3][number % 4]), ..Limits::NONE };
        // Some come ahead of their senders' earlier ones, and all of those come again.
        let offer = [&waiting[waiting.len() - 40..], &waiting[..]].concat();
        let outcome = parallel.execute(&market.state(), &market.slot, &offer, limits);
        let published = Vec::from_iter(outcome.batch.transactions.iter().map(|it| it.transaction.clone()));
        let expected = serial.execute(&market.state(), &market.slot, &published, Limits::NONE);
        assert!(outcome.batch == expected.batch, "frame {number}");
        market.apply(&outcome.batch);
        waiting.retain(|transaction| !published.iter().any(|it| it.hash == transaction.hash));
        parallel.wait_for_background();
        if number % 10 == 9 {
            market.next_slot();
        }
    }
    assert_eq!(parallel.stats().rejected_traces, 0);
    parallel.stats()
}

#[test]
fn a_scout_foresees_the_keys_of_tidewaters_traffic() {
    let mut workload = Workload::parse(include_str!("../../../../workloads/tidewater.toml")).unwrap();
    workload.scale(0.01);
    let mut market = Market::open(workload);
    let mut engine = eager(&market.params);
    let mut scout = engine.scout();
    let (mut used, mut foreseen, mut needless, mut misses) = (HashSet::new(), 0, 0, 0);
    for number in 0..150 {
        let (offer, mut keys) = (market.offer(200), Vec::new());
        scout.keys(offer.iter().map(|transaction| &**transaction), usize::MAX, &mut keys);
        let batch = engine.execute(&market.state(), &market.slot, &offer, Limits::NONE).batch;
        let read = batch.changes.iter().flat_map(|(chain, changes)| changes.keys().map(|key| (*chain, *key)));
        let new: HashSet<_> =
            read.filter(|place| !matches!(place.1, Key::Code(_)) && used.insert(*place)).collect();
        if number >= 120 {
            foreseen += new.iter().filter(|place| keys.contains(place)).count();
            misses += new.iter().filter(|place| !keys.contains(place)).count();
            needless += keys.iter().filter(|place| !used.contains(place)).count();
        }
        market.apply(&batch);
        engine.wait_for_background();
    }
    println!(
        "of the keys read for the first time, {foreseen} were foreseen and {misses} not; {needless} were needless"
    );
    assert!(misses * 50 < foreseen && needless * 50 < foreseen);
}
