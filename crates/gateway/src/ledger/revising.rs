//! What each frame makes of revoked receipts.
//!
//! A frame's listings of dropped transactions only keep count of lost receipts. One may name a transaction whose copy
//! has executed, or is still to be redone. Nor does a frame say on which chains the lost receipts were.

use super::Ledger;
use alloy_primitives::{TxHash, map::B256Set};
use flotilla_protocol::{Chain, ChainSet, Outline, Slot};
use indexmap::IndexMap;

/// How many of the [`Unusual`] are remembered at least, at about 80 bytes each.
const REMEMBERED: usize = 1 << 18;

/// What a frame's parts do not show.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Revising {
    /// Executed after losing a receipt, though their entries count no revision.
    pub returned: B256Set,
    pub losses: Vec<Loss>,
}

/// A transaction that is left with no receipt on some chains.
#[derive(Debug, PartialEq, Eq)]
pub struct Loss {
    pub hash: TxHash,
    pub chains: ChainSet,
    /// Its home chain, if it has no receipt anywhere.
    pub dropped_from: Option<Chain>,
    /// The ledger has not seen it revoked, so a copy may stand in a slot that only the history has.
    pub is_unsure: bool,
}

/// The revoked transactions that were not simply redone on the same chains, oldest first.
pub(super) type Unusual = IndexMap<TxHash, Past, foldhash::fast::RandomState>;

#[derive(Default)]
pub(super) struct Past {
    /// Wherever it has had a receipt.
    chains: ChainSet,
    /// Where the current branch executed it, which may be a slot that is no longer held.
    pub executed_in: Option<Slot>,
}

impl Ledger {
    /// For the frame that was just indexed, and that the redo has moved past. `None` if it revises nothing.
    pub(super) fn revising(&mut self, parts: &[Outline]) -> Option<Revising> {
        let (mut revising, mut has_redone) = (Revising::default(), false);
        let is_calm = !self.is_redoing() && self.unusual.is_empty();
        let at_home = parts.iter().flat_map(|part| &part.entries);
        for (hash, revisions) in at_home.filter_map(|it| Some((it.context.hash, it.revisions?))) {
            if revisions == 0 && is_calm {
                continue;
            }
            has_redone |= revisions > 0;
            let past = self.unusual.get(&hash).map(|past| past.chains);
            let revoked = self.is_redoing().then(|| self.revoked_on(&hash).next()).flatten();
            let Some(before) = past.into_iter().chain(revoked).reduce(ChainSet::union) else { continue };
            let now = self.open.place(&hash).map_or(ChainSet::EMPTY, |place| place.listed_on());
            let left = before.difference(now);
            if revisions == 0 {
                revising.returned.insert(hash);
            }
            if !left.is_empty() {
                revising.losses.push(Loss { hash, chains: left, dropped_from: None, is_unsure: false });
            }
            if revisions == 0 || past.is_some() || !left.is_empty() {
                self.unusual
                    .insert(hash, Past { chains: before.union(now), executed_in: Some(self.open.slot()) });
            }
        }
        revising.losses.extend(self.dropped(parts));
        (has_redone || revising != Revising::default()).then_some(revising)
    }

    fn dropped(&mut self, parts: &[Outline]) -> Vec<Loss> {
        let (mut seen, mut losses) = (B256Set::default(), Vec::new());
        let listings = parts.iter().flat_map(|part| part.dropped.iter().map(|hash| (part.chain, *hash)));
        for (home, hash) in listings.filter(|(_, hash)| seen.insert(*hash)) {
            let chains = self.revoked_on(&hash).fold(ChainSet::only(home), ChainSet::union);
            let stands = self.executed(&hash).is_some() || self.awaits_redo(&hash);
            let is_unsure = self.abandoned.iter().all(|gone| gone.held.place(&hash).is_none());
            let past = self.unusual.entry(hash).or_default();
            past.chains = past.chains.union(chains);
            if !stands && past.executed_in.is_none() {
                losses.push(Loss { hash, chains: past.chains, dropped_from: Some(home), is_unsure });
            }
        }
        self.forget_oldest();
        losses
    }

    /// Learns of a drop that it never saw or has forgotten, so as to report a resend. Says whether that is news.
    pub fn note_dropped(&mut self, hash: TxHash, home: Chain) -> bool {
        let is_news = !self.unusual.contains_key(&hash);
        if is_news {
            self.unusual.insert(hash, Past { chains: ChainSet::only(home), executed_in: None });
            self.forget_oldest();
        }
        is_news
    }

    fn forget_oldest(&mut self) {
        if self.unusual.len() > 2 * REMEMBERED {
            self.unusual.drain(..self.unusual.len() - REMEMBERED);
        }
    }

    /// Where each abandoned execution of a transaction had receipts, newest first.
    fn revoked_on(&self, hash: &TxHash) -> impl Iterator<Item = ChainSet> {
        let held = self.abandoned.iter().rev().filter_map(|gone| Some(gone.held.place(hash)?.listed_on()));
        held.chain(self.inherited.mentions(hash).map(|mention| mention.listed_on))
    }
}
