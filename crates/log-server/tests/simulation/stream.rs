//! Receipts that are ahead of the ledger.

use crate::{
    bodies::{Builder, LARGE, SMALL, quiet},
    cut,
    dice::Dice,
    disk::{Files, STAMP},
    for_seeds,
    network::Name,
    rejoin::assert_waits,
    seeds,
    tails::damage_body,
    world::World,
};
use flotilla_log::{Follower, LogClient, Reached, Select};
use flotilla_net::Caller;
use flotilla_protocol::{Event, FrameHash, RedoSource};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// Three hops at their slowest. A record may wait behind others' syncs, and behind the start of a segment.
const SLOWEST_RECEIPT: Duration = Duration::from_millis(3 * 4 + 6 * 3);

pub struct Scene {
    pub world: World,
    pub builder: Builder,
    /// The leader is first.
    pub logs: Vec<Name>,
    pub gateway: LogClient,
    follower: Follower,
    reached: Reached,
}

impl Scene {
    /// With a stream open.
    pub async fn new(dice: Dice, voters: usize) -> Self {
        let (world, builder, logs) = quiet(dice, voters, 0).await;
        let gateway = world.net.connect(Caller::node(world.cluster.node("gateway-0").unwrap()));
        let gateway = LogClient::new(&gateway, world.cluster.clone());
        let follower = gateway.follow_ahead(Select::Frames);
        let mut scene = Self { world, builder, logs, gateway, follower, reached: Reached::default() };
        scene.find(|event| matches!(event, Event::CaughtUp { .. }).then_some(())).await;
        for _ in 0..20 {
            scene.receipt(SMALL).await;
            sleep(Duration::from_millis(25)).await;
        }
        scene
    }

    async fn find<T>(&mut self, pick: impl Fn(Event) -> Option<T>) -> T {
        loop {
            let (index, event) =
                timeout(Duration::from_secs(5), self.follower.next()).await.expect("an event");
            self.reached.pass(index, &event);
            if let Some(found) = pick(event) {
                return found;
            }
        }
    }

    async fn receipt(&mut self, bytes: usize) -> FrameHash {
        self.builder.append(bytes).await;
        self.find(|event| if let Event::Frame(frame) = event { Some(frame.header.hash()) } else { None })
            .await
    }

    /// One that only the first `holders` after the leader have, and that the leader does not hear of.
    pub async fn hidden_receipt(&mut self, holders: usize) -> FrameHash {
        let logs = self.logs.clone();
        cut(
            &self.world,
            |name| **name == *"builder-0",
            |name| logs.contains(name) && !logs[1..=holders].contains(name),
        );
        let frame = self.receipt(SMALL).await;
        assert_eq!(self.gateway.locate(frame).await, Ok(None));
        self.world.net.crash(&"builder-0".into());
        frame
    }

    pub async fn is_in_ledger(&self, frame: FrameHash) -> bool {
        self.world.operator.locate(frame).await.unwrap().is_some()
    }

    /// The frames that a new follower is told to redo.
    pub async fn redo(&self) -> Vec<FrameHash> {
        let mut follower = self.standby().follow(Select::Frames);
        loop {
            if let (_, Event::CaughtUp { redo, .. }) = follower.next().await {
                let sources = redo.iter().flat_map(|redo| redo.sources.iter());
                let frame = |it: &RedoSource| {
                    if let RedoSource::Abandoned { frame, .. } = it { Some(*frame) } else { None }
                };
                return sources.filter_map(frame).collect();
            }
        }
    }

    fn standby(&self) -> LogClient {
        let standby = self.world.net.connect(Caller::node(self.world.cluster.node("builder-1").unwrap()));
        LogClient::new(&standby, self.world.cluster.clone())
    }

    /// Every voter loses power. `meanwhile` may change their disks, and says which start again.
    pub fn cut_power(&mut self, meanwhile: impl Fn(&World, usize, &Name) -> bool) {
        self.logs.iter().for_each(|name| self.world.cut_power(name));
        self.world.calm();
        for (place, name) in self.logs.iter().enumerate() {
            if meanwhile(&self.world, place, name) {
                self.world.start(name);
            }
        }
    }

    /// Waits for a voter to give this reason, and then for the vouch to begin a new branch.
    async fn assert_needs_vouch(&self, why: &str, without: &str) {
        sleep(Duration::from_secs(10)).await;
        let gives =
            |name: &&Name| self.world.ready[*name].reason().is_some_and(|it| it.contains("flotilla vouch"));
        let leader = self.logs.iter().find(gives).expect("a voter that waits");
        assert_waits(&self.world, leader, why).await;
        let awaited = self.world.vouch(&[]).await.unwrap_err().awaited;
        assert!(!awaited.is_empty() && awaited.iter().all(|it| it.name == without));
        assert!(self.world.vouch(&[without]).await.unwrap().may_have_gone_back());
    }
}

#[test]
fn a_leader_that_stands_still_delays_no_frame_or_seal() {
    for_seeds(seeds(0..12), async |dice| {
        let mut scene = Scene::new(dice.clone(), dice.pick(&[3, 5])).await;
        scene.world.net.weather.lock().paused.insert(scene.logs[0].clone());
        // That is twice the builder's window.
        for count in 0..128 {
            let sent = Instant::now();
            if count == 10 {
                scene.builder.appender.seal(scene.builder.tip.plain_seal(0)).await.unwrap();
                let record = scene.builder.tip.seal(0);
                let sealed =
                    |event| if let Event::Sealed { record, .. } = event { Some(record) } else { None };
                assert_eq!(*scene.find(sealed).await, record);
            } else {
                scene.receipt(dice.pick(&[SMALL, LARGE])).await;
            }
            assert!(sent.elapsed() <= SLOWEST_RECEIPT, "item {count} took {:?}", sent.elapsed());
        }
        scene.builder.appender.flush().await.unwrap();
    });
}

#[test]
fn nor_does_another_voter_that_dies_or_falls_silent() {
    for_seeds(seeds(0..12), async |dice| {
        let mut scene = Scene::new(dice.clone(), dice.pick(&[3, 5])).await;
        let victim = scene.logs[1 + dice.index(scene.logs.len() - 1)].clone();
        match dice.chance(0.5) {
            true => scene.world.cut_power(&victim),
            false => _ = scene.world.net.weather.lock().paused.insert(victim),
        }
        // That outlasts every wait for it.
        let began = Instant::now();
        while began.elapsed() < Duration::from_secs(6) {
            let sent = Instant::now();
            scene.receipt(dice.pick(&[SMALL, LARGE])).await;
            assert!(sent.elapsed() <= SLOWEST_RECEIPT, "a frame took {:?}", sent.elapsed());
            let asked = Instant::now();
            scene.gateway.committed().await.unwrap();
            assert!(asked.elapsed() <= SLOWEST_RECEIPT, "a read took {:?}", asked.elapsed());
        }
    });
}

#[test]
fn frames_that_come_faster_than_the_ledger_commits_share_its_entries() {
    for_seeds(seeds(0..4), async |dice| {
        const FRAMES: u64 = 120;
        let mut scene = Scene::new(dice, 3).await;
        let proposals = |scene: &Scene| scene.world.net.calls(&scene.logs[0], "log.propose");
        let before = proposals(&scene);
        for _ in 0..FRAMES {
            scene.builder.append(SMALL).await;
            sleep(Duration::from_millis(3)).await;
        }
        scene.builder.appender.flush().await.unwrap();
        assert!(proposals(&scene) - before <= FRAMES / 2, "{} proposals", proposals(&scene) - before);
    });
}

#[test]
fn a_read_covers_a_receipt_that_the_ledger_lacks() {
    for_seeds(seeds(0..12), async |dice| {
        let voters = dice.pick(&[3, 5]);
        let mut scene = Scene::new(dice, voters).await;
        let frame = scene.hidden_receipt(voters / 2 + 1).await;
        assert_eq!(scene.world.operator.committed().await.unwrap().place, scene.reached.place);
        assert!(!scene.is_in_ledger(frame).await, "the read waited for the ledger");
        sleep(Duration::from_secs(1)).await;
        assert!(scene.is_in_ledger(frame).await, "the stream of a dead builder stayed open");
    });
}

#[test]
fn a_takeover_keeps_it_though_a_minority_that_has_it_is_dead() {
    for_seeds(seeds(0..12), async |dice| {
        let voters = dice.pick(&[3, 5]);
        let mut scene = Scene::new(dice, voters).await;
        let frame = scene.hidden_receipt(voters / 2 + 1).await;
        scene.logs[1..=voters / 2].iter().for_each(|name| scene.world.cut_power(name));
        let asked = Instant::now();
        scene.standby().take_epoch(scene.builder.epoch).await.unwrap();
        assert!(asked.elapsed() < Duration::from_millis(300), "{:?}", asked.elapsed());
        assert!(scene.is_in_ledger(frame).await);
    });
}

#[test]
fn a_reorg_redoes_it() {
    for_seeds(seeds(0..6), async |dice| {
        let mut scene = Scene::new(dice, 5).await;
        let hidden = scene.hidden_receipt(3).await;
        let reorg = scene.world.operator.reorg(0, Vec::new()).await.unwrap();
        assert!(
            matches!(reorg.redo.sources.last(), Some(RedoSource::Abandoned { frame, .. }) if *frame == hidden)
        );
    });
}

#[test]
fn it_outlasts_a_power_cut_with_one_holder_late_and_another_old() {
    for_seeds(seeds(0..12), async |dice| {
        let mut scene = Scene::new(dice.clone(), 5).await;
        let backups = scene.world.backups();
        let frame = scene.hidden_receipt(3).await;
        scene.cut_power(|world, place, name| {
            if place == 2 {
                let files = &mut world.disks[name].lock().files;
                files.clone_from(&backups[name]);
                files.retain(|file, _| file != STAMP || dice.chance(0.5));
            }
            place != 1
        });
        let late = scene.logs[1].clone();
        assert_waits(&scene.world, &scene.logs[0], &format!("waits for {late}")).await;
        scene.world.start(&late);
        assert_eq!(scene.world.wait_for("a leader", |_| true).await.branch, 0);
        assert!(scene.is_in_ledger(frame).await);
    });
}

#[test]
fn voters_whose_disks_all_lack_a_receipt_that_a_gateway_gave_wait_for_a_vouch() {
    for_seeds(seeds(0..6), async |dice| {
        let mut scene = Scene::new(dice, 5).await;
        scene.builder.appender.flush().await.unwrap();
        sleep(Duration::from_millis(50)).await;
        let backups = scene.world.backups();
        scene.hidden_receipt(3).await;
        scene.cut_power(|world, _, name| {
            world.disks[name].lock().files.clone_from(&backups[name]);
            true
        });
        scene.assert_needs_vouch("a frame which gateway-0 saw chosen", "gateway-0").await;
    });
}

/// Raft has no doubt of that voter, since the rest of its disk is proven.
#[test]
fn a_holder_that_has_lost_its_bodies_is_no_witness_that_there_was_no_receipt() {
    for_seeds(seeds(0..6), async |dice| {
        let mut scene = Scene::new(dice, 3).await;
        let frame = scene.hidden_receipt(2).await;
        let [leader, damaged, other] = &scene.logs.clone()[..] else { unreachable!() };
        scene.world.cut_power(other);
        [leader, damaged].into_iter().for_each(|name| scene.world.kill(name));
        scene.world.disks[damaged].lock().files.retain(|file, _| !file.starts_with("bodies"));
        [leader, damaged].into_iter().for_each(|name| scene.world.start(name));
        sleep(Duration::from_secs(10)).await;
        assert!(scene.world.operator.status().await.is_err());
        scene.world.start(other);
        assert_eq!(scene.world.wait_for("a leader", |_| true).await.branch, 0);
        assert!(scene.is_in_ledger(frame).await);
    });
}

/// The disk then looks just as if the crash had come before that write was synced.
#[test]
fn nor_is_one_whose_last_write_of_bodies_is_damaged() {
    for_seeds(seeds(0..6), async |dice| {
        let mut scene = Scene::new(dice.clone(), 3).await;
        let [leader, damaged, other] = &scene.logs.clone()[..] else { unreachable!() };
        let frame = scene.hidden_receipt(2).await;
        scene.world.cut_power(other);
        [leader, damaged].into_iter().for_each(|name| scene.world.kill(name));
        damage_body(&scene.world, damaged, frame);
        [leader, damaged].into_iter().for_each(|name| scene.world.start(name));
        if dice.chance(0.5) {
            sleep(Duration::from_millis(dice.below(2000))).await;
            scene.world.kill(damaged);
            scene.world.start(damaged);
        }
        sleep(Duration::from_secs(10)).await;
        assert!(scene.world.operator.status().await.is_err());
        scene.world.start(other);
        assert_eq!(scene.world.wait_for("a leader", |_| true).await.branch, 0);
        assert!(scene.is_in_ledger(frame).await);
    });
}

#[test]
fn a_crash_between_a_records_sync_and_its_bodys_needs_no_other_voter() {
    for_seeds(seeds(0..6), async |dice| {
        let mut scene = Scene::new(dice, 3).await;
        let [leader, torn, other] = &scene.logs.clone()[..] else { unreachable!() };
        let bodies = |files: &Files| files.clone().into_iter().filter(|(file, _)| file.starts_with("bodies"));
        scene.builder.appender.flush().await.unwrap();
        sleep(Duration::from_millis(50)).await;
        let before = scene.world.backups();
        scene.world.disks[torn].lock().bodies_lag_ms = 1000;
        cut(&scene.world, |name| **name == *"builder-0", |name| name == leader);
        scene.builder.append(SMALL).await;
        sleep(Duration::from_millis(50)).await;
        assert_ne!(scene.world.backups()[torn], before[torn], "it has no record");
        scene.world.net.crash(&"builder-0".into());
        scene.world.cut_power(other);
        [leader, torn].into_iter().for_each(|name| scene.world.kill(name));
        {
            let disk = &mut *scene.world.disks[torn].lock();
            disk.files.retain(|file, _| !file.starts_with("bodies"));
            disk.files.extend(bodies(&before[torn]));
            disk.bodies_lag_ms = 0;
        }
        [leader, torn].into_iter().for_each(|name| scene.world.start(name));
        assert_eq!(scene.world.wait_for("a leader", |_| true).await.branch, 0);
        scene.standby().take_epoch(scene.builder.epoch).await.unwrap();
    });
}

#[test]
fn its_last_holder_may_die_as_soon_as_the_voters_have_met_again() {
    for_seeds(seeds(0..6), async |dice| {
        let mut scene = Scene::new(dice, 3).await;
        let backups = scene.world.backups();
        let frame = scene.hidden_receipt(2).await;
        scene.cut_power(|world, place, name| {
            if place == 2 {
                world.disks[name].lock().files.clone_from(&backups[name]);
            }
            true
        });
        sleep(Duration::from_millis(600)).await;
        scene.world.cut_power(&scene.logs[1]);
        assert_eq!(scene.world.wait_for("a leader", |_| true).await.branch, 0);
        assert!(scene.is_in_ledger(frame).await);
    });
}

/// Raft has no doubt, since the one that rebooted has rejoined through the other two.
#[test]
fn a_stream_with_one_member_rebooted_and_another_dead_closes_on_a_vouch() {
    for_seeds(seeds(0..6), async |dice| {
        let mut scene = Scene::new(dice, 3).await;
        let [leader, rebooted, doomed] = &scene.logs.clone()[..] else { unreachable!() };
        scene.world.net.weather.lock().muted = Some((leader.clone(), "stream.ask"));
        scene.world.cut_power(rebooted);
        scene.world.start(rebooted);
        sleep(Duration::from_secs(3)).await;
        scene.world.cut_power(doomed);
        scene.world.calm();
        scene.assert_needs_vouch(&format!("waits for {doomed}"), doomed).await;
    });
}
