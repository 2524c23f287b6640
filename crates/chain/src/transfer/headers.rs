//! Final slots' headers and roots for a copy: from the log or, where it cannot give them, from the copy's sources.
//!
//! A source's header counts only if a chain of parents' hashes leads to it from one that the log gave. Its roots must end
//! where the next slot's begin.

use super::{
    history::{Roots, final_record},
    sources::PROGRESS_TIMEOUT,
};
use alloy_primitives::B256;
use flotilla_log::{GetFinalHeader, LogClient, SlotInfo};
use flotilla_net::Peer;
use flotilla_protocol::{RecordHash, RecordHeader, Slot, codec};
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};
use tokio::sync::Mutex;

type Final = (Arc<RecordHeader>, Roots);

/// A digest of a record's hash and of each chain's root after it.
#[derive(Clone, Copy, PartialEq)]
struct Link(B256);

impl Link {
    fn new(record: RecordHash, roots: impl Iterator<Item = B256>) -> Self {
        Self(codec::hash_bytes(&codec::encode(&(record, Vec::from_iter(roots)))))
    }
}

pub struct Headers<'a> {
    log: &'a LogClient,
    sources: Vec<Peer>,
    /// The source that last gave a header, which is asked first.
    favourite: AtomicUsize,
    /// The slot that is copied, whose header only the log can vouch for.
    last: Slot,
    /// Empty until the log fails. It then grows downwards from `last`.
    links: Mutex<BTreeMap<Slot, Link>>,
}

impl<'a> Headers<'a> {
    pub fn new(log: &'a LogClient, sources: Vec<Peer>, last: Slot) -> Self {
        Self { log, sources, favourite: AtomicUsize::new(0), last, links: Mutex::default() }
    }

    pub async fn get(&self, slot: Slot) -> Result<Final, String> {
        let link = self.links.lock().await.get(&slot).copied();
        match self.fetch(slot, link).await {
            Err(_) if link.is_none() && !self.sources.is_empty() => {
                self.fetch(slot, self.link_to(slot).await?).await
            }
            fetched => fetched,
        }
    }

    async fn link_to(&self, slot: Slot) -> Result<Option<Link>, String> {
        let mut links = self.links.lock().await;
        let oldest = links.keys().next().copied().unwrap_or(self.last);
        for child in (slot + 1..=oldest).rev() {
            let (header, roots) = self.fetch(child, links.get(&child).copied()).await?;
            links.insert(child - 1, Link::new(header.env.parent, roots.iter().map(|roots| roots.before)));
        }
        Ok(links.get(&slot).copied())
    }

    async fn fetch(&self, slot: Slot, link: Option<Link>) -> Result<Final, String> {
        let Some(link) = link else { return final_record(self.log, slot).await };
        let first = self.favourite.load(Relaxed);
        for place in (first..self.sources.len()).chain(0..first) {
            if let Ok(Some(SlotInfo { header, roots: Some(roots), .. })) =
                self.sources[place].call(&GetFinalHeader(slot), PROGRESS_TIMEOUT).await
                && Link::new(header.hash(), roots.iter().map(|roots| roots.after)) == link
            {
                self.favourite.store(place, Relaxed);
                return Ok((header, roots));
            }
        }
        final_record(self.log, slot).await
    }
}
