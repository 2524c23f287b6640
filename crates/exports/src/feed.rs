//! Reading exports in order. Every call blocks.

use crate::{Error, Exports, Published, Result};
use flotilla_archive::{Archive, ArchiveError};
use flotilla_protocol::{Slot, SlotInfo};
use flotilla_verifier::Export;
use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant},
};
use tokio::{runtime::Handle, task::JoinHandle};

/// So many are fetched while one is verified. One connection to S3 carries less than a busy network's exports.
const AHEAD: u64 = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// How often it says what it waits for.
const TELL_INTERVAL: Duration = Duration::from_secs(30);

pub struct Feed {
    exports: Exports,
    archive: Option<Archive>,
    runtime: Handle,
    ahead: BTreeMap<Slot, JoinHandle<Result<Option<Published>>>>,
}

/// With an archive, `None` until that has all of the same record too.
async fn fetch(exports: Exports, archive: Option<Archive>, slot: Slot) -> Result<Option<Published>> {
    let Some(archive) = archive else { return exports.published(slot).await };
    // Neither is read whole while the other is awaited.
    match archive.info(slot).await {
        Err(error) if error.is_not_found() => return Ok(None),
        found => found?,
    };
    let Some(published) = exports.published(slot).await? else { return Ok(None) };
    let mut failure = Error::Unlike(exports.number(slot));
    for copy in archive.copies() {
        match copy.check_whole(slot).await {
            Ok(info) if is_same(&info, &published.export) => return Ok(Some(published)),
            Ok(_) => {}
            Err(error) => failure = error.into(),
        }
    }
    Err(failure)
}

/// An escape takes its roots from the archive.
fn is_same(SlotInfo { header, roots, .. }: &SlotInfo, Export { trusted, .. }: &Export) -> bool {
    let archived = roots.iter().flat_map(|roots| roots.iter().map(|roots| roots.after));
    header.hash() == trusted.record_hash && archived.eq(trusted.roots.values().map(|roots| roots.after))
}

impl Feed {
    /// The runtime must have threads of its own.
    pub fn new(exports: Exports, runtime: Handle) -> Self {
        Self { exports, archive: None, runtime, ahead: BTreeMap::new() }
    }

    /// Gives a slot only once it has read the same record back from this archive, where a restore and an escape find it.
    pub fn archived_in(self, archive: Archive) -> Self {
        Self { archive: Some(archive), ..self }
    }

    fn get(&mut self, slot: Slot) -> Result<Option<Published>> {
        let fetch = |slot| fetch(self.exports.clone(), self.archive.clone(), slot);
        let fetched = self.ahead.remove(&slot).map(|task| self.runtime.block_on(task));
        let export = match fetched.transpose().map_err(ArchiveError::from)? {
            Some(Ok(Some(export))) => Some(export),
            // It may have come since.
            _ => self.runtime.block_on(fetch(slot))?,
        };
        for later in (slot + 1..=slot + AHEAD).filter(|_| export.is_some()) {
            self.ahead.entry(later).or_insert_with(|| self.runtime.spawn(fetch(later)));
        }
        Ok(export)
    }

    fn check_kept(&self, slot: Slot) -> Result<()> {
        let first = self.runtime.block_on(self.exports.first())?;
        let [slot, first] = [slot, first].map(|slot| self.exports.number(slot));
        if slot < first { Err(Error::Expired { slot, first }) } else { Ok(()) }
    }

    /// `None` only if the store has no later slot either.
    pub fn unless_past_end(&mut self, slot: Slot) -> Result<Option<Export>> {
        if let Some(Published { export, .. }) = self.get(slot)? {
            return Ok(Some(export));
        }
        self.check_kept(slot)?;
        if self.runtime.block_on(self.exports.slots())?.last() < Some(&slot) {
            return Ok(None);
        }
        self.get(slot)?.ok_or(Error::Gap(self.exports.number(slot))).map(|it| Some(it.export))
    }

    /// Waits while it is missing, damaged or out of reach. Fails only if no publisher will mend that.
    pub fn wait_for(&mut self, slot: Slot) -> Result<Published> {
        let (number, mut told_at) = (self.exports.number(slot), None::<Instant>);
        loop {
            let failure = match self.get(slot) {
                Ok(Some(export)) => return Ok(export),
                Ok(None) if told_at.is_some_and(|at| at.elapsed() < TELL_INTERVAL) => None,
                Ok(None) => {
                    if told_at.replace(Instant::now()).is_some() {
                        let also =
                            if self.archive.is_some() { ", and for the log to archive it" } else { "" };
                        tracing::warn!(slot = number, "waiting for a publisher to store an export{also}");
                    }
                    self.check_kept(slot).err()
                }
                Err(error) => Some(error),
            };
            match failure {
                None => thread::sleep(POLL_INTERVAL),
                Some(error @ (Error::Expired { .. } | Error::Format(..))) => return Err(error),
                Some(error) => {
                    tracing::warn!(slot = number, %error, "cannot read an export");
                    thread::sleep(RETRY_PAUSE);
                }
            }
        }
    }
}
