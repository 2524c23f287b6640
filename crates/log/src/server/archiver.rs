//! Takes final records to the archive. Each is written only after the one before, so no stop leaves a gap.
//!
//! The writer's word is not enough: a store may lose a write, and a machine may have its own copy of a directory. So a
//! record counts as archived only once another machine has read all of it back from every archive, and has found the
//! writer's [`Token`] there.

use super::{
    Archive, ArchiveError,
    ownership::{self, Unproved},
};
use crate::{
    LogClient, LogError,
    ledger::Command,
    messages::{CheckArchived, CheckToken, Duties},
};
use flotilla_archive::{BULK_TIMEOUT, Token};
use flotilla_net::Node;
use flotilla_protocol::{RecordHeader, Rules, Slot};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

/// A write or a check may take this long, a second more for each [`CHECK_RATE`] bytes, and as long as the record has waited.
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
const CHECK_RATE: u64 = 5 << 20;
/// Records are read back while the next are written.
const CHECKS_AT_ONCE: usize = 4;

#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Log(#[from] LogError),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    Unproved(#[from] Unproved),
    #[error(
        "no other machine can read it back, so the archive is slow or this node does not share theirs: {0:?}"
    )]
    Unconfirmed(Vec<String>),
}

pub(super) struct Archiver<'a> {
    pub node: &'a Node,
    pub log: &'a LogClient,
    pub archive: &'a Archive,
}

impl Archiver<'_> {
    /// `slots` are the oldest that are not archived. Adds to `done` those that now are, up to the first that fails.
    pub async fn archive(
        &self,
        slots: Vec<Slot>,
        duties: &Duties,
        done: &mut Vec<Slot>,
    ) -> Result<(), (Slot, Failure)> {
        let token = &Token::new(&self.node.spec.name);
        stream::iter(slots)
            .then(|slot| self.write(slot, token, duties).map_err(move |failure| (slot, failure)))
            .map_ok(|header| async move {
                let slot = header.slot();
                self.commit(&header, token, duties).await.map(|()| slot).map_err(|failure| (slot, failure))
            })
            .try_buffered(CHECKS_AT_ONCE)
            .map_ok(|slot| done.push(slot))
            .boxed()
            .try_collect()
            .await
    }

    async fn write(&self, slot: Slot, token: &Token, duties: &Duties) -> Result<Arc<RecordHeader>, Failure> {
        let info = self.log.header(slot).await?.ok_or(LogError::NotFound)?;
        let header = info.header.clone();
        let record = self.log.read_record(slot, header.hash(), self.node.cluster.params.all_chains()).await?;
        self.prove(&header, duties).await?;
        let write = async {
            self.archive.write(info, record).await?;
            self.archive.leave_token(token).await
        };
        timeout(self.patience(&header, duties), write).await.or(Err(ArchiveError::Silent))??;
        Ok(header)
    }

    async fn commit(&self, header: &RecordHeader, token: &Token, duties: &Duties) -> Result<(), Failure> {
        self.confirm(header, token, duties).await?;
        // If the mount was swapped meanwhile, this record must not make the other archive pass for the log's.
        self.prove(header, duties).await?;
        self.log.propose(Command::Archived(header.slot())).await?;
        Ok(())
    }

    async fn prove(&self, header: &RecordHeader, duties: &Duties) -> Result<(), Failure> {
        let all = std::slice::from_ref(self.archive);
        let proof = ownership::prove(self.node, self.log, all, self.archive, duties.archived);
        Ok(timeout(self.patience(header, duties), proof).await.or(Err(ArchiveError::Silent))??)
    }

    /// Each try gets longer than the last, so a slow archive is not taken for a silent one for ever.
    fn patience(&self, header: &RecordHeader, duties: &Duties) -> Duration {
        let bytes: u64 = header.blocks.iter().map(|block| block.bytes).sum();
        let waited = duties.finalized.saturating_sub(header.slot()) * self.node.cluster.params.slot_ms;
        CHECK_TIMEOUT
            + Duration::from_secs(bytes / CHECK_RATE)
            + Duration::from_millis(waited).min(BULK_TIMEOUT)
    }

    async fn confirm(&self, header: &RecordHeader, token: &Token, duties: &Duties) -> Result<(), Failure> {
        let timeout = self.patience(header, duties);
        let stores = self.log.0.stores.all();
        let mut refusals = Vec::new();
        for store in readers(duties).filter_map(|id| stores.get(id)) {
            let mut answer = store.peer.call(&CheckArchived(header.slot(), header.hash()), timeout).await;
            // Earlier releases cannot look for one.
            if matches!(answer, Ok(Ok(()))) && header.env.rules >= Rules::V5 {
                answer = store.peer.call(&CheckToken(token.clone()), timeout).await;
            }
            let cause = match answer {
                Ok(Ok(())) => return Ok(()),
                Ok(Err(error)) => error.to_string(),
                Err(error) => error.to_string(),
            };
            refusals.push(format!("{}: {cause}", store.peer.name()));
        }
        Err(Failure::Unconfirmed(refusals))
    }
}

/// The live nodes whose reading counts: those on other hosts or, if the log has only one host, all others.
fn readers(Duties { you, stores, .. }: &Duties) -> impl Iterator<Item = usize> {
    let you = usize::from(*you);
    let is_elsewhere =
        move |id: usize| !stores[id].is_retired && stores[id].address.host != stores[you].address.host;
    let has_one_host = !(0..stores.len()).any(is_elsewhere);
    (you + 1..stores.len())
        .chain(0..you)
        .filter(move |&id| stores[id].alive && (has_one_host || is_elsewhere(id)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ledger::StoreAddress, messages::StoreInfo};

    fn readers_for_second(nodes: &[(&str, bool)]) -> Vec<usize> {
        let store = |&(host, alive): &(&str, bool)| {
            let address = StoreAddress { name: String::new(), host: host.into(), port: 0 };
            StoreInfo { alive, ..From::from(&address.spec()) }
        };
        let stores = nodes.iter().map(store).collect();
        readers(&Duties {
            you: 1,
            stores,
            finalized: 0,
            archived: 0,
            keep_from: 0,
            to_archive: vec![],
            may_write_archive: true,
        })
        .collect()
    }

    #[test]
    fn a_neighbour_on_the_writers_machine_counts_only_if_there_is_no_other_machine() {
        assert_eq!(readers_for_second(&[("a", true), ("a", true), ("a", true)]), [2, 0]);
        assert_eq!(readers_for_second(&[("b", true), ("a", true), ("a", true)]), [0]);
        assert!(readers_for_second(&[("b", false), ("a", true), ("a", true)]).is_empty());
    }
}
