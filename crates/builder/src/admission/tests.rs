use super::*;
use crate::testing::{keyed, pending};

#[test]
fn a_shed_nonce_does_not_strand_its_sender() {
    let now = Instant::now();
    let (mut pool, mut admission) = (Pool::default(), Admission::new(1 << 30, now));
    assert!(admission.check(&pending(1, 0, 0, now), &pool, true).is_err());
    assert!(admission.check(&pending(1, 1, 0, now), &pool, false).is_err(), "it could only wait and expire");
    admission.check(&pending(1, 0, 0, now), &pool, false).unwrap();
    admission.check(&pending(1, 1, 0, now), &pool, false).unwrap();

    pool.insert(pending(2, 1, 0, now)).unwrap();
    admission
        .check(&pending(2, 0, 0, now), &pool, true)
        .expect("the nonce that others wait for is always taken");
}

#[test]
fn a_closed_log_stops_the_gateways_at_once_and_the_pool_after_a_while() {
    let now = Instant::now();
    let mut admission = Admission::new(1 << 30, now);
    let mut at = |seconds, closed| {
        let now = now + Duration::from_secs(seconds);
        admission.tick(closed, now);
        (admission.is_halted(), admission.has_given_up(now))
    };
    assert_eq!([at(0, true), at(3, true)], [(true, false), (true, true)]);
    assert_eq!([at(4, false), at(5, true)], [(false, false), (true, false)]);
}

#[test]
fn a_shed_nonce_refuses_nothing_under_another_key() {
    let now = Instant::now();
    let (pool, mut admission) = (Pool::default(), Admission::new(1 << 30, now));
    admission.note_shed(&keyed(1, 1, 0, now));
    let is_taken = |key| admission.check(&keyed(1, key, 1, now), &pool, false).is_ok();
    assert_eq!([0, 1, 2].map(is_taken), [true, false, true]);
}

#[test]
fn a_shed_copy_of_what_has_run_refuses_nothing() {
    let (now, pool) = (Instant::now(), Pool::default());
    for (key, expected) in [(0, [false, true, false]), (1, [false, true, true])] {
        let is_taken = |next_nonce| {
            let (mut admission, later) = (Admission::new(1 << 30, now), keyed(1, key, 6, now));
            admission.note_shed(&keyed(1, key, 5, now));
            admission.forget_spent(&later, || next_nonce, |_| false);
            admission.check(&later, &pool, false).is_ok()
        };
        assert_eq!([Some(5), Some(6), None].map(is_taken), expected);
    }
}

#[test]
fn an_accounts_keys_share_one_limit_which_keeps_out_neither_its_own_nonces_nor_its_cancels() {
    let now = Instant::now();
    let (mut pool, mut admission) = (Pool::default(), Admission::new(1 << 30, now));
    let firsts = [1, 2, 3, 4].map(|key| keyed(1, key, 0, now).transaction);
    for number in 0..SENDER_LIMIT {
        let mut pending = Pending::new(firsts[number % 4].clone(), 0, now);
        pending.nonce = 1 + number as u64 / 4;
        admission.check(&pending, &pool, false).unwrap();
        pool.insert(pending).unwrap();
    }
    let full = Err(Overload::SenderLimit.retry_in(RETRY_AFTER));
    let mut cancel = keyed(1, 9, 0, now);
    cancel.lane = Lane::PRIORITY;
    for taken in [cancel, keyed(1, 0, 0, now), keyed(1, 2, 0, now), keyed(3, 9, 0, now)] {
        admission.check(&taken, &pool, false).unwrap();
    }
    for refused in [keyed(1, 9, 0, now), keyed(1, 1, 1 << 20, now)] {
        assert_eq!(admission.check(&refused, &pool, false), full);
    }
}
