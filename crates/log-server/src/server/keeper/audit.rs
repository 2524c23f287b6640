//! Nobody assigns copies. From the holders that do have a frame and the list of live nodes, each node works out for itself
//! whether it should have the body, and fetches it if not. It checks all unfinal frames regularly, and the
//! final ones that are not yet archived at its start and whenever a node dies, returns, moves, fills or gains room.
//! So the same audit completes third copies, refills a wiped or old disk, and makes up for a dead node. A copy that is
//! another node's to make is checked again until that [confirms](crate::server::debts) it.

use super::{AUDIT_INTERVAL, Keeper, REPORT_INTERVAL, readiness::Refill};
use crate::server::{
    Error,
    debts::{Debt, Debts},
    presence::STORE_TIMEOUT,
};
use flotilla_log::{
    COPIES, LogError,
    messages::{Duties, Found, ListUnfinal, Lookup, StoreInfo},
};
use flotilla_protocol::Slot;
use std::{
    collections::{BTreeSet, HashSet},
    time::Duration,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

/// How many final slots one pass checks, so that it never goes by an old list of nodes for long.
const AUDIT_SLOTS: u64 = 64;

/// The slot that was final before the oldest brief silence that is yet to be checked.
type Silence = watch::Sender<Option<Slot>>;

impl Keeper {
    /// Waits until each frame that is unfinal now is on this node, or confirmed by all that should have it. Gives a
    /// final slot that has all other committed frames.
    async fn refill_unfinal(&self) -> Result<Slot, Error> {
        let (mut earlier, mut debts) = (None, Debts::default());
        loop {
            let duties = self.last_duties().await;
            if let Ok(mut unfinal) = self.log.0.leader.call(&ListUnfinal(None), Duration::ZERO).await
                && let Ok(status) = self.log.status().await
            {
                let earlier: &HashSet<_> =
                    earlier.get_or_insert_with(|| unfinal.iter().map(|frame| frame.hash).collect());
                unfinal.retain(|frame| earlier.contains(&frame.hash));
                let (missing, owed) = self.missing(&unfinal, &duties, &debts).await;
                debts.note(&owed);
                self.refill.send_replace(Refill::Unfinal { frames: missing.len() + owed.len() });
                if self.repair_all(missing).await? && owed.is_empty() {
                    return Ok(status.finalized);
                }
            }
            sleep(REPORT_INTERVAL).await;
        }
    }

    /// Begins again after every absence, in which frames were written without this node.
    pub(super) async fn audit_while_present(&self) -> Result<(), Error> {
        loop {
            let silence = Silence::new(None);
            self.contact.lock().is_unchecked = false;
            tokio::select! {
                biased;
                () = self.absence(&silence) => drop(self.refill.send_replace(Refill::Unknown)),
                ended = self.refill_and_audit(&silence) => return ended,
            }
            self.fresh_duties().await;
        }
    }

    /// Waits until the leader may count this node as dead, and notes shorter silences.
    async fn absence(&self, silence: &Silence) {
        let (mut heard, mut finalized) = (Instant::now(), self.last_duties().await.finalized);
        let mut usual = REPORT_INTERVAL;
        // After a pause, an answer can come before the timeout.
        while let Ok(duties) = timeout(STORE_TIMEOUT, self.fresh_duties()).await
            && heard.elapsed() < STORE_TIMEOUT
        {
            if heard.elapsed() >= usual + REPORT_INTERVAL {
                silence.send_modify(|since| *since = since.or(Some(finalized)));
                self.contact.lock().is_unchecked = true;
            }
            // It includes the round trip. It rises slowly, so that one silence does not hide the next.
            usual = heard.elapsed().min(usual + REPORT_INTERVAL / 4);
            (heard, finalized) = (Instant::now(), duties.finalized);
            self.contact.lock().due = heard + usual + REPORT_INTERVAL;
        }
    }

    /// A silence in which frames were missed calls for another refill, but never ends one that is running.
    async fn refill_and_audit(&self, silence: &Silence) -> Result<(), Error> {
        loop {
            let through = self.refill_unfinal().await?;
            if self.has_missed_frames(silence).await {
                continue;
            }
            self.refill.send_replace(Refill::Final { through });
            let lapse = async {
                while !self.has_missed_frames(silence).await {
                    _ = silence.subscribe().wait_for(Option::is_some).await;
                }
            };
            tokio::select! {
                biased;
                () = lapse => drop(self.refill.send_replace(Refill::Unknown)),
                ended = self.audit_unfinal() => return ended,
            }
        }
    }

    async fn has_missed_frames(&self, silence: &Silence) -> bool {
        let Some(slot) = silence.send_replace(None) else { return false };
        let duties = self.last_duties().await;
        let has_share = timeout(STORE_TIMEOUT, self.has_share_after(slot, &duties)).await == Ok(Ok(true));
        self.contact.lock().is_unchecked = silence.borrow().is_some();
        !has_share
    }

    /// Whether this node has all that it should of the frames after a final slot.
    async fn has_share_after(&self, slot: Slot, duties: &Duties) -> Result<bool, LogError> {
        let mut frames = self.log.0.leader.call(&ListUnfinal(None), Duration::ZERO).await?;
        for slot in slot + 1..=self.log.status().await?.finalized {
            if let Found::OnLog(listing) = self.log.lookup(Lookup { slot, with_frames: true }).await? {
                frames.extend_from_slice(&listing.frames);
            }
        }
        Ok(self.missing(&frames, duties, &Debts::default()).await.0.is_empty())
    }

    /// Runs apart from the audit of history, which can wait seconds for a node that is cut off.
    async fn audit_unfinal(&self) -> Result<(), Error> {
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

    pub(super) async fn audit_history(&self) -> Result<(), Error> {
        let (mut audited, mut last_roster) = (0, Vec::new());
        let (mut unconfirmed, mut debts) = (BTreeSet::new(), Debts::default());
        loop {
            let duties = self.last_duties().await;
            // Any change may give a node a new duty, except a vote, or a death with no node to spare.
            let has_spares = duties.stores.len() > COPIES;
            let roster = Vec::from_iter(duties.stores.iter().map(|store| StoreInfo {
                alive: store.alive && has_spares,
                votes: false,
                ..store.clone()
            }));
            if roster != last_roster {
                (audited, last_roster) = (0, roster);
                unconfirmed.clear();
            }
            audited = audited.max(duties.archived);
            let whole_pass = audited + AUDIT_SLOTS;
            unconfirmed = unconfirmed.split_off(&(duties.archived + 1));
            self.tell_audited(audited, &unconfirmed);
            while audited < duties.finalized.min(whole_pass)
                && let Some(owed) = self.audit_final(audited + 1, &duties, &debts).await?
            {
                audited += 1;
                unconfirmed.extend((!owed.is_empty()).then_some(audited));
                self.tell_audited(audited, &unconfirmed);
            }
            self.confirm(&mut unconfirmed, &duties, &mut debts).await?;
            self.tell_audited(audited, &unconfirmed);
            if audited < whole_pass {
                if self.node.ready.get() {
                    sleep(AUDIT_INTERVAL).await;
                }
                self.fresh_duties().await;
            }
        }
    }

    /// A copy that another node owes is no copy, so a slot counts only once none is owed.
    fn tell_audited(&self, checked: Slot, unconfirmed: &BTreeSet<Slot>) {
        self.audited.send_replace(unconfirmed.first().map_or(checked, |slot| slot - 1));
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
        // Any node may become a voter, which must have these.
        if !self.shelves.store.has_listing(slot) {
            self.shelves.store.put_listing(&listing).await?.await?;
        }
        let (missing, owed) = self.missing(&listing.frames, duties, debts).await;
        Ok(self.repair_all(missing).await?.then_some(owed))
    }
}
