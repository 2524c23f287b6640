//! Feeds the log's events to the sequencer, and takes the next epoch when the builder falls silent.

use crate::{
    clock::Clock,
    digest::Digest,
    failover::Failover,
    offload::offload,
    sequencer::{Input, Standing},
};
use flotilla_log::{Follower, LogClient, LogError, Select, TimeError, Timekeeper};
use flotilla_net::{Directory, Ready};
use flotilla_protocol::{ChainIds, Epoch, Event, Lease, LogIndex, UnknownRules, cluster::Role};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture},
    stream::FuturesOrdered,
};
use std::time::{Duration, Instant};
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
    time::{MissedTickBehavior, interval, sleep, timeout},
};

/// How many frames are decoded at once.
const DECODING: usize = 8;
/// How often a standby executes part of a frame, to keep its engine as warm as its view.
const REHEARSAL_INTERVAL: Duration = Duration::from_millis(500);
const CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A standby that is further than this behind the log does not count as caught up.
const CATCH_UP: Duration = Duration::from_millis(100);
/// How long to wait for the event of an epoch that this node has taken.
const EPOCH_EVENT_WAIT: Duration = Duration::from_secs(2);
const CLOCK_INTERVAL: Duration = Duration::from_millis(250);

pub struct Following {
    pub log: LogClient,
    pub chain_ids: ChainIds,
    pub failover: Failover,
    pub directory: Directory,
    pub sequencer: mpsc::Sender<Input>,
    pub standing: watch::Receiver<Standing>,
    pub rehearsed: Instant,
}

impl Following {
    /// Ends only if the network has moved to rules that this release lacks.
    pub async fn run(self, ready: &Ready) -> UnknownRules {
        let (mut keeper, sequencer) = (self.log.timekeeper(), self.sequencer.clone());
        while let Err(error) = tell_time(&mut keeper, &sequencer).await {
            ready.lacks(error.to_string());
            sleep(CHECK_INTERVAL).await;
        }
        ready.set(false);
        let keep_time = async {
            loop {
                sleep(CLOCK_INTERVAL).await;
                // Without a reading, the sequencer counts on from the last.
                _ = tell_time(&mut keeper, &sequencer).await;
            }
        };
        tokio::select! {
            never = keep_time => never,
            unknown = self.follow() => unknown,
        }
    }

    async fn follow(mut self) -> UnknownRules {
        loop {
            if let Err(unknown) = self.follow_until_fence().await {
                return unknown;
            }
            tracing::warn!("verifiers found a record invalid, so the view is rebuilt from the log");
            _ = self.sequencer.send(Input::Distrust).await;
        }
    }

    async fn follow_until_fence(&mut self) -> Result<(), UnknownRules> {
        let mut follower = self.log.follow(Select::Frames);
        let mut lease = None;
        let (mut inputs, mut takeover) = (FuturesOrdered::new(), JoinSet::new());
        let mut checks = interval(CHECK_INTERVAL);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some(input) = inputs.next() => self.sequencer.send(input).await.unwrap_or_default(),
                (index, event) = follower.next(), if inputs.len() < DECODING => {
                    event.check_rules()?;
                    match (&event, &lease) {
                        (Event::Epoch(Lease { epoch, holder: None }), Some(previous)) => {
                            let builders = self.directory.with_role(Role::Builder).into_iter();
                            self.failover.set_builders(builders.map(|builder| builder.name).collect());
                            self.failover.fenced(previous, *epoch);
                            return Ok(());
                        }
                        (Event::CaughtUp { lease: current, .. } | Event::Epoch(current), _) => {
                            lease = Some(current.clone());
                        }
                        _ => {}
                    }
                    inputs.push_back(self.prepare(index, event));
                }
                _ = checks.tick() => {
                    takeover.try_join_next();
                    if let Some(epoch) = self.epoch_to_succeed(&follower, lease.as_ref()).filter(|_| takeover.is_empty()) {
                        takeover.spawn(take_over(self.log.clone(), epoch, self.standing.clone()));
                    }
                }
            }
        }
    }

    /// Decodes other builders' frames off the execution thread. The view has this builder's own already.
    fn prepare(&mut self, index: LogIndex, event: Event) -> BoxFuture<'static, Input> {
        let decoding = match &event {
            Event::Frame(frame) if !self.standing.borrow().building => {
                let frame = frame.clone();
                let with_sample = self.rehearsed.elapsed() >= REHEARSAL_INTERVAL;
                if with_sample {
                    self.rehearsed = Instant::now();
                }
                let sample_with = with_sample.then_some(self.chain_ids);
                Some(offload(move || Digest::of(&frame, sample_with)))
            }
            _ => None,
        };
        OptionFuture::from(decoding).map(move |digest| Input::Log { index, event, digest }).boxed()
    }

    /// `lease` is the follower's, which the silence is about. The sequencer may not have reached it yet.
    fn epoch_to_succeed(&self, follower: &Follower, lease: Option<&Lease>) -> Option<Epoch> {
        let standing = self.standing.borrow();
        let silence = follower.builder_silence().filter(|_| standing.lease.as_ref() == lease);
        self.failover.epoch_to_succeed(&standing, silence, Instant::now())
    }
}

async fn tell_time(keeper: &mut Timekeeper, sequencer: &mpsc::Sender<Input>) -> Result<(), TimeError> {
    let time = keeper.time().await?;
    _ = sequencer.send(Input::Time(Clock { time, read_at: Instant::now() })).await;
    Ok(())
}

pub async fn take_over(log: LogClient, current: Epoch, mut standing: watch::Receiver<Standing>) {
    let attempt = async {
        let committed = log.committed().await?;
        if timeout(CATCH_UP, standing.wait_for(|standing| standing.index >= committed)).await.is_err() {
            tracing::debug!("the builder is silent, but this standby has not caught up");
            return Ok(());
        }
        let lease = log.take_epoch(current).await?;
        metrics::counter!("flotilla_builder_takeovers_total").increment(1);
        let seen = standing
            .wait_for(|standing| standing.lease.as_ref().is_some_and(|seen| seen.epoch >= lease.epoch));
        _ = timeout(EPOCH_EVENT_WAIT, seen).await;
        Ok::<_, LogError>(())
    };
    if let Err(error) = attempt.await {
        tracing::info!(%error, "did not take the next epoch");
    }
}
