//! Signed expiries in a redo.

use super::*;
use crate::testing::sign_expiring;

/// What runs in a slot with this timestamp, of a competing and a revoked transaction with this expiry.
fn runs(timestamp: u64, at_ms: u64) -> [bool; 2] {
    let [competing, revoked] = [0, 2].map(|user| sign_expiring(user, 0, at_ms));
    let mut bench = Bench { timestamp, ..idle() };
    bench.abandon_for(std::slice::from_ref(&competing), &[frame_of(&[(revoked.clone(), 25_300)])]);
    bench.handle(Input::Time(Clock::new(Duration::from_secs(5), bench.now)));
    bench.load_all();
    bench.finish(&[]);
    [competing, revoked].map(|it| bench.executed.contains(&it.hash))
}

#[test]
fn a_redo_runs_nothing_under_a_timestamp_that_has_reached_its_expiry() {
    const FUTURE: u64 = 1 << 40;
    assert_eq!(runs(FUTURE, FUTURE * 1000 + 1), [true; 2]);
    assert_eq!(runs(FUTURE, FUTURE * 1000), [false; 2]);
}

#[test]
fn an_expiry_that_only_the_clock_has_passed_stops_a_competing_transaction_but_no_revoked_one() {
    assert_eq!(runs(1, 2_000), [false, true]);
    assert_eq!(runs(1, 9_000), [true; 2], "only this machine's clock has passed it");
}
