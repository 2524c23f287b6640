//! Takes final records to the archive. Each is written only after the one before, so no stop leaves a gap.
//!
//! The writer's word is not enough: a store may lose a write, and a machine may have its own copy of a directory. So a
//! record counts as archived only once another machine has read all of it back from every archive, and has found the
//! writer's [`Token`] there.

use super::{
    Archive, ArchiveError,
    ownership::{self, Unproved},
};
use flotilla_archive::{BULK_TIMEOUT, Token};
use flotilla_log::{
    LogClient, LogError,
    ledger::Command,
    messages::{CheckArchived, CheckToken, Duties},
};
use flotilla_net::Node;
use flotilla_protocol::{RecordHeader, Slot};
use futures::{FutureExt, StreamExt, TryFutureExt, future::join, stream::FuturesOrdered};
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::{Semaphore, SetOnce, watch},
    time::timeout,
};

/// A write or a check may take this long, a second more for each [`CHECK_RATE`] bytes, and as long as the record has waited.
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
const CHECK_RATE: u64 = 5 << 20;
/// One is prepared while another is written,
const RECORDS_IN_MEMORY: usize = 2;
/// and the rest are read back meanwhile.
const RECORDS_AT_ONCE: usize = 6;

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
    /// Works until the leader's newest `duties` have no more slots for this node. Adds to `done` those that are now
    /// archived, up to the first that fails.
    pub async fn archive(
        &self,
        mut duties: watch::Receiver<Option<Arc<Duties>>>,
        done: &mut Vec<Slot>,
    ) -> Result<(), (Slot, Failure)> {
        let (token, places) = (&Token::new(&self.node.spec.name), Semaphore::new(RECORDS_IN_MEMORY));
        let (mut running, mut newest, mut parent) = (FuturesOrdered::new(), 0, None);
        loop {
            let next = duties.borrow_and_update().clone().and_then(|duties| {
                let slot = *duties.to_archive.iter().find(|slot| **slot > newest && !done.contains(slot))?;
                (running.len() < RECORDS_AT_ONCE).then_some((slot, duties))
            });
            let placed = async { Some((next?, places.acquire().await.ok()?)) };
            tokio::select! {
                biased;
                Some(ended) = running.next() => done.push(ended?),
                Some(((slot, duties), place)) = placed => {
                    let written = Arc::new(SetOnce::new());
                    let parent = parent.replace(written.clone());
                    let work = async move {
                        let header = self.write(slot, parent, &duties).await?;
                        _ = written.set(());
                        drop(place);
                        self.commit(&header, token, &duties).await.map(|()| slot)
                    };
                    running.push_back(work.map_err(move |failure| (slot, failure)).boxed());
                    newest = slot;
                }
                Ok(()) = duties.changed(), if !running.is_empty() => {}
                else => return Ok(()),
            }
        }
    }

    /// `parent` is set once the record before is written, unless that was archived already.
    async fn write(
        &self,
        slot: Slot,
        parent: Option<Arc<SetOnce<()>>>,
        duties: &Duties,
    ) -> Result<Arc<RecordHeader>, Failure> {
        let info = self.log.header(slot).await?.ok_or(LogError::NotFound)?;
        let header = info.header.clone();
        let record = self.log.read_record(slot, header.hash(), self.node.cluster.params.all_chains()).await?;
        let patience = self.patience(&header, duties);
        let preparing = within(patience, self.archive.prepare(info, record));
        let (proof, write) = join(self.prove(&header, duties), preparing).await;
        // Only in the log's own archive does another record in this slot stop the node.
        proof?;
        let write = write?;
        if let Some(parent) = parent {
            parent.wait().await;
        }
        within(patience, write).await.map(|()| header)
    }

    async fn commit(&self, header: &RecordHeader, token: &Token, duties: &Duties) -> Result<(), Failure> {
        within(self.patience(header, duties), self.archive.leave_token(token)).await?;
        self.confirm(header, token, duties).await?;
        // If the mount was swapped meanwhile, this record must not make the other archive pass for the log's.
        self.prove(header, duties).await?;
        self.log.propose(Command::Archived(header.slot())).await?;
        Ok(())
    }

    async fn prove(&self, header: &RecordHeader, duties: &Duties) -> Result<(), Failure> {
        let all = std::slice::from_ref(self.archive);
        let proof = ownership::prove(self.node, self.log, all, self.archive, duties.archived);
        within(self.patience(header, duties), proof).await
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
            if matches!(answer, Ok(Ok(()))) {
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

async fn within<T, E: Into<Failure>>(
    patience: Duration,
    call: impl Future<Output = Result<T, E>>,
) -> Result<T, Failure> {
    timeout(patience, call).await.or(Err(ArchiveError::Silent))?.map_err(Into::into)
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
    use flotilla_log::{ledger::StoreAddress, messages::StoreInfo};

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
