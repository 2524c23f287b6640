//! Takes final records to the archive, and deletes them from the disk.

use super::{AUDIT_INTERVAL, Keeper};
use crate::server::{
    ArchiveError, Error,
    archiver::{Archiver, Failure},
    mend::Mender,
    trimmer::Trimmer,
};
use flotilla_log::messages::Duties;
use tokio::time::sleep;

impl Keeper {
    pub(super) async fn archive(&self) -> Result<(), Error> {
        let Some(archive) = &self.shelves.archive else { return Ok(()) };
        let archiver = Archiver { node: &self.node, log: &self.log, archive };
        let mut done = Vec::new();
        loop {
            let duties = self.fresh_duties().await;
            done.retain(|slot| *slot > duties.archived);
            match archiver.archive(self.duties.subscribe(), &mut done).await {
                Ok(()) => {}
                Err((_, Failure::Archive(error @ ArchiveError::OtherRecord(_)))) => return Err(error.into()),
                Err((slot, error)) => {
                    metrics::counter!("flotilla_log_archive_failures_total").increment(1);
                    tracing::error!(slot, %error, "cannot archive a record; it stays on the log");
                    *self.shelves.unarchived.lock() = Some((slot, error.to_string()));
                    sleep(AUDIT_INTERVAL).await;
                }
            }
        }
    }

    /// Forgets a failure that has been overcome, and takes up the guard's while that keeps every node from writing.
    pub(super) fn update_unarchived(&self, duties: &Duties) {
        let doubt = self.voter.trust.get().archive_doubt.clone().filter(|_| !duties.may_write_archive);
        let mut unarchived = self.shelves.unarchived.lock();
        let open = unarchived.take().filter(|(slot, _)| *slot > duties.archived);
        *unarchived = doubt.map(|cause| (duties.archived + 1, cause)).or(open);
    }

    pub(super) async fn trim(&self) -> Result<(), Error> {
        let mender = Mender { node: self.node.clone(), log: self.log.clone() };
        let trimmer = Trimmer { store: &self.shelves.store, archive: self.shelves.archive.as_ref(), mender };
        trimmer.run(|| self.fresh_duties()).await
    }
}
