//! Epochs, frames and seals.

use super::{Applied, Effects, FrameRef, Item, Ledger, Notice, Outcome, Rejection, Sealed, StoreId};
use flotilla_probe::{Bug, is_planted};
use flotilla_protocol::{
    Epoch, Event, ExtendError, FrameHeader, Lease, Origins, Places, Position, Seal, Sealing, Tip,
};
use std::sync::Arc;

/// That a frame of a release before 0.6.0 may name.
const MOST_HOLDERS: usize = 3;

impl Ledger {
    pub(super) fn take_epoch(
        &mut self,
        author: String,
        current: Epoch,
        nonce: u64,
        out: &mut Effects,
    ) -> Outcome {
        let wanted = Lease { epoch: current.wrapping_add(1), holder: Some(author) };
        if current == self.lease.epoch {
            self.lease_nonce = nonce;
            self.set_lease(wanted.clone(), out);
        }
        if self.lease == wanted && self.lease_nonce == nonce {
            Ok(Applied::Leased(wanted))
        } else {
            Err(Rejection::Fenced(self.lease.clone()))
        }
    }

    pub(super) fn set_lease(&mut self, lease: Lease, out: &mut Effects) {
        self.lease = lease.clone();
        self.emit(Notice::Other(Event::Epoch(lease)), out);
    }

    pub fn is_holder(&self, name: &str, epoch: Epoch) -> bool {
        self.lease.epoch == epoch && self.lease.holder.as_deref() == Some(name)
    }

    pub(super) fn append(
        &mut self,
        author: &str,
        epoch: Epoch,
        items: Vec<Item>,
        out: &mut Effects,
    ) -> Outcome {
        if !self.is_holder(author, epoch) && !is_planted(Bug::NoFencing) {
            return Err(Rejection::Fenced(self.lease.clone()));
        }
        if items.is_empty() {
            self.emit(Notice::Other(Event::Heartbeat), out);
        }
        let mut accepted = 0;
        let stopped = items.into_iter().find_map(|item| self.add(item, out).map(|()| accepted += 1).err());
        Ok(Applied::Appended { accepted, stopped, has_room: self.has_room(&self.tip) })
    }

    fn has_room(&self, tip: &Tip) -> bool {
        tip.env().slot - 1 - self.finalized < self.params.max_unfinal_slots
    }

    /// `tip` may be ahead of the ledger's.
    pub(super) fn check_frame(&self, tip: &Tip, header: &FrameHeader) -> Result<(), Rejection> {
        if header.epoch != self.lease.epoch && !is_planted(Bug::NoFencing) {
            return Err(Rejection::Invalid("the frame names another epoch".into()));
        }
        if tip.gas_used().saturating_add(header.gas_used())
            > self.params.settings_in(tip.env()).slot_gas_limit
        {
            return Err(Rejection::GasLimit);
        }
        self.has_room(tip).then_some(()).ok_or(Rejection::WindowFull)
    }

    fn add(&mut self, item: Item, out: &mut Effects) -> Result<(), Rejection> {
        let tip = self.tip.position();
        match item {
            _ if item.position().branch != tip.branch => Err(Rejection::Reorged(tip.branch)),
            _ if item.position() != tip && self.already_has(&item) => Ok(()),
            _ if item.position() != tip => Err(Rejection::Extend(ExtendError::NotAtTip)),
            Item::SentFrame { header, origins } => {
                self.add_frame(&header, None, Vec::new(), Some(origins).filter(|it| !it.is_empty()), out)
            }
            Item::Frame { header, holders } => self.add_frame(&header, Some(holders), Vec::new(), None, out),
            Item::SentFrameV5 { header, holders, origins } => {
                self.add_frame(&header, Some(holders), Vec::new(), Some(Arc::new(origins.into())), out)
            }
            Item::FrameAhead { header, holders, ahead } => {
                self.add_frame(&header, Some(holders), ahead, None, out)
            }
            Item::Seal(seal) => self.seal(seal, out),
            Item::SealV1 { next_timestamp, .. } => self.seal(self.tip.plain_seal(next_timestamp), out),
            Item::SealV2 { next_timestamp, rules, .. } => {
                self.seal(Seal { rules, ..self.tip.plain_seal(next_timestamp) }, out)
            }
            Item::SealV3 { position, next_timestamp, rules, salt } => {
                let sealing = Sealing { salt, verified: 0 };
                self.seal(Seal { position, next_timestamp, rules, sealing, settings: None }, out)
            }
        }
    }

    /// It takes rules that this release does not know, because voters of all releases must reach the same state.
    pub(super) fn check_seal(&self, tip: &Tip, seal: &Seal) -> Result<(), Rejection> {
        // A restored slot may have its roots before it is verified again.
        let named = seal.sealing.verified;
        if named > self.verified && self.listing(named).is_none_or(|listing| listing.info.roots.is_none()) {
            return Err(Rejection::Invalid(format!("the seal names slot {named}, which is not verified")));
        }
        if seal.settings.is_some_and(|settings| !self.has_chosen(tip, settings)) {
            return Err(Rejection::Invalid("the seal has settings that the operator did not choose".into()));
        }
        Ok(())
    }

    pub(super) fn seal(&mut self, seal: Seal, out: &mut Effects) -> Result<(), Rejection> {
        self.check_seal(&self.tip, &seal)?;
        let record = Arc::new(self.tip.apply_seal(seal));
        self.sealed.push_back(Sealed::new(record.clone(), std::mem::take(&mut self.open_frames)));
        self.work_version += 1;
        self.emit(Notice::Other(Event::Sealed { record, next: self.tip.env().clone() }), out);
        self.advance_final(out);
        Ok(())
    }

    fn already_has(&self, item: &Item) -> bool {
        let Position { slot, index, previous, .. } = item.position();
        let sealed = self.held(slot);
        match item.header() {
            Some(header) => {
                let frames = sealed.map_or(&self.open_frames[..], |sealed| &sealed.listing.frames);
                frames.get(index as usize).is_some_and(|frame| frame.hash == header.hash())
            }
            None => sealed.is_some_and(|sealed| {
                previous == sealed.listing.frames.last().map_or(sealed.header().env.parent, |last| last.hash)
            }),
        }
    }

    fn add_frame(
        &mut self,
        header: &FrameHeader,
        holders: Option<Vec<StoreId>>,
        ahead: Places,
        origins: Option<Arc<Origins>>,
        out: &mut Effects,
    ) -> Result<(), Rejection> {
        let are_wrong = |holders: &Vec<StoreId>| {
            !(1..=MOST_HOLDERS).contains(&holders.len())
                || holders.iter().any(|&id| usize::from(id) >= self.stores.len())
        };
        if holders.as_ref().is_some_and(are_wrong) {
            return Err(Rejection::Invalid("the frame's holders are not nodes of the log".into()));
        }
        if !ahead.iter().flat_map(|places| [places.start, places.end]).is_sorted() {
            return Err(Rejection::Invalid("the frame's places in the redo are not ascending".into()));
        }
        self.check_frame(&self.tip, header)?;
        self.tip.extend(header).map_err(Rejection::Extend)?;
        let frame = FrameRef::new(self.tip.position().previous, header, holders.unwrap_or_default());
        self.recovery.note_frame(frame.slot, header.redo_cursor);
        if !ahead.is_empty() {
            self.recovery.note_ahead(&ahead);
            // Its release counted a notice here. Nobody follows the log before the cutover.
            self.emit(Notice::Other(Event::Heartbeat), out);
        }
        if let Some(origins) = origins {
            self.emit(Notice::Other(Event::Origins(origins)), out);
        }
        self.open_frames.push(frame.clone());
        self.emit(Notice::Frame(frame), out);
        Ok(())
    }
}
