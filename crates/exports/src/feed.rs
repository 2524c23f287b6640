//! Reading exports in order. Every call blocks.

use crate::{Error, Exports, Result};
use flotilla_archive::ArchiveError;
use flotilla_protocol::Slot;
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
    runtime: Handle,
    ahead: BTreeMap<Slot, JoinHandle<Result<Option<Export>>>>,
}

impl Feed {
    /// The runtime must have threads of its own.
    pub fn new(exports: Exports, runtime: Handle) -> Self {
        Self { exports, runtime, ahead: BTreeMap::new() }
    }

    fn get(&mut self, slot: Slot) -> Result<Option<Export>> {
        let fetched = self.ahead.remove(&slot).map(|task| self.runtime.block_on(task));
        let export = match fetched.transpose().map_err(ArchiveError::from)? {
            Some(Ok(Some(export))) => Some(export),
            // It may have come since.
            _ => self.runtime.block_on(self.exports.get(slot))?,
        };
        for later in (slot + 1..=slot + AHEAD).filter(|_| export.is_some()) {
            let exports = self.exports.clone();
            self.ahead
                .entry(later)
                .or_insert_with(|| self.runtime.spawn(async move { exports.get(later).await }));
        }
        Ok(export)
    }

    fn check_kept(&self, slot: Slot) -> Result<()> {
        let first = self.runtime.block_on(self.exports.first())?;
        let [slot, first] = [slot, first].map(|slot| self.exports.number(slot));
        if slot < first { Err(Error::Expired { slot, first }) } else { Ok(()) }
    }

    pub fn has_after(&self, slot: Slot) -> Result<bool> {
        self.runtime.block_on(self.exports.has_after(slot))
    }

    /// `None` only if the store has no later slot either.
    pub fn unless_past_end(&mut self, slot: Slot) -> Result<Option<Export>> {
        if let Some(export) = self.get(slot)? {
            return Ok(Some(export));
        }
        self.check_kept(slot)?;
        if self.runtime.block_on(self.exports.slots())?.last() < Some(&slot) {
            return Ok(None);
        }
        self.get(slot)?.ok_or(Error::Gap(self.exports.number(slot))).map(Some)
    }

    /// Waits while it is missing, damaged or out of reach. Fails only if no publisher will mend that.
    pub fn wait_for(&mut self, slot: Slot) -> Result<Export> {
        let (number, mut told_at) = (self.exports.number(slot), None::<Instant>);
        loop {
            let failure = match self.get(slot) {
                Ok(Some(export)) => return Ok(export),
                Ok(None) if told_at.is_some_and(|at| at.elapsed() < TELL_INTERVAL) => None,
                Ok(None) => {
                    if told_at.replace(Instant::now()).is_some() {
                        tracing::warn!(slot = number, "waiting for a publisher to store an export");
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
