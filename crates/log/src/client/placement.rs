//! Reading and changing the placement of shards.

use super::{LogClient, LogError};
use crate::{
    ledger::Command,
    messages::{GetPlacement, PLACEMENT_POLL},
};
use flotilla_protocol::Placement;
use std::{sync::Arc, time::Duration};
use tokio::{sync::watch, time::sleep};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

impl LogClient {
    /// Linearizable.
    pub async fn placement(&self) -> Result<Placement, LogError> {
        let placed = self.0.leader.call(&GetPlacement { after: None }, Duration::ZERO).await?;
        Ok(self.addressed(placed))
    }

    /// Starts with the config's placement, and follows the log's for as long as anyone listens.
    pub fn placements(&self) -> watch::Receiver<Arc<Placement>> {
        let (log, (newest, placements)) = (self.clone(), watch::channel(Arc::new(self.addressed(None))));
        tokio::spawn(self.0.alarm.guard(async move {
            let follow = async {
                loop {
                    let version = newest.borrow().version;
                    log.while_pushed(|status| status.placement <= version).await;
                    let request = GetPlacement { after: Some(version) };
                    match log.0.leader.call(&request, PLACEMENT_POLL).await {
                        Ok(None) => {}
                        Ok(placed) => drop(newest.send_replace(log.addressed(placed).into())),
                        Err(_) => sleep(RETRY_PAUSE).await,
                    }
                }
            };
            tokio::select! {
                biased;
                () = newest.closed() => {}
                () = follow => {}
            }
        }));
        placements
    }

    /// For the operator. Fails unless `next` has the version after the log's.
    pub async fn place(&self, next: Placement) -> Result<(), LogError> {
        self.propose(Command::Place(next)).await.map(drop)
    }

    fn addressed(&self, placed: Option<Arc<Placement>>) -> Placement {
        placed.map_or_else(
            || self.roster().first_placement(),
            |it| self.roster().addressed(Arc::unwrap_or_clone(it)),
        )
    }
}
