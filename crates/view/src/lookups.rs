//! Joins lookups of transactions into few requests.
//!
//! Clients ask after many transactions at once, and one whose chain is not known is sought on every chain. Lookups
//! in shards that have the same holders share a line. A lone one goes at once, and those that come while the line's
//! requests are in flight go together.

use crate::{replicas::NodeId, shards::FetchError};
use flotilla_protocol::rpc::shard::{Locate, ShardError, Sighting, Sought};
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc};
use tokio::sync::{Semaphore, oneshot};

const IN_FLIGHT_A_LINE: usize = 2;

type Answer<T> = Result<T, FetchError>;
/// It is as long as its callers make it, since each waits for its answer.
type Batch = Vec<(Sought, oneshot::Sender<Answer<Sighting>>)>;

#[derive(Default)]
pub(crate) struct Lookups(Mutex<HashMap<Vec<NodeId>, Arc<Line>, foldhash::fast::RandomState>>);

struct Line {
    /// Oldest first. Each has a task that waits for a turn.
    batches: Mutex<Vec<Batch>>,
    turns: Semaphore,
}

impl Lookups {
    /// `ask` is used only if this lookup begins a batch, or must go alone.
    pub async fn locate<F: Future<Output = Answer<Vec<Sighting>>> + Send>(
        &self,
        holders: &[NodeId],
        sought: Sought,
        ask: impl FnOnce(Vec<Sought>) -> F + Clone + Send + 'static,
    ) -> Answer<Sighting> {
        let answer = self.begin(holders, sought, || ask.clone());
        match answer.await.unwrap_or(Err(FetchError::Stopped)) {
            // One lookup that an index cannot answer fails its whole batch.
            Err(FetchError::Refused { error: ShardError::Failed(_), .. }) => {
                match ask(vec![sought]).await?[..] {
                    [sighting] => Ok(sighting),
                    _ => Err(FetchError::Stopped),
                }
            }
            answer => answer,
        }
    }

    /// The same with no second try, and nothing to poll until the answer is wanted.
    pub fn begin<Ask, F>(
        &self,
        holders: &[NodeId],
        sought: Sought,
        ask: impl FnOnce() -> Ask,
    ) -> oneshot::Receiver<Answer<Sighting>>
    where
        Ask: FnOnce(Vec<Sought>) -> F + Send + 'static,
        F: Future<Output = Answer<Vec<Sighting>>> + Send,
    {
        let (line, (reply, answer)) = (self.line(holders), oneshot::channel());
        if line.join(sought, reply) {
            let ask = ask();
            tokio::spawn(async move { line.send_oldest(ask).await });
        }
        answer
    }

    fn line(&self, holders: &[NodeId]) -> Arc<Line> {
        let mut lines = self.0.lock();
        if let Some(line) = lines.get(holders) {
            return line.clone();
        }
        let line = Line { batches: Mutex::default(), turns: Semaphore::new(IN_FLIGHT_A_LINE) };
        lines.entry(holders.to_vec()).or_insert(line.into()).clone()
    }
}

impl Line {
    /// Says whether that began a batch.
    fn join(&self, sought: Sought, reply: oneshot::Sender<Answer<Sighting>>) -> bool {
        let mut batches = self.batches.lock();
        if let Some(open) = batches.last_mut().filter(|open| open.len() < Locate::MOST) {
            open.push((sought, reply));
            return false;
        }
        batches.push(vec![(sought, reply)]);
        true
    }

    async fn send_oldest<F: Future<Output = Answer<Vec<Sighting>>>>(
        &self,
        ask: impl FnOnce(Vec<Sought>) -> F,
    ) {
        let _turn = self.turns.acquire().await;
        let batch = self.batches.lock().remove(0);
        let (sought, replies): (Vec<_>, Vec<_>) =
            batch.into_iter().filter(|(_, reply)| !reply.is_closed()).unzip();
        if sought.is_empty() {
            return;
        }
        match ask(sought).await {
            // An answer of the wrong length cannot be matched to its questions, so they all fail.
            Ok(sightings) if sightings.len() != replies.len() => {}
            Ok(sightings) => {
                replies.into_iter().zip(sightings).for_each(|(reply, one)| _ = reply.send(Ok(one)))
            }
            Err(error) => replies.into_iter().for_each(|reply| _ = reply.send(Err(error.clone()))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloy_primitives::TxHash;
    use flotilla_protocol::{Chain, Slot, rpc::shard::Location};
    use futures::{FutureExt, future::join_all};

    fn sought(through: Slot) -> Sought {
        Sought::new(Chain::new(1).unwrap(), TxHash::ZERO, through)
    }

    fn sighting(sought: &Sought) -> Sighting {
        Sighting { location: Some(Location { slot: sought.through, frame: 0 }), ..Sighting::default() }
    }

    #[tokio::test]
    async fn lookups_that_wait_go_together_and_a_stuck_line_holds_up_no_other() {
        let (lookups, sizes, gate) =
            (Lookups::default(), Arc::new(Mutex::new(Vec::new())), Arc::new(Semaphore::new(0)));
        let locate = |number| {
            let (sizes, gate) = (sizes.clone(), gate.clone());
            let ask = move |batch: Vec<Sought>| async move {
                sizes.lock().push(batch.len());
                _ = gate.acquire().await;
                Ok(batch.iter().map(sighting).collect())
            };
            lookups.locate(&[0, 1], sought(number), ask).boxed()
        };
        let mut waiting = Vec::new();
        for number in 0..1500 {
            let mut lookup = locate(number);
            assert!((&mut lookup).now_or_never().is_none());
            waiting.push(lookup);
            tokio::task::yield_now().await;
        }
        let elsewhere = lookups.locate(&[1, 2], sought(7), async |batch| Ok(vec![sighting(&batch[0])]));
        assert_eq!(elsewhere.await, Ok(sighting(&sought(7))));

        waiting.truncate(1400);
        gate.add_permits(1);
        let expected = Vec::from_iter((0..1400).map(|number| Ok(sighting(&sought(number)))));
        assert_eq!(join_all(waiting).await, expected);
        assert_eq!(
            *sizes.lock(),
            [1, 1, Locate::MOST, 1400 - 2 - Locate::MOST],
            "nobody waits for the last 100"
        );
    }

    #[tokio::test]
    async fn a_lookup_that_fails_takes_no_other_with_it() {
        let failure =
            || FetchError::Refused { node: "chain-0".into(), error: ShardError::Failed("lost".into()) };
        let ask = move |batch: Vec<Sought>| async move {
            batch.iter().map(|it| if it.through == 1 { Err(failure()) } else { Ok(sighting(it)) }).collect()
        };
        let lookups = Lookups::default();
        let answers = join_all([1, 2].map(|number| lookups.locate(&[0], sought(number), ask))).await;
        assert_eq!(answers, [Err(failure()), Ok(sighting(&sought(2)))]);
    }

    #[tokio::test]
    async fn an_answer_of_the_wrong_length_is_an_error() {
        let answer =
            Lookups::default().locate(&[0], sought(1), async |_| Ok(vec![Sighting::default(); 2])).await;
        assert!(answer.is_err());
    }
}
