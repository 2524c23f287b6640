//! A node is ready once its audits have covered all that was committed before it started, or before it came back
//! from being counted as dead. Then another may go. It stays so only while it keeps up with the leader.
//!
//! A node cannot know what it is missing while it is cut off. So whoever asks whether it is ready makes it ask the leader.

use super::{Keeper, REPORT_INTERVAL};
use crate::server::presence::STORE_TIMEOUT;
use flotilla_log::{
    ledger::{Ledger, Status, StoreAddress},
    messages::ListUnfinal,
};
use flotilla_net::health::{Condition, UNSERVED};
use flotilla_protocol::{Slot, cluster::Role};
use std::{convert::Infallible, time::Duration};
use tokio::time::{Instant, sleep};

const LACKS_TAIL: &str =
    "it may lack receipts that only other voters have, until the leader has stored those";

const UNCONFIRMED: &str = "it has not just heard from the log's leader, or lacks a frame that the leader has";

/// What a node that has started, or come back, must still make sure of.
#[derive(Clone, Copy)]
pub(super) enum Refill {
    Unknown,
    Unfinal { frames: usize },
    Final { through: Slot },
    Done,
}

/// How it has heard from the leader.
pub(super) struct Contact {
    /// A later answer to its next report ends a silence.
    pub due: Instant,
    /// It has yet to look for the frames that it missed in one.
    pub is_unchecked: bool,
}

impl Keeper {
    /// As the leader last said, or else as far as it knows itself.
    fn votes(&self) -> bool {
        let said = self.duties.borrow().as_ref().map(|duties| duties.stores[usize::from(duties.you)].votes);
        said.unwrap_or_else(|| self.voter.rejoin.takes_part())
    }

    /// Waits while this node is a voter that has applied less.
    async fn reach(&self, status: Status) {
        while self.votes() && self.voter.feed.read(Ledger::index) < status.index {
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
            never = self.node.ready.confirm_by("leader", UNCONFIRMED, || self.await_contact()) => never,
        }
    }

    /// Returns once this node has the frames that the leader lists now, and no silence may have hidden an older one.
    async fn await_contact(&self) {
        let is_whole = || {
            let Contact { due, is_unchecked } = *self.contact.lock();
            Instant::now() < due
                && !is_unchecked
                && matches!(*self.refill.borrow(), Refill::Done)
                && !self.voter.may_lack_tail()
        };
        // One that is still on its way must not be fetched a second time.
        let has_all = async |frames: Vec<_>| {
            if !self.missing(&frames).is_empty() {
                sleep(REPORT_INTERVAL / 2).await;
            }
            // One that has come needs no other node, however slow its sync is.
            let mut lacking = self.missing(&frames);
            lacking.retain(|frame| !self.shelves.store.holds(&frame.hash));
            self.repair_all(lacking).await.is_ok_and(|has_all| has_all)
        };
        loop {
            if is_whole()
                && let Ok(frames) = self.log.0.leader.call(&ListUnfinal(None), Duration::ZERO).await
                && is_whole()
                && has_all(frames).await
            {
                return;
            }
            sleep(REPORT_INTERVAL / 5).await;
        }
    }

    /// Voters that reach only the leader could elect no other. A dead one counts as alive for a while.
    async fn watch_peers(&self, condition: &Condition) -> Infallible {
        let mut reached_all = Instant::now();
        loop {
            let (duties, delays) = (self.duties.borrow().clone(), self.log.0.round_trips.lock().clone());
            let alive = || duties.iter().flat_map(|duties| &duties.stores).filter(|store| store.alive);
            let lost = delays.into_iter().find(|(voter, delay)| {
                // The voter may have moved, and the roster may not show that yet.
                let roster = &self.node.net.roster;
                let tried = roster.get(voter).map(|it| roster.address_of(&it).spec(voter, Role::Log));
                let tried = tried.as_ref().map(StoreAddress::from);
                let is_it =
                    |at: &StoreAddress| at.name == *voter && tried.as_ref().is_none_or(|tried| tried == at);
                *delay >= UNSERVED
                    && *voter != self.node.spec.name
                    && alive().any(|store| is_it(&store.address))
            });
            if lost.is_none() {
                reached_all = Instant::now();
            }
            let lost = lost.filter(|_| reached_all.elapsed() > 2 * STORE_TIMEOUT);
            condition.set(lost.map(|(voter, _)| format!("it cannot reach {voter}")));
            sleep(REPORT_INTERVAL).await;
        }
    }

    async fn watch_own_state(&self, [disk, vote, copies]: [Condition; 3]) -> Infallible {
        let (mut refill, mut audited) = (self.refill.subscribe(), self.audited.subscribe());
        let (mut belief, mut hangs) = (self.voter.trust.watch(), self.hangs.watch());
        let (mut duties, mut impasse) = (self.duties.subscribe(), self.voter.streams.impasse());
        loop {
            let (stage, reached) = (*refill.borrow_and_update(), *audited.borrow_and_update());
            let room = if self.shelves.store.has_room() { "" } else { ", and its disk is nearly full" };
            disk.check(!self.hangs.any(), "its disk hangs");
            let stuck = impasse.borrow_and_update().as_ref().map(ToString::to_string);
            let stuck = stuck.or_else(|| self.voter.may_lack_tail().then(|| LACKS_TAIL.into()));
            vote.set(belief.borrow_and_update().hindrance().or(stuck).filter(|_| self.votes()));
            match stage {
                Refill::Unknown => copies.fail("it has not heard from the log's leader"),
                Refill::Unfinal { frames } => copies.fail(&format!("it lacks {frames} recent frames{room}")),
                Refill::Final { through } if reached < through => {
                    let slots = through - reached;
                    copies.fail(&format!(
                        "it has yet to check or fetch the frames of {slots} final slots{room}"
                    ));
                }
                Refill::Final { .. } => drop(self.refill.send_replace(Refill::Done)),
                Refill::Done => copies.set(None),
            }
            tokio::select! {
                biased;
                _ = belief.changed() => {}
                _ = duties.changed() => {}
                _ = refill.changed() => {}
                _ = audited.changed() => {}
                _ = hangs.changed() => {}
                _ = impasse.changed() => {}
            }
        }
    }
}
