//! Polled filters. They live in one gateway's memory.

use super::{
    Api, Reply,
    feed::{Feed, ReplySize},
    logs::ends,
    watch::Watch,
};
use crate::{
    clients::{ClientId, Connection, heaviest},
    error::RpcError,
    ledger::Cursor,
    limits,
    message::Params,
    mirror::Claim,
    render::Json,
};
use alloy_eips::BlockNumberOrTag::Latest;
use alloy_primitives::U128;
use flotilla_protocol::{Chain, ChainSet, Slot};
use indexmap::IndexMap;
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

pub type Filters = Mutex<Table<Arc<Installed>>>;

pub struct Installed {
    chain: Chain,
    watch: Watch,
    /// What its last poll passed. The next goes on from the end, unless that reply `is_unwritten`.
    passed: tokio::sync::Mutex<Range<Cursor>>,
    is_unwritten: AtomicBool,
    /// Where it starts, and where the sealed blocks ended when it was made.
    backlog: Range<Cursor>,
}

impl Installed {
    async fn passed(&self) -> tokio::sync::MutexGuard<'_, Range<Cursor>> {
        let mut passed = self.passed.lock().await;
        if self.is_unwritten.swap(false, Relaxed) {
            passed.end = passed.start;
        }
        passed
    }
}

/// Places for filters are shared by push-out, among the sockets and the HTTP requests that made them.
pub struct Table<T> {
    entries: IndexMap<U128, Entry<T>>,
    bytes_by_owner: HashMap<ClientId, usize>,
    bytes: usize,
    swept: Instant,
}

struct Entry<T> {
    filter: T,
    owner: ClientId,
    bytes: usize,
    polled: Instant,
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Self { entries: IndexMap::new(), bytes_by_owner: HashMap::new(), bytes: 0, swept: Instant::now() }
    }
}

impl<T: Clone> Table<T> {
    fn install(&mut self, owner: ClientId, filter: T, bytes: usize, now: Instant) -> Result<U128, RpcError> {
        if now - self.swept > SWEEP_INTERVAL {
            self.swept = now;
            let idle = self.entries.iter().filter(|(_, entry)| now - entry.polled >= limits::FILTER_IDLE);
            idle.map(|(id, _)| *id).collect::<Vec<_>>().into_iter().for_each(|id| _ = self.remove(id));
        }
        while self.bytes + bytes > limits::FILTERS_BYTES {
            let shares = self.bytes_by_owner.iter().map(|(owner, bytes)| (*owner, *bytes));
            let too_many = || RpcError::Limit("too many filters: uninstall some".into());
            let victim = heaviest(shares, owner, bytes).ok_or_else(too_many)?;
            let theirs = self.entries.iter().filter(|(_, entry)| entry.owner == victim);
            let (&stalest, _) = theirs.min_by_key(|(_, entry)| entry.polled).expect("an owner has a filter");
            self.remove(stalest);
        }
        let id = random_id();
        self.entries.insert(id, Entry { filter, owner, bytes, polled: now });
        *self.bytes_by_owner.entry(owner).or_default() += bytes;
        self.bytes += bytes;
        Ok(id)
    }

    fn touch(&mut self, id: U128, now: Instant) -> Result<T, RpcError> {
        let live = self.entries.get_mut(&id).filter(|entry| now - entry.polled < limits::FILTER_IDLE);
        let entry = live.ok_or(RpcError::UnknownFilter)?;
        entry.polled = now;
        Ok(entry.filter.clone())
    }

    pub(super) fn remove(&mut self, id: U128) -> bool {
        let Some(Entry { owner, bytes, .. }) = self.entries.swap_remove(&id) else { return false };
        self.bytes -= bytes;
        match self.bytes_by_owner[&owner] - bytes {
            0 => self.bytes_by_owner.remove(&owner),
            left => self.bytes_by_owner.insert(owner, left),
        };
        true
    }
}

/// Names a filter or a subscription. The top bit is set, so its hex is both a quantity and whole bytes.
pub fn random_id() -> U128 {
    U128::from(rand::random::<u128>() | 1 << 127)
}

impl Api {
    pub(super) async fn new_filter(&self, chain: Chain, watch: Watch) -> Reply {
        let from = if let Watch::Logs(query, _) = &watch { ends(&query.filter)?.0 } else { Latest };
        let backlog = self.first_cursor(from).await?..self.cursor_before(Slot::MAX).await?;
        let (owner, bytes) = (Connection::current().requester(), watch.bytes());
        let passed = (backlog.start..backlog.start).into();
        let filter = Arc::new(Installed { chain, watch, passed, is_unwritten: false.into(), backlog });
        Ok(Json::of(&self.filters.lock().install(owner, filter, bytes, Instant::now())?))
    }

    /// Gives what it can, and leaves the rest for the next poll. One that fails has passed no change.
    pub(super) async fn filter_changes(&self, params: &Params<'_>) -> Reply {
        let filter = self.filters.lock().touch(params.required(0)?, Instant::now())?;
        self.mirror.catch_up().await?;
        let mut passed = filter.passed().await;
        let mut feed =
            Feed { watch: filter.watch.clone(), chains: ChainSet::only(filter.chain), cursor: passed.end };
        let changes = feed.poll(self, Slot::MAX, ReplySize::beside(params.or_default(1)?)).await?;
        if changes.is_complete && changes.slots.is_empty() {
            self.mirror.source.check(Claim::Present)?;
        }
        *passed = passed.end..feed.cursor;
        Ok(Json::array(changes.into_items()))
    }

    /// Has the next poll give the last one's changes again. No other may have begun since.
    pub(super) fn take_poll_back(&self, id: U128) {
        if let Ok(filter) = self.filters.lock().touch(id, Instant::now()) {
            filter.is_unwritten.store(true, Relaxed);
        }
    }

    /// A client that calls this before its first poll expects polls to give only what was sealed after it made the filter.
    pub(super) async fn filter_logs(&self, params: &Params<'_>) -> Reply {
        let filter = self.filters.lock().touch(params.required(0)?, Instant::now())?;
        let Watch::Logs(query, _) = &filter.watch else { return Err(RpcError::UnknownFilter) };
        let (mut asked, from) = (query.filter.clone(), ends(&query.filter)?.0);
        // These tags have moved on since the backlog began.
        if from.is_safe() || from.is_finalized() {
            asked = asked.from_block(self.mirror.number(filter.backlog.start.slot));
        }
        let logs = self.logs(filter.chain, asked).await?;
        let mut passed = filter.passed().await;
        if passed.end == filter.backlog.start && !from.is_latest() {
            passed.end = filter.backlog.end;
        }
        Ok(logs)
    }

    pub(super) fn uninstall_filter(&self, params: &Params) -> Reply {
        Ok(Json::of(&self.filters.lock().remove(params.required(0)?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUARTER: usize = limits::FILTERS_BYTES / 4;

    fn owner(connection: u64) -> ClientId {
        ClientId { address: [10, 0, 0, 1].into(), connection }
    }

    #[test]
    fn a_client_that_took_every_place_loses_its_stalest_filter_to_a_newcomer() {
        let (mut table, now) = (Table::default(), Instant::now());
        let ids: Vec<_> = (0..9).map_while(|_| table.install(owner(0), (), QUARTER, now).ok()).collect();
        assert_eq!(ids.len(), 4);
        [0, 1, 3].into_iter().for_each(|at| table.touch(ids[at], now + SWEEP_INTERVAL).unwrap());

        let now = now + SWEEP_INTERVAL;
        table.install(owner(1), (), QUARTER, now).unwrap();

        assert_eq!(
            Vec::from_iter(ids.iter().map(|id| table.touch(*id, now).is_ok())),
            [true, true, false, true]
        );
        assert!(table.install(owner(0), (), QUARTER, now).is_err());
        assert!(table.install(owner(0), (), 4 * QUARTER, now + limits::FILTER_IDLE).is_ok());
    }
}
