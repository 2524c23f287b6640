//! One stand-in for all the chain nodes.

use crate::market::Genesis;
use flotilla_log::Follower;
use flotilla_net::{Node, Router};
use flotilla_protocol::{
    Event, Frame, Slot, Value,
    rpc::shard::{Progress, Read, ShardError, Values},
};
use flotilla_view::ChainKey;
use foldhash::HashMap;
use parking_lot::RwLock;
use std::{future::ready, sync::Arc, time::Duration};
use tokio::{task::spawn_blocking, time::sleep};

pub struct Store {
    pub genesis: Arc<Genesis>,
    /// The writes of each sealed slot, from the first.
    pub slots: RwLock<Vec<HashMap<ChainKey, Value>>>,
}

impl Store {
    pub async fn serve(self: Arc<Self>, node: Node, delay: Duration) {
        let store = self.clone();
        let progress = move |_: Progress| ready(Ok(store.slots.read().len() as Slot));
        let read = move |request: Read| {
            let store = self.clone();
            async move {
                let (due, values) = (sleep(delay), store.read(&request));
                due.await;
                values
            }
        };
        node.serve(Router::new().route(read).route(progress)).await.unwrap();
    }

    fn read(&self, request: &Read) -> Result<Values, ShardError> {
        let slots = self.slots.read();
        let slot = request.newest.min(slots.len() as Slot);
        let value = |key: &ChainKey| {
            let written = slots[..slot as usize].iter().rev().find_map(|writes| writes.get(key));
            written.cloned().unwrap_or_else(|| self.genesis.value(key.0, &key.1))
        };
        let values = Values { slot, values: request.keys.iter().map(value).collect() };
        (slot >= request.oldest).then_some(values).ok_or(ShardError::Behind)
    }

    pub async fn follow(self: Arc<Self>, mut follower: Follower) {
        let mut frames = Vec::new();
        loop {
            match follower.next().await.1 {
                Event::Frame(frame) => frames.push(frame),
                Event::Sealed { .. } => {
                    let frames = std::mem::take(&mut frames);
                    let writes = spawn_blocking(move || writes(&frames)).await.unwrap();
                    self.slots.write().push(writes);
                }
                _ => {}
            }
        }
    }
}

fn writes(frames: &[Arc<Frame>]) -> HashMap<ChainKey, Value> {
    let parts = frames.iter().flat_map(|frame| &frame.body).map(|part| part.decode_changes().unwrap());
    parts
        .flat_map(|(chain, it)| it.writes.into_iter().map(move |(key, value)| ((chain, key), value)))
        .collect()
}
