//! Sockets that each follow one user's logs on all chains, and move to the next gateway when they are closed.

use super::{Items, feed::Feed};
use crate::{
    history::{FeedLog, GatewayId, Item, ReaderNote, push_sample},
    run::{Shared, link},
};
use alloy_primitives::{Address, B256, Bytes, TxHash, U64};
use flotilla_protocol::Slot;
use futures::{SinkExt, StreamExt};
use serde::Deserialize;
use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_tungstenite::{
    connect_async_with_config,
    tungstenite::{Message, protocol::WebSocketConfig},
};

/// Where a transfer names its sender and its recipient.
const TOPICS: [u8; 2] = [1, 2];
const READ_BUFFER_BYTES: usize = 2 << 10;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The sockets that a gateway has lost come back over this long.
const RECONNECT_SPREAD_MS: u32 = 1_000;
const STOP_CHECK: Duration = Duration::from_millis(100);

/// The reply to `eth_subscribe` or, with `params`, an event.
#[derive(Deserialize)]
struct Incoming<'a> {
    id: Option<usize>,
    result: Option<&'a str>,
    params: Option<Notification<'a>>,
}

#[derive(Deserialize)]
struct Notification<'a> {
    subscription: &'a str,
    result: Event,
}

/// A checkpoint, or else a log.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Event {
    resume_from: Option<U64>,
    address: Address,
    topics: Vec<B256>,
    data: Bytes,
    block_hash: B256,
    block_number: U64,
    transaction_hash: TxHash,
    log_index: U64,
    removed: bool,
}

/// What one thread's sockets share.
struct Context {
    shared: Arc<Shared>,
    gateways: Arc<[GatewayId]>,
    items: Items,
    /// The newest final slot when the run stopped.
    last_slot: OnceLock<Slot>,
}

/// It writes its last notes when it is dropped.
struct Follower {
    context: Arc<Context>,
    feeds: [Feed; TOPICS.len()],
    is_subscribed: bool,
}

pub async fn follow(
    shared: Arc<Shared>,
    users: Vec<u32>,
    gateways: Arc<[GatewayId]>,
    gap: Duration,
    items: Items,
) {
    let context = Arc::new(Context { shared: shared.clone(), gateways, items, last_slot: OnceLock::new() });
    let mut followers = JoinSet::new();
    for (nth, user) in (0..).zip(users) {
        let address = shared.traffic.users.all[user as usize].address;
        let feeds = TOPICS.map(|topic| Feed::new(address, topic, shared.header.first_slot));
        followers
            .spawn(Follower { context: context.clone(), feeds, is_subscribed: false }.run(nth, gap * nth));
    }
    while !shared.is_stopped() {
        sleep(STOP_CHECK).await;
    }
    _ = context.last_slot.set(shared.finals.lock().last_key_value().map_or(0, |(slot, _)| *slot));
    let all_end = async { while followers.join_next().await.is_some() {} };
    _ = timeout(Duration::from_micros(shared.patience), all_end).await;
    followers.shutdown().await;
}

impl Follower {
    async fn run(mut self, nth: u32, mut delay: Duration) {
        let gateways = self.context.gateways.clone();
        for gateway in gateways.iter().cycle().skip(nth as usize % gateways.len()) {
            sleep(delay).await;
            if self.converse(*gateway).await.is_some() {
                return;
            }
            self.is_subscribed = false;
            delay = Duration::from_millis((100 + nth % RECONNECT_SPREAD_MS).into());
        }
    }

    /// `None` if the socket or a subscription fails first.
    async fn converse(&mut self, gateway: GatewayId) -> Option<()> {
        let config = WebSocketConfig::default().read_buffer_size(READ_BUFFER_BYTES);
        let connect =
            connect_async_with_config(link::url(&self.context.shared, gateway, None), Some(config), true);
        let (mut socket, _) = timeout(CONNECT_TIMEOUT, Box::pin(connect)).await.ok()?.ok()?;
        for (id, feed) in self.feeds.iter_mut().enumerate() {
            socket.feed(Message::text(feed.resume(id))).await.ok()?;
        }
        socket.flush().await.ok()?;
        let mut ids: [String; TOPICS.len()] = Default::default();
        while !self.is_complete() {
            let Message::Text(text) = socket.next().await?.ok()? else { continue };
            match serde_json::from_str(&text).ok()? {
                Incoming { params: Some(Notification { subscription, result }), .. } => {
                    self.take(ids.iter().position(|id| id == subscription)?, result);
                }
                Incoming { id, result, .. } => *ids.get_mut(id?)? = result?.to_owned(),
            }
            self.is_subscribed = ids.iter().all(|id| !id.is_empty());
        }
        Some(())
    }

    fn take(&mut self, feed: usize, event: Event) {
        let (feed, transaction) = (&mut self.feeds[feed], event.transaction_hash);
        let note = if let Some(checkpoint) = event.resume_from {
            feed.settle(checkpoint.to()).map(ReaderNote::Followed)
        } else {
            let (block, index, address) = (event.block_hash, event.log_index.to(), event.address);
            let log =
                FeedLog { block, transaction, index, address, topics: &event.topics, data: &event.data };
            feed.log(event.block_number.to(), log.digest(), event.removed);
            let pushed = |transaction| ReaderNote::Pushed { transaction, at: self.context.shared.now() };
            push_sample(&transaction).filter(|_| !event.removed).map(pushed)
        };
        self.note(note);
    }

    fn is_complete(&self) -> bool {
        self.context
            .last_slot
            .get()
            .is_some_and(|last| self.feeds.iter().all(|feed| feed.checkpoint() > *last))
    }

    fn note(&self, notes: impl IntoIterator<Item = ReaderNote>) {
        notes.into_iter().for_each(|note| _ = self.context.items.send(Item::Reader(note)));
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        let is_complete = self.is_complete();
        // A feed that has fallen silent without closing is judged to the end, as its client would take it.
        let end = self.context.last_slot.get().filter(|_| self.is_subscribed).map_or(0, |last| last + 1);
        let settled = self.feeds.each_mut().map(|feed| feed.settle(end).map(ReaderNote::Followed));
        self.note(settled.into_iter().flatten());
        let last = self.feeds.each_mut().map(|feed| ReaderNote::Followed(feed.take_note()));
        self.note(last.into_iter().chain([ReaderNote::Socket { is_complete }]));
    }
}
