//! A gateway whose builder is too slow to report its backlog, on a simulated clock.

use super::{Marks, Outcome, Pending, tests::hash};
use crate::fixtures::{SIGNER, transaction};
use flotilla_protocol::{
    Overload, Refusal,
    rpc::builder::{Backlog, Pressure},
};
use std::time::{Duration, Instant};
use tokio::sync::oneshot::Receiver;

const MS: Duration = Duration::from_millis(1);

struct Gateway {
    pending: Pending,
    now: Instant,
    nonces: std::ops::RangeFrom<u64>,
    /// With their nonces, and when they came.
    unanswered: Vec<(u64, Instant, Receiver<Outcome>)>,
}

impl Gateway {
    /// It has been serving a send every 10 ms.
    fn new() -> Self {
        let mut gateway =
            Self { pending: Pending::default(), now: Instant::now(), nonces: 0.., unanswered: Vec::new() };
        for _ in 0..200 {
            gateway.offer(10, 1, Some(Pressure::default()));
            let (nonce, ..) = gateway.unanswered.remove(0);
            drop(gateway.pending.executed(&hash(nonce), (None, false), gateway.now));
        }
        gateway
    }

    /// Offers `sends` every 10 ms, forwards them, and says how many it took. None gets an answer.
    fn offer(&mut self, millis: u32, sends: usize, report: Option<Pressure>) -> usize {
        let before = self.unanswered.len();
        for _ in 0..millis / 10 {
            self.now += 10 * MS;
            report.iter().for_each(|report| self.pending.hear(0, report.clone(), Duration::ZERO, self.now));
            for nonce in self.nonces.by_ref().take(sends) {
                let sent = transaction(nonce);
                if let Ok(outcome) = self.pending.admit(sent.clone(), &Marks::of(&sent), self.now) {
                    self.pending.take_unrecovered(1, self.now);
                    self.pending.recovered(sent.hash, Some(SIGNER));
                    self.unanswered.push((nonce, self.now, outcome));
                }
            }
            self.pending.take_batch(0, usize::MAX, self.now);
        }
        self.unanswered.len() - before
    }

    /// The ages of the sends that a takeover now refuses.
    fn take_over(&mut self) -> Vec<Duration> {
        self.pending.reroute(1);
        self.pending.shed_surge(self.now);
        let refused = self.unanswered.iter_mut().filter_map(|(_, since, outcome)| {
            matches!(outcome.try_recv(), Ok(Outcome::Refused(Refusal::Overloaded { .. })))
                .then(|| self.now - *since)
        });
        refused.collect()
    }
}

fn recovering() -> Option<Pressure> {
    Some(Pressure { is_recovering: true, ..Pressure::default() })
}

#[test]
fn twice_the_usual_load_waits_out_a_takeover_or_an_election() {
    for report in [None, recovering()] {
        let mut gateway = Gateway::new();
        assert_eq!(gateway.offer(2_000, 2, report), 400);
        assert!(gateway.take_over().is_empty());
    }
}

#[test]
fn a_surge_is_refused_on_arrival_though_no_line_reports_a_wait() {
    for report in [None, recovering()] {
        let mut gateway = Gateway::new();
        assert!(gateway.offer(500, 20, report.clone()) <= 900);
        assert!(gateway.offer(1_000, 20, report) <= 300);
    }
}

#[test]
fn any_number_may_wait_for_an_earlier_nonce() {
    let parked = Pressure { parked: 2_000, ..Pressure::default() };
    assert_eq!(Gateway::new().offer(1_000, 20, Some(parked)), 2_000);
}

#[test]
fn and_are_no_backlog_between_their_leaving_the_builder_and_their_answers() {
    let mut gateway = Gateway::new();
    gateway.offer(4_000, 5, Some(Pressure { parked: 2_000, ..Pressure::default() }));
    assert_eq!(gateway.offer(100, 1, Some(Pressure::default())), 10);
}

#[test]
fn a_send_is_turned_away_early_only_if_it_is_new_and_would_be_refused() {
    let mut gateway = Gateway::new();
    let mut is_turned_away = |nonce, surge_ms| {
        gateway.offer(surge_ms, 20, Some(Pressure::default()));
        let (sent, Gateway { pending, now, .. }) = (transaction(nonce), &mut gateway);
        pending.turn_away(&sent.hash, &Marks::of(&sent), sent.raw.len(), *now).is_some()
    };
    let sends = [(9_999, 0), (9_999, 1_000), (200, 0)];
    assert_eq!(sends.map(|(nonce, surge_ms)| is_turned_away(nonce, surge_ms)), [false, true, false]);
}

#[test]
fn what_swamped_one_builder_is_not_passed_to_the_next_after_its_deadline() {
    let mut gateway = Gateway::new();
    let taken = gateway.offer(900, 20, None);
    let refused = gateway.take_over();
    assert!(refused.len() == 600 && refused.iter().all(|age| *age >= 600 * MS), "{}", refused.len());
    assert_eq!(gateway.pending.take_batch(1, usize::MAX, gateway.now).len(), taken - refused.len());
}

#[test]
fn but_not_if_it_may_be_in_a_frame_that_the_gateway_skipped() {
    let mut gateway = Gateway::new();
    gateway.offer(900, 20, None);
    gateway.pending.skipped_frames();
    assert!(gateway.take_over().is_empty());
}

#[test]
fn the_places_of_sends_that_met_their_deadline_are_not_given_out_again() {
    let mut gateway = Gateway::new();
    gateway.offer(300, 20, Some(Pressure::default()));
    gateway.offer(10, 0, Some(Pressure { backlog: Backlog::common(5_000 * MS), ..Pressure::default() }));
    for (nonce, ..) in &gateway.unanswered {
        gateway.pending.refused(0, hash(*nonce), Overload::Execution.retry_in(MS));
    }
    assert!(gateway.offer(100, 20, Some(Pressure::default())) < 10);
}
