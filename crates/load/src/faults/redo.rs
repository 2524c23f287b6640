//! Times each reorg's redo at the log.

use super::{AIM_INTERVAL, FaultError, Injector};
use crate::history::{Item, Micros};
use flotilla_log::Select;
use flotilla_protocol::{Branch, Event};
use std::{convert::Infallible, time::Duration};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

impl Injector<'_> {
    /// A redo that another reorg interrupts ends with that reorg's.
    pub async fn time_redos(&self) -> Result<Infallible, FaultError> {
        let after = loop {
            match self.log.status().await {
                Ok(status) => break status.finalized,
                Err(_) => tokio::time::sleep(AIM_INTERVAL).await,
            }
        };
        let mut follower = self.log.follow(Select::Records { after });
        let (mut unfinished, mut goal) = (Vec::<Micros>::new(), (0, 0));
        loop {
            tokio::select! {
                (_, event) = follower.next() => if let Event::Reorg(reorg) = event {
                    unfinished.push(self.shared.now());
                    goal = (reorg.open.branch, reorg.redo.transactions());
                },
                () = self.reach(goal), if !unfinished.is_empty() => {
                    let at = self.shared.now();
                    let items: Vec<_> = unfinished.drain(..).map(|began| Item::Redone { began, at }).collect();
                    self.shared.history.write(&items)?;
                }
            }
        }
    }

    async fn reach(&self, (branch, length): (Branch, u64)) {
        while !self
            .log
            .status()
            .await
            .is_ok_and(|status| status.branch == branch && status.redo_cursor >= length)
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
