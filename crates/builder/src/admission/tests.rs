use super::*;
use crate::testing::pending;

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
