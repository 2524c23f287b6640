//! Feeds the log's events to the sequencer, and takes the next epoch when the builder falls silent.

use crate::{
    clock::Clock,
    digest::Digest,
    failover::{Failover, Presence},
    offload::offload,
    prefetch::Predictor,
    redo::Kept,
    sequencer::{Input, Standing},
};
use flotilla_log::{Follower, LogClient, LogError, Select, Status};
use flotilla_net::{Ready, Roster, health::Condition};
use flotilla_protocol::{ChainIds, Epoch, Event, Lease, LogIndex, UnknownRules, cluster::Role};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture},
    stream::FuturesOrdered,
};
use nix::time::ClockId;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
    time::{MissedTickBehavior, interval, sleep, timeout},
};

/// How many frames are decoded at once.
const DECODING: usize = 8;
/// How often a standby executes part of a frame, to keep its engine and its scouts as warm as its view.
const REHEARSAL_INTERVAL: Duration = Duration::from_millis(200);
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
    pub presence: Presence,
    pub roster: Roster,
    pub sequencer: mpsc::Sender<Input>,
    pub standing: watch::Receiver<Standing>,
    pub kept: Kept,
    pub predictor: Arc<Predictor>,
    pub rehearsed: Instant,
}

impl Following {
    /// Ends only if the network has moved to rules that this release lacks.
    pub async fn run(self, ready: &Ready) -> UnknownRules {
        let (knows_time, mut has_time) = watch::channel(false);
        let [time, lag] = ready.require(["time", "lag"]);
        let keep_time = keep_time(self.log.clone(), self.sequencer.clone(), knows_time, time);
        let (log, standing) = (self.log.clone(), self.standing.clone());
        let reach = |Status { index, .. }| {
            let mut standing = standing.clone();
            async move { drop(standing.wait_for(|it| it.is_warm && it.index >= index).await) }
        };
        let follow = async {
            _ = has_time.wait_for(|has_time| *has_time).await;
            self.follow(has_time).await
        };
        tokio::select! {
            never = keep_time => never,
            never = log.watch_lag(&lag, reach) => match never {},
            unknown = follow => unknown,
        }
    }

    async fn follow(mut self, has_time: watch::Receiver<bool>) -> UnknownRules {
        loop {
            let epoch = match self.follow_until_fence(&has_time).await {
                Ok(epoch) => epoch,
                Err(unknown) => return unknown,
            };
            tracing::warn!("verifiers found a record invalid, so the view is rebuilt from the log");
            _ = self.sequencer.send(Input::Distrust(epoch)).await;
        }
    }

    /// Gives the epoch that the fence began.
    async fn follow_until_fence(&mut self, has_time: &watch::Receiver<bool>) -> Result<Epoch, UnknownRules> {
        let mut follower = self.log.follow(Select::Frames);
        let (mut lease, mut leased_at) = (None, Instant::now());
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
                            let builders = self.roster.with_role(Role::Builder).into_iter();
                            self.failover.set_builders(builders.map(|builder| builder.name).collect());
                            self.failover.fenced(previous, *epoch);
                            while let Some(input) = inputs.next().await {
                                _ = self.sequencer.send(input).await;
                            }
                            return Ok(*epoch);
                        }
                        (Event::CaughtUp { lease: current, .. } | Event::Epoch(current), _) => {
                            (lease, leased_at) = (Some(current.clone()), Instant::now());
                        }
                        _ => {}
                    }
                    inputs.push_back(self.prepare(index, event));
                }
                _ = checks.tick() => {
                    takeover.try_join_next();
                    if follower.builder_silence().is_none() {
                        _ = self.sequencer.try_send(Input::Leaderless);
                    }
                    // While the log has no time, it refuses every builder's seals.
                    let may_take = takeover.is_empty() && *has_time.borrow();
                    if let Some(epoch) = self.epoch_to_succeed(&follower, lease.as_ref(), leased_at).filter(|_| may_take) {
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
                let (frame, kept, predictor) = (frame.clone(), self.kept.clone(), self.predictor.clone());
                let with_sample = self.rehearsed.elapsed() >= REHEARSAL_INTERVAL;
                if with_sample {
                    self.rehearsed = Instant::now();
                }
                let sample_with = with_sample.then_some(self.chain_ids);
                Some(offload(move || {
                    let digest = Digest::keeping(&frame, &kept, sample_with);
                    predictor.practise(&digest.sample);
                    digest
                }))
            }
            Event::Final { slot, .. } => {
                let (kept, slot) = (self.kept.clone(), *slot);
                tokio::task::spawn_blocking(move || drop(kept.forget_through(slot)));
                None
            }
            _ => None,
        };
        OptionFuture::from(decoding).map(move |digest| Input::Log { index, event, digest }).boxed()
    }

    /// `lease` is the follower's, which the silence is about. The sequencer may not have reached it yet.
    fn epoch_to_succeed(
        &self,
        follower: &Follower,
        lease: Option<&Lease>,
        leased_at: Instant,
    ) -> Option<Epoch> {
        let (standing, now) = (self.standing.borrow(), Instant::now());
        let sign = lease.and_then(|lease| self.presence.sign(lease.holder.as_ref()?, leased_at, now));
        let silence = follower.builder_silence().filter(|_| standing.lease.as_ref() == lease);
        self.failover.epoch_to_succeed(&standing, silence, sign, now)
    }
}

/// It includes the time for which the machine was suspended.
pub fn uptime() -> Duration {
    ClockId::CLOCK_BOOTTIME.now().expect("Linux has this clock").into()
}

/// Tells the sequencer the network's time. Without an answer from the log, it counts on from the last.
async fn keep_time(
    log: LogClient,
    sequencer: mpsc::Sender<Input>,
    has_time: watch::Sender<bool>,
    condition: Condition,
) -> ! {
    let (mut has_warned, mut last) = (false, None);
    loop {
        let (uptime_before, asked_at) = (uptime(), Instant::now());
        let answer = log.time().await;
        let (read_at, uptime) = (Instant::now(), uptime());
        match answer.map(|time| time.now().ok_or(time.trouble().unwrap_or_default())) {
            // The machine was suspended meanwhile, so the answer's age is unknown.
            Ok(Ok(_)) if uptime - uptime_before > read_at - asked_at + CLOCK_INTERVAL => continue,
            Ok(Ok(time)) => {
                let clock = Clock { time, read_at, uptime }.after(read_at - asked_at, last);
                last = Some(clock);
                _ = sequencer.send(Input::Time(clock)).await;
                has_time.send_replace(true);
                condition.set(None);
                has_warned = false;
            }
            Ok(Err(trouble)) => {
                has_time.send_replace(false);
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!("{trouble}");
                }
                condition.set(Some(trouble));
            }
            Err(error) if !*has_time.borrow() => condition.set(Some(error.to_string())),
            Err(_) => {}
        }
        sleep(CLOCK_INTERVAL).await;
    }
}

pub async fn take_over(log: LogClient, current: Epoch, mut standing: watch::Receiver<Standing>) {
    let attempt = async {
        let committed = log.status().await?.index;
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
