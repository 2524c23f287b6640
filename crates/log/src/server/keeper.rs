//! Every log node's upkeep: report to the leader, restore missing copies, archive, and delete.
//!
//! Nobody assigns copies. From the holders that do have a frame and the list of live nodes, each node works out for itself
//! whether it should have the body, and fetches it if not. It checks all unfinal frames regularly, and the
//! final ones that are not yet archived at its start and whenever a node dies, returns, fills or gains room.
//! So the same audit completes third copies, refills a wiped or old disk, and makes up for a dead node. A copy that is
//! another node's to make is checked again until that [confirms](super::debts) it.
//!
//! A node is ready once those audits have covered all that was committed before it started, or before it came back
//! from being counted as dead. Then another may go. It stays so only while it keeps up with the leader.

use super::{
    ArchiveError, Error, Voter,
    archiver::{Archiver, Failure},
    debts::{Debt, Debts},
    mend::Mender,
    roster::STORE_TIMEOUT,
    routes::Shelves,
    trimmer::Trimmer,
};
use crate::{
    COPIES, LogClient, LogError,
    body::Body,
    client::{Safety, ask_for_body},
    disk::Hangs,
    ledger::{FrameRef, Ledger, Listing, Status, StoreId},
    messages::{Duties, Found, HasBodies, ListUnfinal, Lookup, Report},
};
use flotilla_net::Node;
use flotilla_protocol::{FrameHash, Slot, cluster::Role};
use futures::{
    StreamExt, TryStreamExt,
    future::{OptionFuture, join_all, try_join, try_join5},
    stream,
};
use std::{
    collections::{BTreeSet, HashSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// Also how long a copy that is on its way has to arrive before it is fetched.
const AUDIT_INTERVAL: Duration = Duration::from_secs(1);
/// How many final slots one pass checks, so that it never goes by an old list of nodes for long.
const AUDIT_SLOTS: u64 = 64;
const ASK_TIMEOUT: Duration = Duration::from_millis(500);
const PARALLEL_REPAIRS: usize = 8;

pub(super) struct Keeper {
    node: Node,
    log: LogClient,
    shelves: Arc<Shelves>,
    safety: Safety,
    duties: watch::Sender<Option<Arc<Duties>>>,
    voter: Option<Arc<Voter>>,
    is_behind: watch::Sender<bool>,
    hangs: Hangs,
    /// The node has its share of the final slots up to this one.
    audited: watch::Sender<Slot>,
    refill: watch::Sender<Refill>,
}

/// What a node that has started, or come back, must still make sure of.
#[derive(Clone, Copy)]
enum Refill {
    Unknown,
    Unfinal { frames: usize },
    Final { through: Slot },
    Done,
}

impl Keeper {
    pub fn new(node: Node, shelves: Arc<Shelves>, voter: Option<Arc<Voter>>, hangs: Hangs) -> Self {
        Self {
            safety: Safety::of(&node.cluster),
            node,
            log: shelves.log.clone(),
            shelves,
            duties: watch::Sender::new(None),
            voter,
            is_behind: watch::Sender::new(false),
            hangs,
            audited: watch::Sender::new(0),
            refill: watch::Sender::new(Refill::Unknown),
        }
    }

    pub async fn run(self) -> Result<(), Error> {
        let (unfinal, history) = (self.audit_while_present(), self.audit_history());
        let upkeep = try_join5(self.report(), unfinal, history, self.archive(), self.trim());
        tokio::select! {
            biased;
            ended = try_join(upkeep, self.tell_readiness()) => ended.map(drop),
            never = self.log.watch_lag(&self.is_behind, |status| self.reach(status)) => match never {},
        }
    }

    /// Waits while this node is a voter that has applied less.
    async fn reach(&self, status: Status) {
        while self.voter.as_ref().is_some_and(|voter| voter.feed.read(Ledger::index) < status.index) {
            sleep(REPORT_INTERVAL).await;
        }
    }

    async fn tell_readiness(&self) -> Result<(), Error> {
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
            let archive_matches = self.voter.as_ref().is_some_and(|voter| voter.trust.get().archive_matches);
            let report = Report {
                host: spec.host.clone(),
                port: spec.port,
                has_room: store.has_room(),
                archive_matches,
            };
            match self.log.0.leader.call(&report, Duration::ZERO).await {
                Ok(duties) => {
                    metrics::gauge!("flotilla_log_final_slot").set(duties.finalized as f64);
                    metrics::gauge!("flotilla_log_archived_slot").set(duties.archived as f64);
                    self.log.0.stores.update(&duties.stores);
                    self.shelves.may_write_archive.store(duties.may_write_archive, Relaxed);
                    store.cool(duties.finalized);
                    self.duties.send_replace(Some(duties.into()));
                }
                Err(error) => tracing::warn!(%error, "cannot report to the leader"),
            }
            sleep(REPORT_INTERVAL).await;
        }
    }

    async fn trim(&self) -> Result<(), Error> {
        let mender = Mender { node: self.node.clone(), log: self.log.clone() };
        let trimmer = Trimmer { store: &self.shelves.store, archive: self.shelves.archive.as_ref(), mender };
        trimmer.run(|| self.fresh_duties()).await
    }

    /// Fetches this node's share of the unfinal frames. Gives a final slot that has all other committed frames.
    async fn refill_unfinal(&self) -> Result<Slot, Error> {
        loop {
            let duties = self.last_duties().await;
            if let Ok(unfinal) = self.log.0.leader.call(&ListUnfinal(None), Duration::ZERO).await
                && let Ok(status) = self.log.status().await
            {
                let (missing, _) = self.missing(&unfinal, &duties, &Debts::default()).await;
                self.refill.send_replace(Refill::Unfinal { frames: missing.len() });
                if self.repair_all(missing).await? {
                    return Ok(status.finalized);
                }
            }
            sleep(REPORT_INTERVAL).await;
        }
    }

    /// Begins again after every absence, in which frames were written without this node.
    async fn audit_while_present(&self) -> Result<(), Error> {
        loop {
            tokio::select! {
                biased;
                () = self.absence() => drop(self.refill.send_replace(Refill::Unknown)),
                ended = self.audit_unfinal() => return ended,
            }
            self.fresh_duties().await;
        }
    }

    /// Waits until the leader may count this node as dead. After a pause, an answer can come before the timeout.
    async fn absence(&self) {
        let mut heard = Instant::now();
        while timeout(STORE_TIMEOUT, self.fresh_duties()).await.is_ok() && heard.elapsed() < STORE_TIMEOUT {
            heard = Instant::now();
        }
    }

    /// Runs apart from the audit of history, which can wait seconds for a node that is cut off.
    async fn audit_unfinal(&self) -> Result<(), Error> {
        self.refill.send_replace(Refill::Final { through: self.refill_unfinal().await? });
        let mut debts = Debts::default();
        loop {
            let unfinal =
                self.log.0.leader.call(&ListUnfinal(None), Duration::ZERO).await.unwrap_or_default();
            sleep(AUDIT_INTERVAL).await;
            let (missing, owed) = self.missing(&unfinal, &*self.fresh_duties().await, &debts).await;
            debts.note(&owed);
            self.repair_all(missing).await?;
        }
    }

    async fn audit_history(&self) -> Result<(), Error> {
        let (mut audited, mut last_roster) = (0, Vec::new());
        let (mut unconfirmed, mut debts) = (BTreeSet::new(), Debts::default());
        loop {
            let duties = self.last_duties().await;
            // All that `keepers` asks of the nodes. With none to spare, a death gives no other a new duty.
            let has_spares = duties.stores.len() > COPIES;
            let roster =
                Vec::from_iter(duties.stores.iter().map(|store| (store.alive && has_spares, store.has_room)));
            if roster != last_roster {
                (audited, last_roster) = (0, roster);
            }
            audited = audited.max(duties.archived);
            let whole_pass = audited + AUDIT_SLOTS;
            self.audited.send_replace(audited);
            while audited < duties.finalized.min(whole_pass)
                && let Some(owed) = self.audit_final(audited + 1, &duties, &debts).await?
            {
                audited += 1;
                self.audited.send_replace(audited);
                unconfirmed.extend((!owed.is_empty()).then_some(audited));
            }
            unconfirmed = unconfirmed.split_off(&(duties.archived + 1));
            self.confirm(&mut unconfirmed, &duties, &mut debts).await?;
            if audited < whole_pass {
                if self.node.ready.get() {
                    sleep(AUDIT_INTERVAL).await;
                }
                self.fresh_duties().await;
            }
        }
    }

    /// Audits again the oldest of the slots of which other nodes owed copies, up to one of which they still do.
    async fn confirm(
        &self,
        slots: &mut BTreeSet<Slot>,
        duties: &Duties,
        debts: &mut Debts,
    ) -> Result<(), Error> {
        for slot in Vec::from_iter(slots.iter().copied().take(AUDIT_SLOTS as usize)) {
            let Some(owed) = self.audit_final(slot, duties, debts).await? else { break };
            debts.note(&owed);
            if !owed.is_empty() {
                break;
            }
            slots.remove(&slot);
        }
        Ok(())
    }

    /// If this node now has all that it should of the slot, gives what others owe.
    async fn audit_final(
        &self,
        slot: Slot,
        duties: &Duties,
        debts: &Debts,
    ) -> Result<Option<Vec<Debt>>, Error> {
        let listing = match self.log.lookup(Lookup { slot, with_frames: true }).await {
            Ok(Found::OnLog(listing)) if listing.info.is_final => listing,
            found => return Ok(matches!(found, Ok(Found::InArchive(_))).then(Vec::new)),
        };
        if self.node.spec.voter && !self.shelves.store.has_listing(slot) {
            self.shelves.store.put_listing(&listing).await?.await?;
        }
        let (missing, owed) = self.missing(&listing.frames, duties, debts).await;
        Ok(self.repair_all(missing).await?.then_some(owed))
    }

    async fn repair_all(&self, missing: Vec<&FrameRef>) -> Result<bool, Error> {
        let repairs: Vec<_> = missing.into_iter().map(|frame| self.repair(frame)).collect();
        let repaired: Vec<_> = stream::iter(repairs).buffer_unordered(PARALLEL_REPAIRS).try_collect().await?;
        Ok(!repaired.contains(&false))
    }

    /// Those of the frames that this node should have and lacks, and the copies of the rest that others have yet to make.
    async fn missing<'a>(
        &self,
        frames: &'a [FrameRef],
        duties: &Duties,
        debts: &Debts,
    ) -> (Vec<&'a FrameRef>, Vec<Debt>) {
        let lacked = frames.iter().filter(|frame| !self.shelves.store.has_body(&frame.hash));
        let (mut missing, mut others): (Vec<_>, Vec<_>) =
            lacked.partition(|frame| frame.holders.contains(&duties.you));
        let debtors = |frame: &FrameRef, copies: &HashSet<_>| {
            let has_it = |id| copies.contains(&(id, frame.hash));
            Vec::from_iter(
                keepers(frame, duties, &self.safety, debts, has_it).into_iter().filter(|&id| !has_it(id)),
            )
        };
        // A holder is named before it has synced, and its disk may then have hung or filled.
        let mut copies = self.copies(&others, duties, |frame, id| frame.holders.contains(&id)).await;
        others.retain(|frame| !debtors(frame, &copies).is_empty());
        let is_stand_in = |frame: &FrameRef, id| id != duties.you && !frame.holders.contains(&id);
        copies.extend(self.copies(&others, duties, is_stand_in).await);
        let mut owed = Vec::new();
        for frame in others {
            match debtors(frame, &copies) {
                debtors if debtors.contains(&duties.you) => missing.push(frame),
                debtors => owed.extend(debtors.into_iter().map(|id| (id, frame.hash))),
            }
        }
        (missing, owed)
    }

    /// Asks each live node which it has of the frames that it `may_have`.
    async fn copies(
        &self,
        frames: &[&FrameRef],
        duties: &Duties,
        may_have: impl Fn(&FrameRef, StoreId) -> bool + Copy,
    ) -> HashSet<(StoreId, FrameHash)> {
        let stores = self.log.0.stores.all();
        let live = stores.iter().zip(&duties.stores).filter(|(_, info)| info.alive);
        let asking = live.map(|(store, _)| async move {
            let named = frames.iter().filter(|frame| may_have(frame, store.id));
            let request = HasBodies(named.map(|frame| frame.hash).collect());
            let has = match request.0.is_empty() {
                true => Vec::new(),
                false => store.peer.call(&request, ASK_TIMEOUT).await.unwrap_or_default(),
            };
            request.0.into_iter().zip(has).filter(|(_, has)| *has).map(|(hash, _)| (store.id, hash))
        });
        join_all(asking).await.into_iter().flatten().collect()
    }

    /// From a log node or, failing that, from a builder's memory.
    async fn fetch(&self, frame: &FrameRef) -> Result<Body, LogError> {
        let mut fetched = self.log.fetch_body(frame).await;
        // It may have been archived since it was listed. Waiting for builders that are cut off would hold up other repairs.
        if fetched.is_err() && !self.is_needed(frame).await {
            return Err(LogError::Unavailable);
        }
        for builder in self.node.cluster.with_role(Role::Builder) {
            if fetched.is_err()
                && let Ok(Ok(Some(body))) = ask_for_body(&self.node.net.peer(builder), frame.hash).await
            {
                fetched = Ok(body);
            }
        }
        fetched
    }

    async fn repair(&self, frame: &FrameRef) -> Result<bool, Error> {
        match self.fetch(frame).await {
            Ok(body) => {
                metrics::counter!("flotilla_log_repaired_bodies_total").increment(1);
                Ok(self.shelves.store.put(body).await.is_ok())
            }
            Err(LogError::Lost) if self.is_lost(frame).await => {
                Err(Error::BodyLost { slot: frame.slot, frame: frame.hash })
            }
            Err(_) => Ok(false),
        }
    }

    /// No node had the body. That is a loss only if it is needed, and both are still so a while later.
    async fn is_lost(&self, frame: &FrameRef) -> bool {
        if !self.is_needed(frame).await {
            return false;
        }
        sleep(5 * AUDIT_INTERVAL).await;
        matches!(self.fetch(frame).await, Err(LogError::Lost)) && self.is_needed(frame).await
    }

    async fn is_needed(&self, frame: &FrameRef) -> bool {
        let is_unfinal = matches!(self.log.locate(frame.hash).await, Ok(Some(_)));
        let listing = self.log.lookup(Lookup { slot: frame.slot, with_frames: true }).await;
        let is_listed = matches!(listing, Ok(Found::OnLog(Listing { frames, .. })) if frames.contains(frame));
        is_unfinal || is_listed && self.log.status().await.is_ok_and(|status| status.archived < frame.slot)
    }

    async fn archive(&self) -> Result<(), Error> {
        let Some(archive) = &self.shelves.archive else { return Ok(()) };
        let archiver = Archiver { node: &self.node, log: &self.log, archive };
        let mut done = Vec::new();
        loop {
            let duties = self.fresh_duties().await;
            done.retain(|slot| *slot > duties.archived);
            let pending: Vec<_> =
                duties.to_archive.iter().copied().filter(|slot| !done.contains(slot)).collect();
            for slot in pending {
                match archiver.archive(slot, &duties).await {
                    Ok(()) => done.push(slot),
                    Err(Failure::Archive(error @ ArchiveError::OtherRecord(_))) => return Err(error.into()),
                    Err(error) => {
                        metrics::counter!("flotilla_log_archive_failures_total").increment(1);
                        tracing::error!(slot, %error, "cannot archive a record; it stays on the log");
                        sleep(AUDIT_INTERVAL).await;
                        break;
                    }
                }
            }
        }
    }
}

/// The [`COPIES`] nodes that are furthest apart, on which a body belongs as well as on its holders. Those that have it
/// come first, and then the live nodes that have room and are not late, from a point that its hash picks.
fn keepers(
    frame: &FrameRef,
    duties: &Duties,
    safety: &Safety,
    debts: &Debts,
    has_it: impl Fn(StoreId) -> bool,
) -> Vec<StoreId> {
    let (count, store) = (duties.stores.len(), |id: StoreId| &duties.stores[usize::from(id)]);
    let start = usize::from(u16::from_le_bytes([frame.hash[1], frame.hash[2]]));
    let others =
        (start..start + count).map(|id| (id % count) as StoreId).filter(|id| !frame.holders.contains(id));
    let confirmed = frame.holders.iter().copied().chain(others.clone()).filter(|&id| has_it(id));
    let stand_ins =
        others.filter(|&id| !has_it(id) && store(id).alive && store(id).has_room && !debts.is_late(id));
    let (mut candidates, mut chosen) = (Vec::from_iter(confirmed.chain(stand_ins)), Vec::new());
    while chosen.len() < COPIES {
        let taken = Vec::from_iter(chosen.iter().map(|&id| &store(id).address));
        let crowding = |&at: &usize| safety.crowding(&store(candidates[at]).address, &taken);
        let Some(best) = (0..candidates.len()).min_by_key(crowding) else { break };
        chosen.push(candidates.remove(best));
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::messages::StoreInfo;
    use flotilla_net::testing::{cluster, specs};
    use flotilla_protocol::{ChainSet, Params};

    /// The nodes that should have a body whose first three hold it, given each node's machine and zone.
    fn keepers(hosts: [u8; 5], zones: Option<[u8; 5]>) -> Vec<StoreId> {
        let mut nodes = specs(Role::Log, 5);
        for (at, node) in nodes.iter_mut().enumerate() {
            (node.host, node.zone) = (hosts[at].to_string(), zones.map(|zones| zones[at].to_string()));
        }
        let stores = nodes.iter().map(|node| StoreInfo { address: node.into(), alive: true, has_room: true });
        let (stores, safety) = (Vec::from_iter(stores), Safety::of(&cluster(Params::default(), nodes)));
        let (hash, chains) = (FrameHash::ZERO, ChainSet::first(1));
        let frame = FrameRef { hash, slot: 1, holders: vec![0, 1, 2], chains, transactions: 1, bytes: 1 };
        let duties = |you| Duties {
            you,
            stores: stores.clone(),
            finalized: 0,
            archived: 0,
            keep_from: 0,
            to_archive: vec![],
            may_write_archive: true,
        };
        let chosen = |you| super::keepers(&frame, &duties(you), &safety, &Debts::default(), |id| id < 3);
        (0..5).filter(|&you| frame.holders.contains(&you) || chosen(you).contains(&you)).collect()
    }

    #[test]
    fn copies_that_share_a_machine_or_a_zone_are_spread() {
        assert_eq!(keepers([1, 2, 3, 4, 5], None), [0, 1, 2]);
        assert_eq!(keepers([1; 5], None), [0, 1, 2]);
        assert_eq!(keepers([1, 1, 1, 2, 3], None), [0, 1, 2, 3, 4]);
        assert_eq!(keepers([1, 2, 3, 4, 5], Some([1, 1, 2, 1, 3])), [0, 1, 2, 4]);
    }
}
