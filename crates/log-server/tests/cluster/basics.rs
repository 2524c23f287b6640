use crate::support::*;
use flotilla_log::{AppendError, LogError, RecordReader, Rejection, Select};
use flotilla_log_server::testing::{TestLog, made_up_frame};
use flotilla_net::testing::TestCluster;
use flotilla_protocol::{Chain, ChainSet, Event, RedoSource, Rules, Tip};
use std::time::Duration;

#[tokio::test(flavor = "multi_thread")]
async fn followers_get_every_frame_in_order_and_records_read_back() {
    let log = start(config(3)).await;
    let gateway = log.client("gateway-0");
    let mut follower = gateway.follow(Select::Frames);
    find(&mut follower, |event| matches!(event, Event::CaughtUp { .. }).then_some(())).await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    log.verify_all(builder.slot(200).await).await;
    builder.verified_slots(&log, 4).await;

    let (committed, mut frames, mut finals) = (gateway.committed().await.unwrap(), Vec::new(), Vec::new());
    loop {
        let (index, event) = follower.next().await;
        match event {
            Event::Frame(frame) => frames.push(frame),
            Event::Final { slot } => finals.push(slot),
            _ => {}
        }
        if index >= committed.index {
            break;
        }
    }
    assert_eq!((&frames, finals), (&builder.frames, vec![1]));
    builder.assert_readable(&gateway, ALL).await;
    builder.assert_readable(&gateway, ChainSet::only(Chain::new(3).unwrap())).await;
    assert_eq!(gateway.header(6).await, Ok(None));
}

#[tokio::test(flavor = "multi_thread")]
async fn large_records_are_read_before_their_seals_and_a_reorg_does_not_mix_them() {
    async fn large_frames(builder: &mut Builder, count: usize) {
        for _ in 0..count {
            let parts = ALL.iter().map(|chain| (chain, rand::random::<[u8; 16]>().repeat(16 << 10).into()));
            let frame = made_up_frame(&mut builder.tip, builder.epoch, 0, parts);
            builder.appender.frame(frame).await.unwrap();
        }
    }
    let log = start(config(3)).await;
    let (mut builder, gateway) = (Builder::take_over(log.client("builder-0")).await, log.client("gateway-0"));
    let (mut reader, chains) = (RecordReader::new(gateway.clone()), ChainSet::first(CHAINS - 1));
    for (slot, is_reorged) in [(1, false), (2, false), (3, true)] {
        large_frames(&mut builder, 10).await;
        if slot > 1 {
            eventually("frames read ahead", async || (reader.frames_ahead() == 10).then_some(())).await;
        }
        if is_reorged {
            let reorg = log.operator().reorg(0, vec![]).await.unwrap();
            builder.tip = Tip::open(reorg.open.clone(), CHAINS);
            builder.appender = builder.log.appender(builder.epoch);
        }
        large_frames(&mut builder, 2).await;
        assert_eq!(builder.slot(1).await, slot);
        let header = builder.records.last().unwrap().clone().into();
        let record = reader.read(&header, chains).await.unwrap();
        assert!(record.blocks == gateway.read_record(slot, header.hash(), chains).await.unwrap().blocks);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_single_node_is_a_log_too() {
    let log = start(config(1)).await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    builder.verified_slots(&log, 12).await;
    builder.assert_readable(&log.client("gateway-0"), ALL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_of_records_starts_at_any_final_slot() {
    let log = start(config(3)).await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    builder.verified_slots(&log, 20).await;
    for after in [0, 3, 16] {
        let (mut sealed, mut verified, mut finalized) = (after, after, after);
        find(&mut log.client("gateway-0").follow(Select::Records { after }), |event| {
            match event {
                Event::Start { base, open } => assert_eq!((base.slot(), open.parent), (after, base.hash())),
                Event::Sealed { record, next } => {
                    assert_eq!((&*record, next.parent), (&builder.records[sealed as usize], record.hash()));
                    sealed += 1;
                }
                Event::Verified { slot, .. } if slot == verified + 1 && slot <= sealed => verified = slot,
                Event::Final { slot } if slot == finalized + 1 && slot <= verified => finalized = slot,
                Event::CaughtUp { .. } => return Some(()),
                other => panic!("unexpected {other:?}"),
            }
            None
        })
        .await;
        assert_eq!((sealed, verified, finalized), (20, 20, 16));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_sees_silence_and_fences_the_old_builder() {
    let log = start(config(3)).await;
    let mut old = Builder::take_over(log.client("builder-0")).await;
    old.slot(3).await;
    let mut follower = log.client("builder-1").follow(Select::Frames);
    find(&mut follower, |event| matches!(event, Event::CaughtUp { .. }).then_some(())).await;
    eventually("silence", async || {
        follower.builder_silence().filter(|silence| *silence > Duration::from_millis(300))
    })
    .await;

    let mut new = Builder::take_over(log.client("builder-1")).await;
    assert!(matches!(old.log.take_epoch(old.epoch).await, Err(LogError::Refused(Rejection::Fenced(_)))));
    let late = old.make_frame();
    old.appender.frame(late).await.unwrap();
    assert!(
        matches!(old.appender.flush().await, Err(AppendError::Fenced(lease)) if lease.epoch == new.epoch)
    );
    assert_eq!(new.slot(2).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reorg_stops_frames_in_flight_and_keeps_abandoned_bodies() {
    let log = start(config(3)).await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    builder.verified_slots(&log, 6).await;
    let operator = log.operator();
    assert_eq!(operator.reorg(5, vec![]).await, Err(LogError::Refused(Rejection::TooDeep { unfinal: 4 })));
    let reorg = operator.reorg(3, vec![b"first".into()]).await.unwrap();
    let late = builder.make_frame();
    builder.appender.frame(late).await.unwrap();
    assert_eq!(builder.appender.flush().await, Err(AppendError::Reorged(1)));

    let gateway = log.client("gateway-0");
    assert_eq!(reorg.redo.remaining(0).count(), 1 + 15);
    for ((_, source), appended) in reorg.redo.remaining(1).zip(&builder.frames[15..]) {
        let RedoSource::Abandoned { frame, .. } = source else { panic!("{source:?}") };
        assert_eq!(gateway.read_frame(frame).await.as_ref(), Ok(appended));
    }
    assert_eq!(gateway.read_record(4, builder.records[3].hash(), ALL).await, Err(LogError::NotFound));
    builder.tip = Tip::open(reorg.open.clone(), CHAINS);
    builder.appender = builder.log.appender(builder.epoch);
    assert_eq!(builder.slot(1).await, 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_frame_waits_while_the_window_is_full() {
    let log = start(config(3)).await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    for _ in 0..10 {
        builder.slot(0).await;
    }
    assert!(!builder.appender.has_room());
    let frame = builder.make_frame();
    builder.appender.frame(frame).await.unwrap();
    assert!(tokio::time::timeout(Duration::from_millis(300), builder.appender.flush()).await.is_err());
    for slot in 1..=3 {
        log.verify_all(slot).await;
    }
    builder.appender.flush().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn each_role_may_do_only_its_own_job() {
    let log = start(config(3)).await;
    let (gateway, builder) = (log.client("gateway-0"), log.client("builder-0"));
    let forbidden = LogError::Refused(Rejection::Forbidden);
    assert_eq!(gateway.take_epoch(0).await.unwrap_err(), forbidden);
    assert_eq!(builder.reorg(0, vec![]).await.unwrap_err(), forbidden);
    assert_eq!(builder.post_verdicts(vec![]).await.unwrap_err(), forbidden);
    assert_eq!(log.operator().reject(1, Default::default(), true, "").await.unwrap_err(), forbidden);
    assert!(matches!(gateway.work(None, Default::default()).await, Err(LogError::Denied(_))));
    let oversized = log.operator().reorg(0, vec![vec![0; 2 << 20].into()]).await;
    assert!(matches!(oversized, Err(LogError::Refused(Rejection::Invalid(_)))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_seal_into_the_future_or_into_unknown_rules_is_refused() {
    let log = start(config(3)).await;
    let now = flotilla_net::WallClock::default().now().as_secs();
    let seals = [(now + 3_600, Rules::NEWEST), (u64::MAX, Rules::NEWEST), (now, Rules::NEWEST.next())];
    for (timestamp, rules) in seals {
        let Builder { appender, tip, .. } = Builder::take_over(log.client("builder-0")).await;
        appender.seal(flotilla_protocol::Seal { rules, ..tip.plain_seal(timestamp) }).await.unwrap();
        assert!(matches!(appender.flush().await, Err(AppendError::Invalid(_))), "{timestamp}, {rules}");
    }
    let Builder { appender, tip, .. } = Builder::take_over(log.client("builder-0")).await;
    appender.seal(tip.plain_seal(now)).await.unwrap();
    assert_eq!((tip.env().slot, appender.flush().await), (1, Ok(())));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voters_key_cannot_revoke_another() {
    let log = start(config(3)).await;
    let revocations = flotilla_net::Revocations([("gateway-0".into(), 1)].into());
    let answer = log.client("log-0").revoke(revocations).await;
    assert_eq!(answer, Err(LogError::Refused(Rejection::Forbidden)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_search_for_the_leader_takes_in_voters_that_are_heard_of_late() {
    let log = start(config(3)).await;
    let (mut outdated, net) = ((*log.nodes.cluster).clone(), log.nodes.operator());
    outdated.nodes.retain(|node| node.name == "gateway-0");
    (outdated.nodes[0].role, outdated.nodes[0].voter) = (flotilla_protocol::cluster::Role::Log, true);
    let client = flotilla_log::LogClient::new(&net, outdated.into());
    let ask = || eventually("an answer", async || client.status().await.ok());
    // The calls overlap, so they keep one search going.
    let later = async {
        tokio::time::sleep(std::time::Duration::from_millis(2500)).await;
        net.roster.merge(log.nodes.node("log-0").net.roster.hints());
        ask().await
    };
    tokio::join!(ask(), later);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_shuts_out_earlier_releases_as_soon_as_the_move_to_new_rules_is_committed() {
    let mut config = config(1);
    config.params.rules = Rules::V5;
    let log = TestLog::stopped(TestCluster::of(config), Default::default());
    let leader = log.nodes.node("log-0");
    assert!(!leader.net.version.has_reached(Rules::V6));
    tokio::spawn(flotilla_log_server::run(leader.clone()));
    let builder = Builder::take_over(log.client("builder-0")).await;
    assert!(builder.tip.env().rules == Rules::V6 && leader.net.version.has_reached(Rules::V6));
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_a_voter_that_has_the_move_only_in_its_snapshot() {
    let mut config = config(3);
    config.params.rules = Rules::V5;
    let mut log = start(config).await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    builder.slot(0).await;
    // Each snapshot begins a file. The first ones may have been under way.
    let leader = log.leader().await;
    for _ in 0..3 {
        let newest = files(&log, &leader, "raft").pop();
        while files(&log, &leader, "raft").pop() == newest {
            builder.slot(0).await;
        }
    }
    for voter in ["log-0", "log-1", "log-2"] {
        log.stop_node(voter).await;
    }
    let alone = log.nodes.node(&leader);
    assert!(!alone.net.version.has_reached(Rules::V6));
    tokio::spawn(flotilla_log_server::run(alone.clone()));
    eventually("the move", async || alone.net.version.has_reached(Rules::V6).then_some(())).await;
}
