//! The log's clients, cut down to how they use it. A transaction is a unique string that fills one part.

use crate::{
    dice::Dice,
    oracle::{Oracle, WRONG, corrected},
    replica::Replica,
    world::{ALL, CHAINS},
};
use bytes::Bytes;
use flotilla_log::{AppendError, LogClient, Reached, Select, Unverified};
use flotilla_log_server::testing::{made_up_frame, made_up_verdicts};
use flotilla_protocol::{Epoch, Event, Redo, RedoSource, Tip};
use futures::future::{Either, pending};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const TAKEOVER_SILENCE: Duration = Duration::from_millis(400);
const SLOT: Duration = Duration::from_millis(200);
const FRAME_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Clone)]
pub struct Actor {
    pub name: Arc<str>,
    pub log: LogClient,
    pub oracle: Oracle,
    pub dice: Dice,
}

impl Actor {
    pub async fn follow(&self, select: Select) {
        let mut follower = self.log.follow(select);
        let mut replica = Replica { sees_frames: select == Select::Frames, ..Replica::default() };
        loop {
            let (index, event) = follower.next().await;
            self.oracle.lock().observe(&mut replica, index, &event);
        }
    }

    /// Follows ahead of the ledger.
    pub async fn give_receipts(&self) {
        let (mut follower, mut replica) = (self.log.follow_ahead(Select::Frames), Replica::of_frames());
        let mut reached = Reached::default();
        loop {
            let (index, event) = follower.next().await;
            reached.pass(index, &event);
            self.oracle.lock().observe_ahead(&mut replica, reached, &event);
        }
    }

    pub async fn read_committed(&self) {
        loop {
            let seen_before = self.oracle.lock().newest;
            if let Ok(committed) = self.log.committed().await {
                assert!(
                    committed.covers(&seen_before),
                    "a read went back from {seen_before:?} to {committed:?}"
                );
            }
            sleep(self.dice.millis(200)).await;
        }
    }

    pub async fn stand_by_and_build(&self) {
        let (mut follower, mut replica) = (self.log.follow(Select::Frames), Replica::of_frames());
        let (mut held, mut may_start) = (None, false);
        let mut building = Either::Left(pending());
        loop {
            tokio::select! {
                biased;
                (index, event) = follower.next() => {
                    self.oracle.lock().observe(&mut replica, index, &event);
                    self.oracle.lock().following_builders.insert(self.name.clone());
                    if matches!(event, Event::Start { .. } | Event::Epoch(_) | Event::Reorg(_)) {
                        building = Either::Left(pending());
                        may_start = !matches!(event, Event::Start { .. });
                    }
                }
                () = &mut building => building = Either::Left(pending()),
                () = sleep(FRAME_INTERVAL) => {
                    if replica.caught_up
                        && !(self.oracle.lock().patient && matches!(building, Either::Right(_)))
                        && follower.builder_silence() > Some(TAKEOVER_SILENCE)
                        && held <= Some(replica.lease.epoch)
                        && let Ok(lease) = self.log.take_epoch(replica.lease.epoch).await
                    {
                        assert!(self.oracle.lock().leases.insert(lease.epoch), "two builders took one epoch");
                        held = Some(lease.epoch);
                    }
                }
            }
            if std::mem::take(&mut may_start) && held == Some(replica.lease.epoch) {
                let tip = replica.tip.clone().expect("a tip");
                building =
                    Either::Right(Box::pin(self.build(replica.lease.epoch, tip, replica.redo.clone())));
            }
        }
    }

    async fn build(&self, epoch: Epoch, tip: Tip, redo: Option<Arc<Redo>>) {
        let is_whole = (epoch + tip.env().branch).is_multiple_of(2);
        let appender = self.log.appender_coding_from(epoch, if is_whole { usize::MAX } else { 0 });
        let beat = async {
            loop {
                appender.heartbeat();
                sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::select! {
            biased;
            error = appender.failed() => if matches!(error, AppendError::Invalid(_)) {
                self.oracle.lock().mark("an append was invalid");
            },
            _ = self.produce(&appender, epoch, tip, redo) => {}
            () = beat => {}
        }
    }

    async fn produce(
        &self,
        appender: &flotilla_log::Appender,
        epoch: Epoch,
        mut tip: Tip,
        redo: Option<Arc<Redo>>,
    ) -> Option<()> {
        let (mut cursor, mut queue) = match redo {
            Some(redo) => self.load_redo(&redo).await?,
            None => Default::default(),
        };
        let mut opened = Instant::now();
        loop {
            if opened.elapsed() >= SLOT {
                appender.seal(tip.plain_seal(0)).await.ok()?;
                tip.seal(0);
                opened = Instant::now();
            }
            if !appender.has_room() {
                self.oracle.lock().mark("the log was full");
            } else if !queue.is_empty() || !self.oracle.lock().draining {
                let redone: Vec<_> =
                    queue.drain(..queue.len().min(1 + self.dice.index(CHAINS.into()))).collect();
                cursor += redone.len() as u64;
                let transactions = if redone.is_empty() { self.new_transactions() } else { redone };
                let chains = ALL.iter().skip(self.dice.index(usize::from(CHAINS) - transactions.len() + 1));
                appender
                    .frame(made_up_frame(&mut tip, epoch, cursor, chains.zip(transactions.clone())))
                    .await
                    .ok()?;
                if self.dice.chance(0.1) {
                    appender.flush().await.ok()?;
                    self.oracle.lock().receipts.extend(transactions.iter().map(corrected));
                }
            }
            sleep(self.dice.millis(2 * FRAME_INTERVAL.as_millis() as u64)).await;
        }
    }

    async fn load_redo(&self, redo: &Redo) -> Option<(u64, VecDeque<Bytes>)> {
        let cursor = self.log.status().await.ok()?.redo_cursor;
        if cursor > 0 && cursor < redo.transactions() {
            self.oracle.lock().mark("a redo was resumed");
        }
        let load = async |(_, source)| match source {
            RedoSource::Done(_) | RedoSource::Time(_) | RedoSource::Slot { .. } | RedoSource::Rules(_) => {
                unreachable!("it is not owed")
            }
            RedoSource::Competing(raw) => Some(vec![raw.0]),
            RedoSource::Abandoned { frame, skip, count } => {
                let frame = self.log.read_frame(frame).await.ok()?;
                if skip > 0 {
                    self.oracle.lock().mark("a reorg landed inside a redo");
                }
                Some(
                    frame.body[skip as usize..][..count as usize]
                        .iter()
                        .map(|part| corrected(&part.0))
                        .collect(),
                )
            }
        };
        let sources = futures::future::join_all(redo.remaining(cursor).map(load)).await;
        Some((cursor, sources.into_iter().collect::<Option<Vec<_>>>()?.concat().into()))
    }

    fn new_transactions(&self) -> Vec<Bytes> {
        let mut seen = self.oracle.lock();
        let make = |_| {
            seen.transactions_made += 1;
            let flaw = if !seen.careful && self.dice.chance(0.003) { WRONG } else { b"" };
            [format!("transaction {}", seen.transactions_made).as_bytes(), flaw].concat().into()
        };
        (0..=self.dice.below(2)).map(make).collect()
    }

    pub async fn verify(&self) {
        let mut last = None;
        loop {
            let Ok(work) = self.log.work(last.as_ref(), Default::default()).await else { continue };
            let judge = |(record, share)| self.judge(record, share);
            futures::future::join_all(work.records.iter().zip(work.leased.clone()).map(judge)).await;
            last = Some(work);
        }
    }

    async fn judge(&self, record: &Unverified, share: flotilla_protocol::ChainSet) -> Option<()> {
        let chains = if record.disputed { ALL } else { share };
        if chains.is_empty() || record.disputed && record.judged_by.iter().any(|name| **name == *self.name) {
            return None;
        }
        let slot = record.header.slot();
        let blocks = self.log.read_record(slot, record.hash, chains).await.ok()?.blocks;
        let blunder =
            || !record.disputed && slot > 1 && !self.oracle.lock().careful && self.dice.chance(0.02);
        if blocks.values().flatten().any(|part| part.0.ends_with(WRONG)) || chains != ALL && blunder() {
            return self.log.reject(slot, record.hash, chains == ALL, "wrong").await.ok();
        }
        let mut verdicts = made_up_verdicts(&record.header);
        verdicts.retain(|verdict| chains.contains(verdict.chain));
        if blunder() {
            verdicts[0].roots.before.0[0] ^= 1;
        }
        if record.disputed {
            self.oracle.lock().mark("a disputed record was accepted");
        }
        self.log.post_verdicts(verdicts).await.ok()
    }
}
