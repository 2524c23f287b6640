//! A key that is being read, from when it is asked for until its reader has its one answer.

use crate::{
    ChainKey, FetchError, Fetched, Unfetched,
    replicas::{NodeId, Replica},
};
use flotilla_protocol::{
    Shard, Slot,
    rpc::shard::{Read, ShardError, Values},
};
use parking_lot::Mutex;
use smallvec::SmallVec;
use std::{ops::RangeInclusive, sync::Arc};
use tokio::sync::mpsc::UnboundedSender;

/// Where a reader gets its answers. It holds no more than the reader has asked for.
pub type Answers = UnboundedSender<Result<Fetched, Unfetched>>;

/// Each attempt to read it holds a reference. If the last is dropped with no value given, the reader gets the failure.
pub(crate) struct Wanted {
    pub key: ChainKey,
    pub shard: Shard,
    pub window: RangeInclusive<Slot>,
    search: Mutex<Search>,
}

struct Search {
    /// `None` once it has the value.
    reader: Option<Answers>,
    tried: SmallVec<[NodeId; 2]>,
    failure: FetchError,
}

/// What one request asks of one node. Its keys have one window.
pub(crate) struct Part {
    pub node: NodeId,
    pub keys: Vec<Arc<Wanted>>,
}

/// Values that came together. When it is dropped, each reader gets one answer for each slot.
#[derive(Default)]
pub(crate) struct Delivery(Vec<(Answers, Fetched)>);

impl Wanted {
    pub fn new(key: ChainKey, shard: Shard, window: RangeInclusive<Slot>, reader: Answers) -> Arc<Self> {
        let search =
            Search { reader: Some(reader), tried: SmallVec::new(), failure: FetchError::NoCopy(shard) };
        Self { key, shard, window, search: search.into() }.into()
    }

    /// The node that `choose` picks, given those tried so far, if the value is still needed.
    pub fn next_node(&self, choose: impl FnOnce(&[NodeId]) -> Option<NodeId>) -> Option<NodeId> {
        let mut search = self.search.lock();
        let node = choose(&search.tried).filter(|_| search.is_open())?;
        search.tried.push(node);
        Some(node)
    }

    pub fn is_needed(&self) -> bool {
        self.search.lock().is_open()
    }
}

impl Search {
    fn is_open(&self) -> bool {
        self.reader.as_ref().is_some_and(|reader| !reader.is_closed())
    }
}

impl Drop for Wanted {
    fn drop(&mut self) {
        if let Search { reader: Some(reader), failure, .. } = self.search.get_mut() {
            _ = reader.send(Err(Unfetched { keys: vec![self.key], error: failure.clone() }));
        }
    }
}

impl Part {
    pub fn request(&self) -> Read {
        let (oldest, newest) = self.keys[0].window.clone().into_inner();
        Read { oldest, newest, keys: self.keys.iter().map(|wanted| wanted.key).collect() }
    }

    pub fn is_needed(&self) -> bool {
        self.keys.iter().any(|wanted| wanted.is_needed())
    }

    pub fn note_failure(&self, error: &FetchError) {
        for mut search in self.keys.iter().map(|wanted| wanted.search.lock()) {
            search.failure = search.failure.clone().or_later(error.clone());
        }
    }
}

impl Delivery {
    /// Takes the values that are still needed, if the answer fits the request.
    pub fn add(
        &mut self,
        part: &Part,
        owner: &Replica,
        Values { slot, values }: Values,
    ) -> Result<(), FetchError> {
        if values.len() != part.keys.len() || !part.keys[0].window.contains(&slot) {
            return Err(owner.refused(ShardError::Failed("its answer does not fit the request".into())));
        }
        for (wanted, value) in part.keys.iter().zip(values) {
            let Some(reader) = wanted.search.lock().reader.take() else { continue };
            // With many readers, a search of all would cost more than their extra answers do.
            let is_same = |at: &usize| self.0[*at].1.slot == slot && self.0[*at].0.same_channel(&reader);
            let at = (0..self.0.len()).rev().take(4).find(is_same).unwrap_or_else(|| {
                self.0.push((reader, Fetched { slot, keys: Vec::new(), values: Vec::new() }));
                self.0.len() - 1
            });
            self.0[at].1.keys.push(wanted.key);
            self.0[at].1.values.push(value);
        }
        Ok(())
    }
}

impl Drop for Delivery {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|(reader, fetched)| _ = reader.send(Ok(fetched)));
    }
}
