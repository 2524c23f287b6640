use super::*;
use crate::testing::{pending, sign};
use alloy_primitives::{Address, U160};
use flotilla_engine::LeftOut;
use flotilla_protocol::Transaction;

const FRAME: Duration = Duration::from_millis(10);
/// A frame's worth, which makes 20,000 a second.
const CAPACITY: usize = 200;

struct Rig {
    now: Instant,
    pool: Pool,
    admission: Admission,
    template: Transaction,
    senders: u64,
}

#[derive(Debug, Default)]
struct Tally {
    served: usize,
    refused: usize,
    longest_wait: Duration,
}

impl Rig {
    fn new() -> Self {
        let now = Instant::now();
        let template = Transaction::clone(&sign(1, 0, Address::ZERO, 0));
        Self { now, pool: Pool::default(), admission: Admission::new(1 << 30, now), template, senders: 0 }
    }

    /// Returns how many were refused.
    fn arrive(&mut self, each: usize) -> usize {
        let mut refused = 0;
        for _ in 0..each {
            self.senders += 1;
            let transaction =
                Transaction { signer: U160::from(self.senders).into(), ..self.template.clone() };
            let pending = Pending::new(transaction.into(), 0, self.now);
            match self.admission.check(&pending, &self.pool, false) {
                Ok(()) => _ = self.pool.insert(pending).unwrap(),
                Err(_) => refused += 1,
            }
        }
        refused
    }

    fn offer(&mut self, frames: usize, each: usize) -> Tally {
        let mut tally = Tally::default();
        for _ in 0..frames {
            self.now += FRAME;
            tally.refused += self.arrive(each);
            self.admission.tick(self.now);
            let offer = self.pool.offer();
            let left_out =
                (CAPACITY..offer.transactions.len()).map(|place| (place, LeftOut::NoRoom)).collect();
            let served = self.pool.settle(offer, left_out, self.now).included;
            self.admission.record(served.len(), self.pool.runnable());
            tally.served += served.len();
            tally.longest_wait =
                served.iter().map(|pending| self.now - pending.arrived).fold(tally.longest_wait, Ord::max);
        }
        tally
    }
}

#[test]
fn a_backlog_that_drains_is_never_shed() {
    let mut rig = Rig::new();
    let refused = rig.offer(1, 300 * CAPACITY).refused + rig.offer(1_600, CAPACITY * 4 / 5).refused;
    assert_eq!((refused, rig.pool.len()), (0, 0));
}

#[test]
fn at_three_times_capacity_it_serves_all_that_it_can_promptly_and_then_recovers() {
    let mut rig = Rig::new();
    assert_eq!(rig.offer(400, 3 * CAPACITY).served, 400 * CAPACITY);
    let steady = rig.offer(400, 3 * CAPACITY);
    assert_eq!(steady.served, 400 * CAPACITY);
    assert!(steady.longest_wait <= TARGET_WAIT + FRAME, "{steady:?}");

    rig.offer(100, CAPACITY / 2);
    assert!(!rig.admission.is_shedding());
    assert_eq!(rig.offer(1, 100 * CAPACITY).refused, 0);
}

#[test]
fn a_shed_nonce_does_not_strand_its_sender() {
    let Rig { now, mut pool, mut admission, .. } = Rig::new();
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
fn a_storm_on_one_contract_is_shed_before_anything_else() {
    let mut rig = Rig::new();
    let (storm, bystander) =
        (rig.template.clone(), Transaction::clone(&sign(1, 0, Address::repeat_byte(1), 0)));
    let mut frames = |count| {
        let mut refused = [0, 0];
        for _ in 0..count {
            rig.template = storm.clone();
            refused[0] += rig.arrive(2 * CAPACITY);
            rig.template = bystander.clone();
            refused[1] += rig.offer(1, CAPACITY / 2).refused;
        }
        refused
    };
    frames(400);
    assert_eq!(frames(400), [400 * (3 * CAPACITY / 2), 0]);
}
