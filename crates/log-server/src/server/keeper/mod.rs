//! Every log node's upkeep: report to the leader, fetch missing bodies, archive, and delete.

mod archive;
mod audit;
mod readiness;
mod repair;

use super::{Error, Voter, routes::Shelves};
use crate::disk::Hangs;
use flotilla_log::{
    LogClient,
    messages::{Duties, Report},
};
use flotilla_net::Node;
use flotilla_protocol::Slot;
use futures::future::try_join5;
use parking_lot::Mutex;
use readiness::{Contact, Refill};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// Also how long a body that is on its way has to arrive before it is fetched.
const AUDIT_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Keeper {
    node: Node,
    log: LogClient,
    shelves: Arc<Shelves>,
    duties: watch::Sender<Option<Arc<Duties>>>,
    voter: Arc<Voter>,
    hangs: Hangs,
    /// Each frame of the final slots up to this one is on this node.
    audited: watch::Sender<Slot>,
    refill: watch::Sender<Refill>,
    contact: Mutex<Contact>,
}

impl Keeper {
    pub fn new(node: Node, shelves: Arc<Shelves>, voter: Arc<Voter>, hangs: Hangs) -> Self {
        Self {
            node,
            log: shelves.log.clone(),
            shelves,
            duties: watch::Sender::new(None),
            voter,
            hangs,
            audited: watch::Sender::new(0),
            refill: watch::Sender::new(Refill::Unknown),
            contact: Contact { due: Instant::now(), is_unchecked: false }.into(),
        }
    }

    pub async fn run(self) -> Result<(), Error> {
        let (unfinal, history) = (self.audit_while_present(), self.audit_history());
        let upkeep = try_join5(self.report(), unfinal, history, self.archive(), self.trim());
        tokio::select! {
            biased;
            ended = upkeep => ended.map(drop),
            never = self.tell_readiness() => match never {},
        }
    }

    /// The leader's last answer, or else its first.
    async fn last_duties(&self) -> Arc<Duties> {
        let last = self.duties.borrow().clone();
        match last {
            Some(duties) => duties,
            None => self.fresh_duties().await,
        }
    }

    /// Waits for the leader's next answer.
    async fn fresh_duties(&self) -> Arc<Duties> {
        let mut duties = self.duties.subscribe();
        loop {
            _ = duties.changed().await;
            if let Some(duties) = &*duties.borrow() {
                return duties.clone();
            }
        }
    }

    async fn report(&self) -> Result<(), Error> {
        let (spec, store) = (&self.node.spec, &self.shelves.store);
        loop {
            // To the others, a node whose disk hangs is dead.
            _ = self.hangs.watch().wait_for(|hangs| *hangs == 0).await;
            let archive_matches = self.voter.trust.get().archive_matches;
            let report = Report {
                host: spec.host.clone(),
                port: spec.port,
                zone: spec.zone.clone(),
                audited: *self.audited.borrow(),
                has_room: store.has_room(),
                is_full: store.is_full(),
                archive_matches,
                start: self.voter.rejoin.incarnations.own(),
            };
            match self.log.0.leader.call(&report, Duration::ZERO).await {
                Ok(duties) => {
                    metrics::gauge!("flotilla_log_final_slot").set(duties.finalized as f64);
                    metrics::gauge!("flotilla_log_archived_slot").set(duties.archived as f64);
                    self.log.0.stores.update(&duties.stores);
                    self.shelves.may_write_archive.store(duties.may_write_archive, Relaxed);
                    self.update_unarchived(&duties);
                    self.shelves.votes.store(duties.stores[usize::from(duties.you)].votes, Relaxed);
                    store.cool(duties.finalized);
                    self.duties.send_replace(Some(duties.into()));
                }
                Err(error) => tracing::warn!(%error, "cannot report to the leader"),
            }
            sleep(REPORT_INTERVAL).await;
        }
    }
}
