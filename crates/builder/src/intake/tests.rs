use super::{prepare::GREETING_WAIT, *};
use crate::{
    pending::Pending,
    prefetch::Predictor,
    testing::{sign, submission},
    trial::{Docket, Notices},
};
use alloy_primitives::TxHash;
use flotilla_net::{
    Signal,
    testing::{self, TestCluster, specs},
};
use flotilla_protocol::{
    ChainIds,
    rpc::{
        Opening,
        builder::{Down, Lane, Submission, Up},
    },
};
use tokio::time::{Instant, sleep};

const LONG: Duration = Duration::from_secs(60);

type Stream = OrderedStream<Up, Down>;

fn preparer(trials: Option<Trials>) -> Preparer {
    let scout = flotilla_engine::Engine::serial(Default::default()).scout();
    let predictor = Predictor::new(scout, flotilla_view::View::new(1).census()).into();
    Preparer { predictor, trials, chain_ids: ChainIds::TEST }
}

struct Rig {
    test: TestCluster,
    intake: Arc<Intake>,
    arrivals: mpsc::Receiver<Arrival>,
}

impl Rig {
    /// Nothing meets its deadline.
    fn serving() -> Self {
        Self::with_deadline(Duration::from_secs(3600))
    }

    fn with_deadline(deadline: Duration) -> Self {
        let nodes = [specs(Role::Builder, 1), specs(Role::Gateway, 1)].concat();
        let (test, (sequencer, arrivals)) = (TestCluster::new(Default::default(), nodes), mpsc::channel(1));
        let intake = Arc::new(Intake::new(preparer(None), sequencer, Alarm::default()));
        intake.serve(Some((1, Lobby::with_deadline(deadline).into())));
        tokio::spawn(intake.clone().sweep());
        let (builder, router) = (test.node("builder-0"), intake.route(Router::new()));
        tokio::spawn(async move { builder.serve(router).await });
        Self { test, intake, arrivals }
    }

    fn open(&self, epoch: Epoch) -> Stream {
        self.test.node("gateway-0").net.peer(&self.test.cluster.nodes[0]).stream(&Open { epoch, session: 1 })
    }

    async fn arrival(&mut self, stream: &mut Stream) -> Vec<Pending> {
        loop {
            tokio::select! {
                arrival = self.arrivals.recv() => return arrival.unwrap().transactions,
                _ = stream.signal() => {}
            }
        }
    }
}

/// The builder's clock, and what it says before that.
async fn pulse(stream: &mut Stream) -> (Duration, Vec<Down>) {
    let mut others = Vec::new();
    loop {
        match timeout(LONG, stream.receive()).await.unwrap() {
            Down::Pulse(clock) => return (clock, others),
            other => others.push(other),
        }
    }
}

#[tokio::test]
async fn while_the_execution_thread_stands_still_the_gateway_runs_out_of_credit_and_still_hears_the_builder()
{
    let mut rig = Rig::serving();
    let (mut stream, sample) = (rig.open(1), submission(&sign(0, 0, Default::default(), 1)));
    let (mut sent, most) = (0, 100 * session::QUEUED + 2 * Open::WINDOW_BYTES / sample.raw.len());
    // Longer than a beat, which gives back all credit that is due.
    for _ in 0..40 {
        while stream.has_room() {
            let numbered =
                (sent..sent + 100).map(|number| Submission { lane: Lane(number), ..sample.clone() });
            stream.send(&Up::Batch { counted_at: None, transactions: numbered.collect() });
            sent += 100;
        }
        pulse(&mut stream).await;
    }
    assert!((sent as usize) < most, "{sent}");

    let mut taken = Vec::new();
    while taken.len() < sent as usize {
        taken.extend(rig.arrival(&mut stream).await.iter().map(|pending| pending.lane.0));
    }
    assert!(taken.into_iter().eq(0..sent));
}

/// Moves the paused clock a millisecond for each round of the runtime. So sockets keep up with it, however busy the machine.
async fn keep_time() {
    loop {
        tokio::time::advance(Duration::from_millis(1)).await;
        tokio::task::yield_now().await;
    }
}

#[tokio::test]
async fn sends_are_refused_at_their_deadline_while_the_execution_thread_stands_still_and_never_reach_it_later()
 {
    let deadline = flotilla_lanes::Tuning::default().calm.deadline;
    let mut rig = Rig::with_deadline(deadline);
    let (mut stream, sample) = (rig.open(1), submission(&sign(0, 0, Default::default(), 1)));
    pulse(&mut stream).await;
    tokio::time::pause();
    tokio::spawn(keep_time());
    let began = rig.intake.desk_of(1).unwrap().opened.at.elapsed();
    let (mut refused, count) = (Vec::new(), 20);
    // Far more than the execution thread's queue holds, and apart, so that they do not go on together.
    for nth in 0.. {
        if nth < count {
            let transactions = vec![Submission { hash: TxHash::repeat_byte(nth), ..sample.clone() }];
            stream.send(&Up::Batch { counted_at: Some(began), transactions });
        }
        let (clock, said) = pulse(&mut stream).await;
        for message in said {
            let Down::Refused(Refused { refusals, .. }) = message else { continue };
            assert!(clock >= began + deadline, "refused after {:?}", clock - began);
            refused.extend(refusals.iter().map(|(hash, _)| hash[0]));
        }
        assert!(clock < began + Duration::from_millis(700), "by then only {refused:?} were refused");
        if refused.len() >= count.into() {
            break;
        }
    }
    assert!(refused.into_iter().eq(0..count));

    let drain = async {
        loop {
            assert!(!rig.arrival(&mut stream).await.iter().any(Pending::take));
        }
    };
    assert!(timeout(deadline, drain).await.is_err());
}

#[tokio::test]
async fn a_deadline_counts_the_way_to_the_builder() {
    let (mut rig, ms) = (Rig::serving(), Duration::from_millis);
    let mut stream = rig.open(1);
    let opened = rig.intake.desk_of(1).unwrap().opened.at;
    let mut slow = submission(&sign(0, 0, Default::default(), 1));
    slow.waited_ms = 30;
    let counted_at = pulse(&mut stream).await.0;
    sleep(ms(100)).await;
    stream.send(&Up::Batch { counted_at: Some(counted_at), transactions: vec![slow] });
    assert_eq!(Instant::from_std(rig.arrival(&mut stream).await[0].since), opened + counted_at - ms(30));
}

#[tokio::test]
async fn the_state_is_sent_once_for_each_change_and_refusals_to_their_session() {
    let rig = Rig::serving();
    let halted = Pressure { is_halted: true, ..Pressure::default() };
    rig.intake.report(Pressure::default());
    let mut stream = rig.open(1);
    assert!(matches!(&pulse(&mut stream).await.1[..], [Down::State(first)] if *first == Pressure::default()));

    let mut after = async |work: &dyn Fn()| {
        work();
        let done = rig.intake.desk_of(1).unwrap().opened.at.elapsed();
        let mut said = Vec::new();
        for _ in 0..2 {
            while let (clock, others) = pulse(&mut stream).await
                && let () = said.extend(others)
                && clock <= done
            {}
        }
        said
    };
    assert!(after(&|| rig.intake.report(Pressure::default())).await.is_empty());
    assert!(
        matches!(&after(&|| rig.intake.report(halted.clone())).await[..], [Down::State(it)] if *it == halted)
    );
    let refuse = || {
        let (hash, sessions) = (TxHash::ZERO, smallvec::smallvec![1]);
        rig.intake.refuse(1, vec![Dismissal { hash, sessions, refusal: Refusal::NonceTaken, through: 7 }])
    };
    assert!(matches!(&after(&refuse).await[..], [Down::Refused(Refused { through: 7, .. })]));
}

#[tokio::test]
async fn a_stream_waits_for_its_epoch_and_breaks_when_that_ends() {
    let mut rig = Rig::serving();
    let mut early = rig.open(2);
    let transactions = vec![submission(&sign(0, 0, Default::default(), 1))];
    early.send(&Up::Batch { counted_at: None, transactions });
    assert!(timeout(Duration::from_millis(300), rig.arrival(&mut early)).await.is_err());
    rig.intake.serve(Some((2, Lobby::with_deadline(LONG).into())));
    assert_eq!(timeout(LONG, rig.arrival(&mut early)).await.unwrap().len(), 1);
    rig.intake.serve(None);
    timeout(LONG, async { while !matches!(early.signal().await, Signal::Broken(_)) {} }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_comes_before_another_gateway_names_it_is_tried_too() {
    let docket = Arc::<Mutex<Docket>>::default();
    let trials = Trials {
        docket: docket.clone(),
        summons: Arc::default(),
        notices: Notices::default(),
        roster: Default::default(),
    };
    trials.roster.start_from(&testing::cluster(Default::default(), specs(Role::Gateway, 3)));
    let (preparer, opened) = (Arc::new(preparer(Some(trials))), Opened::now(1));
    let [poison, other] = [0, 1].map(|user| sign(user, 0, Default::default(), 1));
    let transactions = [&poison, &other].map(submission);
    let early = async {
        preparer.greet(&opened, 1, Vec::new());
        let (arrived, sends) =
            (opened.at.into_std(), transactions.iter().map(|it| (it.hash, Duration::ZERO)));
        let claims = Lobby::with_deadline(LONG).enter(1, sends, Duration::ZERO, arrived);
        let batch = prepare::Batch { sends: transactions.into_iter().zip(claims).collect(), arrived };
        let mut arrival = preparer.prepare(&opened, vec![batch]).await.arrival;
        preparer.hold_suspects(&mut arrival);
        arrival.transactions
    };
    let late = async {
        sleep(GREETING_WAIT / 2).await;
        preparer.greet(&opened, 2, vec![poison.hash])
    };
    // The third gateway is down.
    let (taken, ()) = tokio::join!(early, late);

    assert!(taken.iter().map(|pending| pending.transaction.hash).eq([other.hash]));
    assert!(docket.lock().take_untried(9).iter().map(|it| it.hash).eq([poison.hash]));
}
