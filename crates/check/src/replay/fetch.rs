//! Fetches the final slots in order, several at a time, for as long as the check follows the cluster.

use super::Replay;
use crate::{Error, FinalSlot, SourceError, findings::report, history};
use flotilla_protocol::Slot;
use std::{
    sync::mpsc::SyncSender,
    thread::{self, Scope, ScopedJoinHandle},
    time::Duration,
};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// A slot on its way, and the newest that was final when it was asked for.
pub type Fetching<'scope> = (ScopedJoinHandle<'scope, Result<FinalSlot, SourceError>>, Slot);

impl Replay<'_> {
    pub(super) fn fetch_all<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        fetching: SyncSender<Fetching<'scope>>,
    ) -> Result<(), Error> {
        let (source, mut asked) = (self.evidence.source, 0);
        let mut ask_through = |newest: Slot| {
            while asked < newest {
                asked += 1;
                let slot = asked;
                fetching.send((scope.spawn(move || self.fetch(slot)), newest)).ok()?;
            }
            Some(asked)
        };
        while (self.method.follows)() {
            if ask_through(source.newest_final(0).unwrap_or(0)).is_none() {
                return Ok(());
            }
            thread::sleep(POLL_INTERVAL);
        }
        let wanted = self.pool.install(|| {
            self.evidence
                .history
                .map(|path| history::last_slot_with_a_receipt(path, self.evidence.params.first_block))
        });
        let newest = source.newest_final(wanted.transpose()?.unwrap_or(0))?;
        if let Some(once) = ask_through(newest).filter(|asked| *asked > newest) {
            report!(self.tally, FinalChanged, "slot {once} was final, but finality now stops at {newest}");
        }
        Ok(())
    }

    fn fetch(&self, slot: Slot) -> Result<FinalSlot, SourceError> {
        while (self.method.follows)() {
            match self.evidence.source.fetch(slot) {
                Ok(fetched) => return Ok(fetched),
                Err(_) => thread::sleep(POLL_INTERVAL),
            }
        }
        self.evidence.source.fetch(slot)
    }
}
