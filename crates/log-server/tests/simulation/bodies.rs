//! Where bodies go: in pieces to their holders, and not to a large log's leader.

use crate::{
    for_seeds,
    network::Name,
    replica::Replica,
    seeds, storms_in,
    world::{ALL, World},
};
use bytes::Bytes;
use flotilla_log::{Appender, LogClient, Select};
use flotilla_log_server::testing::made_up_frame;
use flotilla_net::Caller;
use flotilla_protocol::{Epoch, Tip, cluster::Role};
use std::{pin::pin, time::Duration};
use tokio::time::{Instant, sleep, timeout};

/// Bodies that go whole, and in pieces.
const SMALL: usize = 1 << 10;
const LARGE: usize = 400 << 10;

#[test]
fn promises_hold_through_storms_on_a_large_log() {
    let runs = for_seeds(seeds(0..40), async |dice| {
        let (voters, others) = dice.pick(&[(3, 3), (3, 5), (5, 3)]);
        let world = storms_in(World::new(dice, voters, others)).await;
        world.disks.keys().any(|name| world.net.calls(name, "log.piece") > 0)
    });
    let in_pieces = runs.iter().filter(|in_pieces| **in_pieces).count();
    println!("{in_pieces} of {} runs sent bodies in pieces", runs.len());
    assert!(2 * in_pieces >= runs.len());
}

#[test]
fn a_large_logs_leader_gets_no_bodies() {
    for_seeds(seeds(0..10), async |dice| {
        let mut world = World::new(dice, 3, 3);
        world.settle().await;
        let mut builder = Builder::replace_clients(&mut world).await;
        let leader = world.wait_for("the leader", |_| true).await.leader;
        let puts = |name: &Name| ["log.put", "log.piece"].map(|method| world.net.calls(name, method));
        let before = Vec::from_iter(world.disks.keys().map(puts));
        for bytes in [SMALL, LARGE].repeat(10) {
            builder.commit(bytes).await;
        }
        for (name, [whole, pieces]) in world.disks.keys().zip(before) {
            let got = [puts(name)[0] > whole, puts(name)[1] > pieces];
            assert_eq!(got, [**name != *leader; 2], "{name}");
        }
    });
}

/// With three nodes it is a holder of every body, and all that it is sent piles up as if its link were busy.
#[test]
fn a_paused_holder_delays_large_frames_only_briefly() {
    for_seeds(seeds(0..6), async |dice| {
        let mut world = World::new(dice, 3, 0);
        let mut builder = Builder::replace_clients(&mut world).await;
        let leader = world.wait_for("the leader", |_| true).await.leader;
        let follower = world.disks.keys().find(|name| ***name != *leader).unwrap();
        world.net.weather.lock().paused.insert(follower.clone());
        let paused = Instant::now();
        while paused.elapsed() < Duration::from_secs(4) {
            let took = builder.commit(LARGE).await;
            assert!(took < Duration::from_millis(150), "a frame took {took:?}");
        }
    });
}

#[test]
fn a_committed_frame_outlasts_the_builder_and_any_two_of_five_voters() {
    for_seeds(seeds(0..6), async |dice| {
        let mut world = World::new(dice.clone(), 5, 0);
        let mut builder = Builder::replace_clients(&mut world).await;
        let leader = world.wait_for("the leader", |_| true).await.leader;
        let far = world.disks.keys().filter(|name| ***name != *leader).skip(1);
        let far = Vec::from_iter(far.map(|name| (Name::from("builder-0"), name.clone())));
        world.net.weather.lock().cuts.extend(far.iter().cloned());
        let mut commit = pin!(builder.commit(dice.pick(&[SMALL, LARGE])));
        assert!(timeout(Duration::from_secs(2), &mut commit).await.is_err(), "committed with two copies");
        world.net.weather.lock().cuts.remove(&far[0]);
        timeout(Duration::from_secs(20), commit).await.expect("three copies are enough");
    });
}

/// It is too quick to be shunned, and three of five must sync each body.
#[test]
fn a_holder_that_is_a_little_slow_delays_no_frame() {
    for_seeds(seeds(0..4), async |dice| {
        let mut world = World::new(dice.clone(), 5, 0);
        let mut builder = Builder::replace_clients(&mut world).await;
        let leader = world.wait_for("the leader", |_| true).await.leader;
        let mut commit_many = async || {
            let started = Instant::now();
            for _ in 0..100 {
                builder.commit(SMALL).await;
            }
            started.elapsed() / 100
        };
        let usual = commit_many().await;
        let slow = world.disks.keys().find(|name| ***name != *leader).unwrap();
        world.net.weather.lock().slow = [(("builder-0".into(), slow.clone()), usual / 2)].into();
        commit_many().await;
        let took = commit_many().await;
        assert!(took < usual.mul_f64(1.1), "frames took {took:?}, and {usual:?} before");
    });
}

#[test]
fn a_builder_sends_little_more_than_its_frames_however_many_are_late() {
    for_seeds(seeds(0..2), async |dice| {
        const BYTES: usize = 100 << 10;
        let mut world = World::new(dice, 5, 0);
        let mut builder = Builder::replace_clients(&mut world).await;
        let before = world.net.sent_bytes("builder-0");
        for _ in 0..400 {
            let delay = |name: &Name| {
                (("builder-0".into(), name.clone()), world.dice.millis(world.dice.pick(&[1, 600])))
            };
            world.net.weather.lock().slow = world.disks.keys().map(delay).collect();
            builder.append(BYTES).await;
            sleep(Duration::from_millis(5)).await;
        }
        builder.appender.flush().await.unwrap();
        let times = (world.net.sent_bytes("builder-0") - before) as f64 / (400 * BYTES) as f64;
        assert!((1.05..1.4).contains(&times), "{times}");
    });
}

#[test]
fn a_holder_that_only_the_builder_reaches_delays_frames_only_briefly() {
    for_seeds(seeds(0..6), async |dice| {
        let mut world = World::new(dice.clone(), dice.pick(&[3, 5]), 0);
        let mut builder = Builder::replace_clients(&mut world).await;
        let leader = world.wait_for("the leader", |_| true).await.leader;
        let apart = world.disks.keys().find(|name| ***name != *leader).unwrap();
        crate::cut(&world, |name| name == apart, |name| name.starts_with("log"));
        for bytes in [SMALL, SMALL, SMALL, LARGE].repeat(20) {
            let took = builder.commit(bytes).await;
            assert!(took < Duration::from_millis(200), "a frame took {took:?}");
        }
    });
}

struct Builder {
    appender: Appender,
    epoch: Epoch,
    tip: Tip,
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
        Self { appender: log.appender(epoch), epoch, tip: replica.tip.unwrap() }
    }

    async fn append(&mut self, bytes: usize) {
        let part = ALL.iter().zip([Bytes::from(vec![0; bytes])]);
        self.appender.frame(made_up_frame(&mut self.tip, self.epoch, 0, part)).await.unwrap();
    }

    /// Says how long a frame of this size took.
    async fn commit(&mut self, bytes: usize) -> Duration {
        let sent = Instant::now();
        self.append(bytes).await;
        self.appender.flush().await.unwrap();
        sent.elapsed()
    }
}
