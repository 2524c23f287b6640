//! Takes a change of the log's nodes through its [steps](Step), for the operator.
//!
//! The change is made only once most of the voters after it have every frame that was committed when it began. Log nodes
//! copy those by themselves. A later frame is on a majority of the voters before or after, and either meets every majority
//! of the other. So the next change, which checks again, finds a copy.

use super::{LogClient, LogError};
use crate::{
    ledger::{Change, FrameRef},
    messages::{
        CHANGE_LEASE, ChangeNodes, Found, HasBodies, ListUnfinal, Lookup, Obstacle, Retire, Step, StoreInfo,
    },
};
use flotilla_protocol::Slot;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use std::{collections::HashSet, sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::time::{Instant, sleep};

/// How long one obstacle may last.
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const ASK_TIMEOUT: Duration = Duration::from_secs(1);
const SLOTS_AT_ONCE: usize = 8;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeError {
    #[error("nothing was changed: {0}")]
    Refused(String),
    #[error("the change may be unfinished, so run it again: {0}")]
    Unfinished(String),
}

impl From<LogError> for Obstacle {
    fn from(error: LogError) -> Self {
        match error {
            LogError::Denied(_) => Self::Refused(error.to_string()),
            _ => Self::NotYet(error.to_string()),
        }
    }
}

impl From<Obstacle> for ChangeError {
    fn from(obstacle: Obstacle) -> Self {
        match obstacle {
            Obstacle::Refused(reason) => Self::Refused(reason),
            Obstacle::NotYet(reason) => Self::Unfinished(reason),
        }
    }
}

/// Tries until it is refused, or has met the same obstacle for too long.
async fn patiently<T, F: Future<Output = Result<T, Obstacle>>>(
    attempt: impl Fn() -> F,
) -> Result<T, Obstacle> {
    let (mut last, mut since) = (String::new(), Instant::now());
    loop {
        match attempt().await {
            Err(Obstacle::NotYet(reason)) if reason != last => (last, since) = (reason, Instant::now()),
            Err(Obstacle::NotYet(_)) if since.elapsed() < PATIENCE => {}
            outcome => return outcome,
        }
        sleep(RETRY_PAUSE).await;
    }
}

impl LogClient {
    /// For the operator. It calls off any other change that is under way, and may be repeated.
    pub async fn change_nodes(&self, change: Change) -> Result<(), ChangeError> {
        let list = || patiently(move || async move { Ok(self.log_nodes().await?) });
        let nodes = list().await?;
        if nodes.has_made(change) && nodes.change.is_none() {
            return Ok(());
        }
        let version = nodes.version + 1;
        let take = |step| {
            patiently(move || async move {
                self.0.leader.call(&ChangeNodes { version, change, step }, Duration::ZERO).await?
            })
        };
        take(Step::Begin).await?;
        let making = async {
            let renewing = async {
                loop {
                    sleep(CHANGE_LEASE / 4).await;
                    take(Step::Begin).await?;
                }
            };
            let through = tokio::select! {
                biased;
                copied = self.await_copies(change) => copied,
                failure = renewing => failure,
            };
            take(Step::Make(through?)).await
        };
        let (made, ended) = (making.await, take(Step::End).await);
        // A step whose answer was lost may have been taken, but none can be once the change has ended.
        match (made, ended) {
            (_, Err(Obstacle::NotYet(reason))) => Err(ChangeError::Unfinished(reason)),
            (Err(Obstacle::Refused(reason) | Obstacle::NotYet(reason)), _)
                if !list().await?.has_made(change) =>
            {
                Err(ChangeError::Refused(reason))
            }
            _ => Ok(()),
        }
    }

    /// For the operator. The log stops waiting for a node that is not one of its own.
    pub async fn retire(&self, name: &str) -> Result<(), ChangeError> {
        Ok(patiently(|| async { self.0.leader.call(&Retire(name.into()), Duration::ZERO).await? }).await?)
    }

    /// Waits for enough copies of every frame that is committed by now. Gives a final slot that covers those not unfinal.
    async fn await_copies(&self, change: Change) -> Result<Slot, Obstacle> {
        let unfinal = || async { Ok(self.0.leader.call(&ListUnfinal(None), Duration::ZERO).await?) };
        let earlier = &HashSet::<_>::from_iter(patiently(unfinal).await?.iter().map(|frame| frame.hash));
        let status = patiently(|| async {
            let mut frames = unfinal().await?;
            frames.retain(|frame| earlier.contains(&frame.hash));
            self.check_copies(change, &frames).await?;
            Ok(self.status().await?)
        });
        let status = status.await?;
        let check = |slot| {
            patiently(move || async move {
                match self.lookup(Lookup { slot, with_frames: true }).await? {
                    Found::OnLog(listing) => self.check_copies(change, &listing.frames).await,
                    Found::InArchive(_) => Ok(()),
                    _ => Err(LogError::NotFound.into()),
                }
            })
        };
        let slots = stream::iter(status.archived + 1..=status.finalized);
        slots.map(check).buffered(SLOTS_AT_ONCE).try_collect::<()>().await.map(|()| status.finalized)
    }

    async fn check_copies(&self, change: Change, frames: &[FrameRef]) -> Result<(), Obstacle> {
        let (nodes, stores) = (self.log_nodes().await?, self.0.stores.all());
        let request = &HasBodies(frames.iter().map(|frame| frame.hash).collect());
        let asking = stores.iter().map(|store| async move {
            store.alive.load(Relaxed).then(|| store.peer.call(request, ASK_TIMEOUT))?.await.ok()
        });
        let answers = join_all(asking).await;
        let has = |store: &StoreInfo, place: usize| {
            let answer =
                nodes.id_of(&store.address.name).and_then(|id| answers.get(usize::from(id))?.as_ref());
            answer.and_then(|it| it.get(place)) == Some(&true)
        };
        match (0..frames.len()).find(|&place| !nodes.is_majority_after(Some(change), |it| has(it, place))) {
            Some(place) => Err(Obstacle::NotYet(format!(
                "a frame of slot {} would have too few copies",
                frames[place].slot
            ))),
            None => Ok(()),
        }
    }
}
