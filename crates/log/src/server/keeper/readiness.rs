//! A node is ready once its audits have covered all that was committed before it started, or before it came back
//! from being counted as dead. Then another may go. It stays so only while it keeps up with the leader.

use super::{Keeper, REPORT_INTERVAL};
use crate::{
    ledger::{Ledger, Status},
    server::Error,
};
use flotilla_protocol::Slot;
use futures::future::OptionFuture;
use tokio::{sync::watch, time::sleep};

/// What a node that has started, or come back, must still make sure of.
#[derive(Clone, Copy)]
pub(super) enum Refill {
    Unknown,
    Unfinal { frames: usize },
    Final { through: Slot },
    Done,
}

impl Keeper {
    /// Waits while this node is a voter that has applied less.
    pub(super) async fn reach(&self, status: Status) {
        while self.voter.as_ref().is_some_and(|voter| voter.feed.read(Ledger::index) < status.index) {
            sleep(REPORT_INTERVAL).await;
        }
    }

    pub(super) async fn tell_readiness(&self) -> Result<(), Error> {
        let (mut refill, mut audited) = (self.refill.subscribe(), self.audited.subscribe());
        let (mut belief, ready) = (self.voter.as_ref().map(|voter| voter.trust.watch()), &self.node.ready);
        let (mut hangs, mut is_behind) = (self.hangs.watch(), self.is_behind.subscribe());
        loop {
            let (stage, reached) = (*refill.borrow_and_update(), *audited.borrow_and_update());
            let room = if self.shelves.store.has_room() { "" } else { ", and its disk is nearly full" };
            let hindrance = belief.as_mut().and_then(|belief| belief.borrow_and_update().hindrance());
            match stage {
                _ if self.hangs.any() => ready.lacks("its disk hangs"),
                _ if hindrance.is_some() => ready.lacks(hindrance.unwrap_or_default()),
                Refill::Unknown => ready.lacks("it has not heard from the log's leader"),
                Refill::Unfinal { frames } => ready.lacks(format!("it lacks {frames} recent frames{room}")),
                Refill::Final { through } if reached < through => {
                    let slots = through - reached;
                    ready.lacks(format!(
                        "it has yet to check or fetch its share of {slots} final slots{room}"
                    ));
                }
                Refill::Final { .. } => drop(self.refill.send_replace(Refill::Done)),
                Refill::Done if *is_behind.borrow_and_update() => {
                    ready.lacks("it has lost touch with the log's leader, or fallen behind it")
                }
                Refill::Done => ready.set(true),
            }
            tokio::select! {
                biased;
                Some(_) = OptionFuture::from(belief.as_mut().map(watch::Receiver::changed)) => {}
                _ = refill.changed() => {}
                _ = audited.changed() => {}
                _ = hangs.changed() => {}
                _ = is_behind.changed() => {}
            }
        }
    }
}
