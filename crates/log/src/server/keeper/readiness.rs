//! A node is ready once its audits have covered all that was committed before it started, or before it came back
//! from being counted as dead. Then another may go. It stays so only while it keeps up with the leader.

use super::{Keeper, REPORT_INTERVAL};
use crate::{
    ledger::{Ledger, Status, StoreAddress},
    server::roster::STORE_TIMEOUT,
};
use flotilla_net::health::{Condition, UNSERVED};
use flotilla_protocol::Slot;
use futures::future::OptionFuture;
use std::convert::Infallible;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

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
    async fn reach(&self, status: Status) {
        while self.voter.as_ref().is_some_and(|voter| voter.feed.read(Ledger::index) < status.index) {
            sleep(REPORT_INTERVAL).await;
        }
    }

    pub(super) async fn tell_readiness(&self) -> Infallible {
        let [lag, peers, others @ ..] = self.node.ready.require(["lag", "peers", "disk", "vote", "copies"]);
        tokio::select! {
            biased;
            never = self.watch_own_state(others) => never,
            never = self.log.watch_lag(&lag, |status| self.reach(status)) => never,
            never = self.watch_peers(&peers) => never,
        }
    }

    /// Voters that reach only the leader could elect no other. A dead one counts as alive for a while.
    async fn watch_peers(&self, condition: &Condition) -> Infallible {
        let mut reached_all = Instant::now();
        loop {
            let (duties, delays) = (self.duties.borrow().clone(), self.log.0.round_trips.lock().clone());
            let alive = || duties.iter().flat_map(|duties| &duties.stores).filter(|store| store.alive);
            let lost = crate::voters(&self.node.cluster).zip(delays).find(|(voter, delay)| {
                *delay >= UNSERVED
                    && voter.name != self.node.spec.name
                    && alive().any(|store| store.address == StoreAddress::from(*voter))
            });
            if lost.is_none() {
                reached_all = Instant::now();
            }
            let lost = lost.filter(|_| reached_all.elapsed() > 2 * STORE_TIMEOUT);
            condition.set(lost.map(|(voter, _)| format!("it cannot reach {}", voter.name)));
            sleep(REPORT_INTERVAL).await;
        }
    }

    async fn watch_own_state(&self, [disk, vote, copies]: [Condition; 3]) -> Infallible {
        let (mut refill, mut audited) = (self.refill.subscribe(), self.audited.subscribe());
        let (mut belief, mut hangs) =
            (self.voter.as_ref().map(|voter| voter.trust.watch()), self.hangs.watch());
        loop {
            let (stage, reached) = (*refill.borrow_and_update(), *audited.borrow_and_update());
            let room = if self.shelves.store.has_room() { "" } else { ", and its disk is nearly full" };
            disk.check(!self.hangs.any(), "its disk hangs");
            vote.set(belief.as_mut().and_then(|belief| belief.borrow_and_update().hindrance()));
            match stage {
                Refill::Unknown => copies.fail("it has not heard from the log's leader"),
                Refill::Unfinal { frames } => copies.fail(&format!("it lacks {frames} recent frames{room}")),
                Refill::Final { through } if reached < through => {
                    let slots = through - reached;
                    copies.fail(&format!(
                        "it has yet to check or fetch its share of {slots} final slots{room}"
                    ));
                }
                Refill::Final { .. } => drop(self.refill.send_replace(Refill::Done)),
                Refill::Done => copies.set(None),
            }
            tokio::select! {
                biased;
                Some(_) = OptionFuture::from(belief.as_mut().map(watch::Receiver::changed)) => {}
                _ = refill.changed() => {}
                _ = audited.changed() => {}
                _ = hangs.changed() => {}
            }
        }
    }
}
