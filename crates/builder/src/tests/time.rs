//! Timestamps and rules, with clocks that are wrong.

use super::*;
use flotilla_net::{WallClock, control::SkewClock};
use flotilla_protocol::{Branch, Rules};

const YEAR: i64 = 365 * 24 * 3600;
const VOTERS: [&str; 3] = ["log-0", "log-1", "log-2"];

fn now() -> u64 {
    WallClock::default().now().as_secs()
}

async fn skew(log: &TestLog, node: &str, seconds: i64) {
    let peer = log.nodes.operator().peer(log.nodes.cluster.node(node).unwrap());
    assert!(peer.call(&SkewClock { seconds }, PATIENCE).await.unwrap());
}

impl Rig {
    async fn skew(&self, node: &str, seconds: i64) {
        skew(&self.log, node, seconds).await;
    }

    async fn skew_all(&self, seconds: i64) {
        for node in VOTERS.into_iter().chain(["builder-0", "chain-0"]) {
            self.skew(node, seconds).await;
        }
    }

    /// As the operator does after a stop.
    async fn move_time(&self, ahead: i64) {
        self.skew_all(ahead).await;
        let time = Duration::from_secs(now() + ahead as u64);
        assert_eq!(self.log.operator().vouch_for_time(time).await, Ok(true));
    }

    async fn assert_time_passes(&mut self) {
        let later = now() + 3;
        self.follow_until(|rig| rig.opened.last().unwrap().timestamp >= later).await;
        assert!(self.opened.last().unwrap().timestamp <= now(), "time has jumped ahead");
    }

    /// Long enough for the builder to have read the clocks again.
    async fn settle(&self) {
        tokio::time::sleep(Duration::from_secs(2)).await;
    }

    fn slot(&self, at: &Position) -> &SlotEnv {
        self.opened.iter().find(|env| (env.branch, env.slot) == (at.branch, at.slot)).unwrap()
    }

    /// Reorgs to before the first receipt, and gives the new branch.
    async fn revoke_all(&self) -> Branch {
        let (operator, first) = (self.log.operator(), self.receipts[0].1.slot);
        loop {
            // A seal may come between the two, and leave the reorg too shallow.
            let sealed = operator.status().await.unwrap().sealed;
            let reorg = operator.reorg(sealed + 1 - first, Vec::new()).await.unwrap();
            if reorg.fork.slot() < first {
                return reorg.open.branch;
            }
        }
    }

    /// Executes the next payment, and gives its slot.
    async fn pay(&mut self, user: u8) -> SlotEnv {
        let payment = [payment(user, 0)];
        self.submit(&payment);
        self.follow_until(|rig| rig.receipts.iter().any(|(hash, ..)| *hash == payment[0].hash)).await;
        self.opened.last().unwrap().clone()
    }

    fn pay_until(&self, user: u8, expiry: Duration) {
        let expires_at_ms = Some(expiry.as_millis() as u64);
        let payment = Submission { expires_at_ms, ..testing::submission(&payment(user, 0)) };
        self.forward(vec![payment]);
    }

    fn has_reached(&self, time: Duration) -> bool {
        self.opened.last().is_some_and(|open| Duration::from_secs(open.timestamp) >= time)
    }

    /// The slots that open with `node`'s clock wrong keep to the true time.
    async fn assert_unmoved_by(&mut self, node: &str) {
        for seconds in [YEAR, -YEAR] {
            self.skew(node, seconds).await;
            let later = now() + 2;
            self.follow_until(|rig| rig.opened.last().unwrap().timestamp >= later).await;
            assert!(self.opened.last().unwrap().timestamp <= now(), "{node} was {seconds} s off");
        }
        self.skew(node, 0).await;
    }
}

fn slots_of(slot_ms: u64) -> Params {
    Params { slot_ms, max_unfinal_slots: 1024, ..Params::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_one_clock_moves_or_stops_the_timestamp() {
    let mut rig = Rig::start(Params { timestamp: now() + YEAR as u64, ..slots_of(200) }, 1).await;
    let leader = rig.log.leader().await;
    for node in ["builder-0", &leader] {
        rig.assert_unmoved_by(node).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_the_leaders_while_another_voter_is_down() {
    let mut rig = Rig::start(slots_of(200), 1).await;
    let leader = rig.log.leader().await;
    rig.log.stop_node(VOTERS.into_iter().find(|voter| *voter != leader).unwrap()).await;
    rig.assert_unmoved_by(&leader).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_a_machine_that_has_the_builder_and_one_of_the_two_voters_left() {
    let mut rig = Rig::start(slots_of(200), 1).await;
    let leader = rig.log.leader().await;
    rig.log.stop_node(VOTERS.into_iter().find(|voter| *voter != leader).unwrap()).await;
    for node in ["builder-0", &leader] {
        rig.skew(node, YEAR).await;
    }
    rig.settle().await;
    let later = now() + 1;
    rig.follow_until(|rig| rig.opened.last().unwrap().timestamp >= later).await;
    assert!(rig.opened.last().unwrap().timestamp <= now());
}

/// To the builder, a jump in time is the same as a stop.
#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_gets_a_new_slot_if_the_open_one_is_old() {
    let mut rig = Rig::start(slots_of(3_600_000), 1).await;
    // The last pays on the second's chain. One that shared no key with the redo might pass it, in its old slot.
    for (user, stopped) in [(1, 0), (2, 30), (4, 60)] {
        rig.move_time(stopped).await;
        rig.settle().await;
        if user == 4 {
            rig.log.operator().reorg(1, Vec::new()).await.unwrap();
        }
        let sent = now() + stopped as u64;
        assert!(rig.pay(user).await.timestamp + 15 >= sent, "after {stopped} s");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn redone_transactions_get_the_timestamps_that_they_had() {
    assert_timestamps_survive_a_reorg(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn they_get_them_though_the_clocks_have_been_set_back_since() {
    assert_timestamps_survive_a_reorg(3_600).await;
}

/// Every clock is `ahead` until just before the reorg.
async fn assert_timestamps_survive_a_reorg(ahead: i64) {
    let mut rig = Rig::start(slots_of(1_500), 1).await;
    rig.move_time(ahead).await;
    let skewed = now() + ahead as u64;
    rig.follow_until(|rig| rig.opened.last().is_some_and(|env| env.timestamp >= skewed)).await;
    let timestamps = |rig: &Rig, receipts: &[(TxHash, Position, LogIndex)]| {
        Vec::from_iter(receipts.iter().map(|(hash, at, _)| (*hash, rig.slot(at).timestamp)))
    };
    for user in 1..=3 {
        let slot = rig.pay(user).await.slot;
        rig.follow_until(|rig| rig.sealed >= slot).await;
    }
    rig.move_time(0).await;
    let branch = rig.revoke_all().await;
    rig.follow_until(|rig| rig.receipts.iter().filter(|(_, at, _)| at.branch == branch).count() == 3).await;

    let [old, new] = [0, rig.receipts.len() - 3].map(|first| timestamps(&rig, &rig.receipts[first..][..3]));
    assert!(old[0].1 < old[1].1 && old[1].1 < old[2].1);
    assert_eq!(old, new);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_network_with_a_future_timestamp_is_cut_over_and_runs() {
    let timestamp = now() + YEAR as u64;
    let mut rig = Rig::start(Params { rules: Rules::V1, timestamp, ..slots_of(200) }, 1).await;
    let slot = rig.pay(1).await;
    assert_eq!((rig.opened[0].rules, slot.timestamp), (Rules::V6, timestamp));
    rig.follow_until(|rig| rig.sealed > slot.slot + 2).await;
    assert_eq!(rig.lease.epoch, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_builder_stops_at_rules_that_it_does_not_know() {
    let rules = Rules::NEWEST.next();
    let log = TestLog::start(Params { rules, ..Params::default() }, specs(Role::Builder, 1)).await;
    let stopped = timeout(PATIENCE, crate::run(log.nodes.node("builder-0"))).await.unwrap().unwrap_err();
    assert!(matches!(stopped, crate::Error::Rules(unknown) if unknown.0 == rules), "{stopped}");
}

#[tokio::test(flavor = "multi_thread")]
async fn each_slot_opens_with_a_salt_of_its_own() {
    let mut rig = Rig::start(slots_of(200), 1).await;
    rig.follow_until(|rig| rig.opened.len() >= 4).await;
    let salts = std::collections::BTreeSet::from_iter(rig.opened.iter().map(|slot| slot.salt));
    assert_eq!(salts.len(), rig.opened.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_clocks_on_two_voters_or_everywhere_neither_move_nor_stop_the_timestamp() {
    for seconds in [YEAR, -YEAR] {
        let mut rig = Rig::start(slots_of(200), 1).await;
        for voter in &VOTERS[..2] {
            rig.skew(voter, seconds).await;
        }
        rig.assert_time_passes().await;
        rig.skew_all(seconds).await;
        rig.assert_time_passes().await;
        let (builder, epoch) = (rig.builders.remove("builder-0").unwrap(), rig.lease.epoch);
        builder.abort();
        _ = builder.await;
        tokio::spawn(super::run(rig.log.nodes.node("builder-0")));
        rig.follow_until(|rig| rig.lease.epoch > epoch).await;
        rig.assert_time_passes().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn builders_wait_and_say_why_while_a_gap_in_time_is_not_confirmed() {
    let mut rig = Rig::start(slots_of(200), 2).await;
    rig.assert_time_passes().await;
    let stopped = rig.builders.remove("builder-1").unwrap();
    stopped.abort();
    _ = stopped.await;
    for voter in VOTERS {
        rig.log.stop_node(voter).await;
    }
    rig.log.clock_skew = YEAR;
    rig.log.start_all().await;
    let node = rig.log.nodes.node("builder-1");
    let ready = node.ready.clone();
    tokio::spawn(super::run(node));
    let explains = async {
        while !ready.reason().is_some_and(|reason| reason.contains("vouch --time")) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(PATIENCE, explains).await.expect("its reason");
    let mut standings = Vec::new();
    for _ in 0..2 {
        rig.settle().await;
        let status = rig.log.operator().status().await.unwrap();
        standings.push((status.sealed, status.lease.epoch));
    }
    assert_eq!(standings[0], standings[1], "the builder that ran on must wait too");

    for voter in VOTERS {
        rig.skew(voter, 0).await;
    }
    timeout(PATIENCE, ready.wait()).await.expect("it follows the log");
    rig.assert_time_passes().await;
}

/// The builder runs a payment while the log is down, and that stays down until past the payment's expiry. Gives that
/// expiry, once a slot with a later timestamp has opened.
async fn outlast_an_expiry(life: Duration) -> (Rig, Duration) {
    let mut rig = Rig::start(slots_of(1_000), 1).await;
    rig.pay(1).await;
    for voter in VOTERS {
        rig.log.stop_node(voter).await;
    }
    let expiry = WallClock::default().now() + life;
    rig.pay_until(2, expiry);
    tokio::time::sleep(life + Duration::from_secs(2)).await;
    rig.log.start_all().await;
    rig.follow_until(|rig| rig.has_reached(expiry)).await;
    (rig, expiry)
}

/// On a busy machine a payment may expire before it runs.
fn lives() -> [Duration; 3] {
    [1, 4, 16].map(Duration::from_secs)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_receipt_follows_a_timestamp_past_the_expiry_after_an_outage_or_in_a_redo() {
    for life in lives() {
        let (mut rig, expiry) = outlast_an_expiry(life).await;
        let paid = rig.receipts.len();
        rig.pay(3).await;
        assert_eq!(rig.receipts.len(), paid + 1);

        let branch = rig.revoke_all().await;
        rig.follow_until(|rig| rig.opened.last().unwrap().branch == branch && rig.has_reached(expiry)).await;
        assert_eq!(rig.receipts.iter().filter(|(_, at, _)| at.branch == branch).count(), paid);
        if paid == 2 {
            return;
        }
    }
    panic!("the payment never ran");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_timestamp_past_the_expiry_refuses_a_send_though_the_builders_clock_is_behind() {
    let mut rig = Rig::start(slots_of(200), 1).await;
    let expiry = Duration::from_secs(now() + 1_800);
    rig.move_time(3_600).await;
    rig.follow_until(|rig| rig.has_reached(expiry)).await;
    rig.pay_until(1, expiry);
    assert_eq!(rig.refusals(0).await.refusals, [(payment(1, 0).hash, Refusal::Expired)]);

    rig.pay_until(2, expiry + Duration::from_secs(3_600));
    rig.follow_until(|rig| !rig.receipts.is_empty()).await;
    assert_eq!(rig.receipts[0].0, payment(2, 0).hash);
}
