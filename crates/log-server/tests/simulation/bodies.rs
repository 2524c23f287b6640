//! A body's way to the log's nodes, and what its commit waits for.

use crate::{
    cut,
    dice::Dice,
    for_seeds,
    network::Name,
    rejoin::more_receipts,
    replica::Replica,
    seeds, storms_in,
    world::{ALL, World},
};
use bytes::Bytes;
use flotilla_log::{
    Appender, LogClient, Select, Status,
    body::Body,
    ledger::Item,
    messages::{Offer, PutShare},
    shares::Share,
};
use flotilla_log_server::testing::made_up_frame;
use flotilla_net::Caller;
use flotilla_protocol::{Epoch, Event, Frame, Origins, Tip, cluster::Role};
use std::{pin::pin, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

/// Bodies that go whole, and in coded shares.
pub const SMALL: usize = 1 << 10;
pub const LARGE: usize = 30 << 10;

/// A log with no client but one builder, and its nodes with the leader first.
pub async fn quiet(dice: Dice, voters: usize, mirrors: usize) -> (World, Builder, Vec<Name>) {
    let mut world = World::new(dice, voters, mirrors);
    world.names().iter().for_each(|name| world.start(name));
    let builder = Builder::replace_clients(&mut world).await;
    let leader = world.wait_for("the leader", |_| true).await.leader;
    let mut logs = Vec::from_iter(world.disks.keys().cloned());
    logs.sort_by_key(|name| **name != *leader);
    (world, builder, logs)
}

fn calls(world: &World, method: &'static str) -> u64 {
    world.disks.keys().map(|name| world.net.calls(name, method)).sum()
}

#[test]
fn promises_hold_through_storms_on_a_large_log() {
    let runs = for_seeds(seeds(0..64), async |dice| {
        let (voters, others) = dice.pick(&[(3, 3), (3, 5), (5, 3)]);
        let world = storms_in(World::new(dice, voters, others)).await;
        ["log.relay", "log.put", "raft.body"].map(|method| calls(&world, method) > 0)
    });
    // About half of the runs reach each of the last two.
    for path in 0..3 {
        assert!(runs.len() < 64 || runs.iter().filter(|reached| reached[path]).count() >= 20, "{runs:?}");
    }
}

#[test]
fn every_voter_and_mirror_gets_every_body_with_no_fetch() {
    for_seeds(seeds(0..10), async |dice| {
        let (world, mut builder, logs) = quiet(dice.clone(), dice.pick(&[1, 3, 4, 5]), 2).await;
        sleep(Duration::from_secs(5)).await;
        let whole_bodies = || ["log.put", "log.body", "raft.body"].map(|method| calls(&world, method));
        let before = whole_bodies();
        for bytes in [SMALL, LARGE].repeat(10) {
            builder.commit(bytes).await;
        }
        sleep(Duration::from_secs(3)).await;
        assert_eq!(whole_bodies(), before);
        assert!(logs.iter().all(|name| builder.is_stored_on(&world, name)));
    });
}

/// Each frame is timed up to a follower, from the fault's first instant.
#[test]
fn a_minority_that_is_dead_or_slow_delays_no_frame() {
    for_seeds(seeds(0..24), async |dice| {
        let (mut world, mut builder, logs) = quiet(dice.clone(), dice.pick(&[3, 5]), 0).await;
        let gateway = world.net.connect(Caller::node(world.cluster.node("gateway-0").unwrap()));
        let mut follower = LogClient::new(&gateway, world.cluster.clone()).follow(Select::Frames);
        while !matches!(follower.next().await.1, Event::CaughtUp { .. }) {}
        sleep(Duration::from_millis(100)).await;
        let mut slowest = async || {
            let mut slowest = Duration::ZERO;
            for bytes in [SMALL, LARGE].repeat(100) {
                let sent = Instant::now();
                builder.append(bytes).await;
                while !matches!(follower.next().await.1, Event::Frame(_)) {}
                slowest = slowest.max(sent.elapsed());
            }
            slowest
        };
        let (usual, victim) = (slowest().await, &logs[1 + dice.index(logs.len() - 1)]);
        match dice.below(5) {
            0 => world.cut_power(victim),
            1 => drop(world.net.weather.lock().paused.insert(victim.clone())),
            2 => world.disks[victim].lock().lag_ms = 200,
            3 => cut(&world, |name| name == victim, |name| name.starts_with("log")),
            _ => world.net.weather.lock().slow = [(("builder-0".into(), victim.clone()), usual)].into(),
        }
        // Five hops and two syncs, each at its slowest.
        let took = slowest().await;
        assert!(took <= Duration::from_millis(5 * 4 + 2 * 3), "a frame took {took:?}, and {usual:?} before");
    });
}

#[test]
fn a_frame_commits_only_once_most_voters_have_its_body() {
    for_seeds(seeds(0..8), async |dice| {
        let (world, mut builder, logs) = quiet(dice.clone(), 5, 0).await;
        cut(&world, |name| **name == *"builder-0", |name| logs[2..].contains(name));
        world.net.weather.lock().muted = Some((logs[0].clone(), "raft.body"));
        {
            let mut commit = pin!(builder.commit(dice.pick(&[SMALL, LARGE])));
            assert!(timeout(Duration::from_secs(2), &mut commit).await.is_err(), "committed with two copies");
            assert_eq!(*world.wait_for("the leader", |_| true).await.leader, *logs[0], "heartbeats waited");
            world.net.weather.lock().muted = None;
            timeout(Duration::from_secs(5), commit).await.expect("the leader sends it");
        }
        assert!(logs.iter().filter(|name| builder.is_stored_on(&world, name)).count() >= 3);
    });
}

#[test]
fn a_builder_that_reaches_only_the_leader_goes_on() {
    for_seeds(seeds(0..12), async |dice| {
        let (world, mut builder, logs) = quiet(dice.clone(), dice.pick(&[3, 5]), 0).await;
        cut(&world, |name| **name == *"builder-0", |name| logs[1..].contains(name));
        let cut_at = Instant::now();
        for bytes in [LARGE, SMALL].repeat(50) {
            let limit = if cut_at.elapsed() < Duration::from_millis(300) { 250 } else { 80 };
            let took = builder.commit(bytes).await;
            assert!(took < Duration::from_millis(limit), "a frame took {took:?}");
        }
    });
}

#[test]
fn a_builder_sends_little_more_than_its_shares_however_many_are_late() {
    for_seeds(seeds(0..2), async |dice| {
        let (world, mut builder, logs) = quiet(dice.clone(), 5, 0).await;
        let before = world.net.sent_bytes("builder-0");
        for _ in 0..400 {
            let delay = |name: &Name| (("builder-0".into(), name.clone()), dice.millis(dice.pick(&[1, 600])));
            world.net.weather.lock().slow = logs.iter().map(delay).collect();
            builder.append(LARGE).await;
            sleep(Duration::from_millis(5)).await;
        }
        builder.appender.flush().await.unwrap();
        let times = (world.net.sent_bytes("builder-0") - before) as f64 / (400 * LARGE) as f64;
        assert!((1.66..2.1).contains(&times), "{times}");
    });
}

#[test]
fn bad_shares_are_stored_nowhere_and_only_delay_their_frame() {
    for_seeds(seeds(0..6), async |dice| {
        let (world, mut builder, logs) = quiet(dice.clone(), dice.pick(&[3, 5]), 0).await;
        let frame = builder.make(LARGE);
        let faulty = world.net.connect(Caller::node(world.cluster.node("builder-0").unwrap()));
        let shares = Share::coded(frame.header.hash(), &Body::pack(&frame).packed, logs.len());
        for (mut share, name) in shares.into_iter().zip(&logs) {
            share.bytes = vec![0xbd; share.bytes.len()].into();
            let relay_to = Vec::from_iter(0..logs.len() as u16);
            let item = Item::SentFrame { header: frame.header.clone().into(), origins: Default::default() };
            let offer = Offer(frame.header.epoch, item);
            let put = PutShare { share, offer, relay_to, is_for_followers: true, cuts: false };
            let voter = faulty.peer(world.cluster.node(name).unwrap());
            voter.call(&put, Duration::from_secs(1)).await.unwrap().unwrap();
        }
        sleep(Duration::from_millis(50)).await;
        builder.appender.frame(frame).await.unwrap();
        timeout(Duration::from_millis(300), builder.appender.flush()).await.expect("a commit").unwrap();
        sleep(Duration::from_secs(3)).await;
        for name in &logs {
            assert!(builder.is_stored_on(&world, name));
            let files = &world.disks[name].lock().files;
            assert!(!files.values().any(|bytes| bytes.windows(64).any(|it| it == [0xbd; 64])));
        }
    });
}

#[test]
fn a_full_voter_takes_only_committed_entries_and_is_not_ready_until_it_has_their_bodies() {
    for_seeds(seeds(0..8), async |dice| {
        let (world, mut builder, logs) = quiet(dice.clone(), 3, 0).await;
        // If it leads, it hands over.
        let full = dice.pick(&logs[..2]);
        world.disks[&full].lock().nearly_full = true;
        sleep(Duration::from_secs(3)).await;
        for bytes in [SMALL, LARGE].repeat(50) {
            assert!(builder.commit(bytes).await < Duration::from_millis(50));
        }
        sleep(Duration::from_secs(4)).await;
        let reason = world.ready[&full].reason().expect("it is not ready");
        assert!(reason.contains("lacks 100 recent frames, and its disk is nearly full"), "{reason}");
        world.calm();
        timeout(Duration::from_secs(5), world.ready[&full].wait()).await.expect("a refill");
        assert!(builder.is_stored_on(&world, &full));
    });
}

#[test]
fn the_log_goes_on_committing_though_most_disks_fill_under_frames_in_flight() {
    for_seeds(seeds(0..12), async |dice| {
        let (world, mut builder, logs) = quiet(dice.clone(), dice.pick(&[3, 5]), 0).await;
        logs[dice.index(2)..].iter().for_each(|name| world.disks[name].lock().nearly_full = true);
        let heedless = async {
            loop {
                builder.append_while_it_runs(LARGE).await?;
                sleep(Duration::from_millis(10)).await;
            }
        };
        let _: Option<()> = timeout(Duration::from_secs(8), heedless).await.expect("it is stopped");
        assert!(builder.appender.failed().await.to_string().contains("have room"));
        let epoch = timeout(Duration::from_millis(100), builder.log.take_epoch(builder.epoch)).await;
        assert!(epoch.is_ok_and(|lease| lease.is_ok()), "Raft is stuck behind a frame");
    });
}

/// A restart makes it forget that its entries were committed, and the other voter must take them from it.
#[test]
fn a_leader_that_lacks_the_bodies_of_committed_entries_still_serves() {
    for_seeds(seeds(0..8), async |dice| {
        let mut world = World::with_snapshots(dice, 3, 0, &[1 << 20]);
        world.settle().await;
        world.oracle.lock().careful = true;
        let leader = world.wait_for("the leader", |_| true).await.leader;
        let mut logs = Vec::from_iter(world.disks.keys().cloned());
        logs.sort_by_key(|name| **name == *leader);
        let (bare, emptied) = (&logs[0], &logs[1]);
        let older = world.backups().remove(emptied).unwrap();
        world.disks[bare].lock().nearly_full = true;
        sleep(Duration::from_secs(1)).await;
        more_receipts(&world).await;
        world.names().iter().filter(|name| !logs.contains(name)).for_each(|name| world.cut_power(name));
        world.cut_power(emptied);
        world.disks[emptied].lock().files = older;
        // No entry may still be due, such as the stream's close. The log would rightly wait for a leader that alone had it.
        sleep(Duration::from_secs(3)).await;
        let is_idle = |status: &Status| world.archive.is_none() || status.archived == status.finalized;
        world.wait_for("the archive catch up", is_idle).await;
        // The leader answers the others' surveys, but can neither stand nor send entries.
        let others = [bare, emptied].map(|other| (logs[2].clone(), other.clone()));
        world.net.weather.lock().undialled.extend(others);
        world.net.weather.lock().muted = Some((emptied.clone(), "raft.entries"));
        world.kill(bare);
        [bare, emptied].into_iter().for_each(|name| world.start(name));
        sleep(Duration::from_secs(2)).await;
        world.cut_power(&logs[2]);
        world.wait_for("a leader", |_| true).await;
        world.settle().await;
    });
}

#[test]
fn a_leader_whose_disk_has_lost_the_only_body_of_an_entry_stops_and_does_not_commit_it() {
    for_seeds(seeds(0..6), async |dice| {
        let (mut world, mut builder, logs) = quiet(dice, 3, 0).await;
        let (leader, frame) = (&logs[0], builder.make(SMALL));
        cut(&world, |name| **name == *"builder-0", |name| name != leader);
        // Neither of the others can win without the first.
        cut(&world, |name| *name == logs[1], |name| *name == logs[2]);
        world.net.weather.lock().muted = Some((leader.clone(), "raft.body"));
        builder.appender.frame(frame.clone()).await.unwrap();
        sleep(Duration::from_millis(100)).await;
        // A follower asks for the body once the leader has an entry for it.
        let has_entry = async {
            while calls(&world, "raft.body") == 0 {
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(2), has_entry).await.expect("it is proposed");
        assert!(builder.is_stored_on(&world, leader));
        world.cut_power(&"builder-0".into());
        drop(builder);

        world.kill(leader);
        world.disks[leader].lock().files.retain(|file, _| !file.starts_with("bodies"));
        world.damaged.lock().insert(leader.clone());
        world.net.weather.lock().muted = None;
        world.start(leader);
        sleep(Duration::from_secs(3)).await;
        let is_committed =
            async |world: &World| world.operator.locate(frame.header.hash()).await.map(|it| it.is_some());
        assert_ne!(is_committed(&world).await, Ok(true), "it is committed, and no disk has it");
        sleep(Duration::from_secs(5)).await;
        assert!(world.damaged.lock().is_empty(), "it still leads");

        world.cut_power(leader);
        world.calm();
        world.wait_for("another leader", |_| true).await;
        assert_eq!(is_committed(&world).await, Ok(false));
        world.settle().await;
    });
}

pub struct Builder {
    pub log: LogClient,
    pub appender: Appender,
    pub epoch: Epoch,
    pub tip: Tip,
    /// The numbers of its transactions, which no other has.
    made: std::ops::Range<u64>,
}

impl Builder {
    /// Stops every client, and takes the next epoch.
    async fn replace_clients(world: &mut World) -> Self {
        world.oracle.lock().careful = true;
        world.wait_for("a final slot", |status| status.finalized > 0).await;
        let cluster = world.cluster.clone();
        for client in cluster.nodes.iter().filter(|node| node.role != Role::Log) {
            world.cut_power(&client.name.as_str().into());
        }
        sleep(Duration::from_secs(1)).await;
        let builder = Caller::node(cluster.with_role(Role::Builder).next().unwrap());
        let log = LogClient::new(&world.net.connect(builder), cluster.clone());
        let epoch = log.take_epoch(log.status().await.unwrap().lease.epoch).await.unwrap().epoch;
        let (mut follower, mut replica) = (log.follow(Select::Frames), Replica::of_frames());
        while !replica.caught_up {
            replica.apply(&follower.next().await.1);
        }
        Self { appender: log.appender(epoch), log, epoch, tip: replica.tip.unwrap(), made: 1 << 30..1 << 30 }
    }

    fn make(&mut self, bytes: usize) -> Arc<Frame> {
        let mut part = format!("transaction {}", self.made.end).into_bytes();
        part.resize(bytes, 0);
        self.made.end += 1;
        made_up_frame(&mut self.tip, self.epoch, 0, ALL.iter().zip([Bytes::from(part)]))
    }

    async fn append_while_it_runs(&mut self, bytes: usize) -> Option<()> {
        let frame = self.make(bytes);
        self.appender.frame(frame).await.ok()
    }

    pub async fn append(&mut self, bytes: usize) {
        self.append_while_it_runs(bytes).await.expect("an appender that runs");
    }

    fn is_stored_on(&self, world: &World, name: &str) -> bool {
        let stored = world.stored_on(name);
        self.made.clone().all(|number| stored.contains(&number.to_string()))
    }

    /// A small frame whose item takes about so many bytes, as when its transactions came through many gateways.
    pub async fn append_copies(&mut self, bytes: usize) {
        let (frame, mut origins) = (self.make(SMALL), Origins::default());
        origins.push(0, &Vec::from_iter((0..bytes as u64 / 11).map(|session| !session)));
        self.appender.sent_frame(frame, origins).await.expect("an appender that runs");
    }

    /// Says how long a frame of this size took.
    pub async fn commit(&mut self, bytes: usize) -> Duration {
        let sent = Instant::now();
        self.append(bytes).await;
        self.appender.flush().await.unwrap();
        sent.elapsed()
    }
}
