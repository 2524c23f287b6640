//! `eth_subscribe`. A subscription misses nothing: if it cannot go on, its socket is closed.
//!
//! It has its place in the log from the call on, but sends nothing until the client has its id.

use super::{
    Api, Client, Origin, Reply,
    fanout::{Member, Message},
    feed::{Feed, news},
    filters::random_id,
    log_pages::LogQuery,
    logs::ends,
    receipt_feeds::{ExecutedFilter, ReceiptFilter},
    revisions::RevisionFilter,
    watch::Watch,
};
use crate::{
    clients::{Charge, Connection, Delivery, Push},
    error::RpcError,
    ledger::Reach,
    limits,
    message::{Params, notification},
    mirror::{Claim, Upheaval},
    render::Json,
};
use alloy_eips::BlockNumberOrTag::Latest;
use alloy_primitives::{U64, U128};
use alloy_rpc_types_eth::Filter;
use flotilla_protocol::{Chain, FirstBlock, Slot};
use futures::{FutureExt, future::OptionFuture};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use std::{collections::HashMap, convert::Infallible, sync::Arc, time::Duration};
use tokio::{
    sync::{broadcast, mpsc, oneshot, watch},
    time::{Instant, timeout},
};
use tokio_util::task::AbortOnDropHandle;

/// By this call a gateway that only sends says that its client has a subscription's id.
pub const START: &str = "flotilla_startSubscription";
/// A feed that failed tries again at its next event, or after this long.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// One socket's subscriptions, which end when this is dropped.
pub struct Subscriptions {
    pub(super) socket: mpsc::Sender<Push>,
    tasks: Mutex<HashMap<U128, Task>>,
    turn: Turn,
}

struct Task {
    handle: AbortOnDropHandle<()>,
    /// Unless a [`Delivery`] has it. The task ends if this is dropped.
    start: Option<oneshot::Sender<()>>,
}

/// Why a feed has ended.
type Ended = &'static str;

/// A feed's failures since it last moved.
#[derive(Default)]
struct Stall(Option<Instant>);

impl Stall {
    /// Takes a step's result, which says whether there was one, and waits until the next is worth trying.
    async fn after(
        &mut self,
        step: Result<bool, RpcError>,
        news: &mut watch::Receiver<()>,
    ) -> Result<(), Ended> {
        match step {
            Ok(has_moved) => {
                self.0 = None;
                if !has_moved {
                    _ = news.changed().await;
                }
            }
            Err(RpcError::BranchLost) => return Err("a subscription fell too far behind"),
            Err(_) if self.0.get_or_insert_with(Instant::now).elapsed() >= limits::FEED_STALL => {
                return Err("a subscription cannot get its next event");
            }
            Err(_) => _ = timeout(RETRY_PAUSE, news.changed()).await,
        }
        Ok(())
    }
}

/// A socket's subscriptions take turns to send a block, so many of them cost no more memory than one.
type Turn = Arc<tokio::sync::Mutex<()>>;

struct Subscriber {
    connection: Connection,
    turn: Turn,
    /// As JSON.
    id: String,
    socket: mpsc::Sender<Push>,
    wants_checkpoints: bool,
    terms: Arc<Charge>,
    first_block: FirstBlock,
}

/// What `flotilla_executedLogs` takes after its filter.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct LogOptions {
    checkpoints: bool,
}

impl Subscriptions {
    pub fn new(socket: mpsc::Sender<Push>) -> Self {
        Self { socket, tasks: Mutex::default(), turn: Turn::default() }
    }

    pub(super) async fn subscribe(
        &self,
        client: &Client,
        chain: Option<Chain>,
        params: &Params<'_>,
        delivery: &mut Option<Delivery>,
    ) -> Reply {
        let Client { api, connection, .. } = client;
        let (id, mut charge) = (random_id(), connection.charge(0));
        let reorgs = api.mirror.watch_reorgs();
        let feed = api.subscription_feed(chain, params, &mut charge).await?;
        let watch = feed.as_ref().map(|feed| &feed.watch);
        let places = watch.map_or(1, Watch::places);
        let wants_checkpoints = matches!(watch, Some(Watch::Logs(_, Reach::Executed)))
            && params.or_default::<LogOptions>(2)?.checkpoints;
        let (socket, turn) = (self.socket.clone(), self.turn.clone());
        let subscriber = Subscriber {
            connection: connection.clone(),
            turn,
            id: Json::of(&id).to_string(),
            socket,
            wants_checkpoints,
            terms: charge.into(),
            first_block: api.mirror.params.first_block,
        };
        let feed = match feed {
            Some(feed) => subscriber.follow(api.clone(), feed).boxed(),
            None => subscriber.follow_reorgs(reorgs).boxed(),
        };
        let mut tasks = self.tasks.lock();
        tasks.retain(|_, task| !task.handle.is_finished());
        let place =
            (tasks.len() < limits::SOCKET_SUBSCRIPTIONS).then(|| connection.subscribe(places)).flatten();
        let place = place.ok_or_else(|| RpcError::Limit("too many subscriptions".into()))?;
        let ((start, started), api, socket) = (oneshot::channel(), api.clone(), self.socket.clone());
        let run = async move {
            let _place = place;
            let Ok(()) = started.await else { return };
            let Err(reason) = tokio::select! {
                ended = feed => ended,
                Some(()) = OptionFuture::from(api.sender.as_ref().map(|sender| sender.cut_off())) =>
                    Err("this gateway is cut off from the settlement log"),
                () = api.mirror.source.fallen_behind() => Err("this node is behind the network"),
            };
            _ = socket.send(Push::Broken(reason)).await;
        };
        let mut task = Task { handle: AbortOnDropHandle::new(tokio::spawn(run)), start: None };
        match client.origin {
            Origin::Gateway => task.start = Some(start),
            Origin::Client(..) => {
                *delivery = Some(Delivery::new(move |is_delivered| _ = is_delivered.then(|| start.send(()))));
            }
        }
        tasks.insert(id, task);
        Ok(Json::of(&id))
    }

    /// Whether the call is about a subscription that needs nothing but the log's own events.
    pub(super) fn is_about_reorgs(&self, method: &str, params: &Params) -> bool {
        match method {
            "eth_subscribe" => params.required::<&str>(0).is_ok_and(|name| name == "flotilla_reorgs"),
            _ => params.required(0).is_ok_and(|id: U128| self.tasks.lock().contains_key(&id)),
        }
    }

    pub(super) fn unsubscribe(&self, params: &Params) -> Reply {
        params.at_most(1)?;
        let task = self.tasks.lock().remove(&params.required::<U128>(0)?);
        Ok(Json::of(&task.is_some()))
    }

    pub(super) fn start(&self, params: &Params) -> Reply {
        let start =
            self.tasks.lock().get_mut(&params.required::<U128>(0)?).and_then(|task| task.start.take());
        Ok(Json::of(&start.is_some_and(|start| start.send(()).is_ok())))
    }
}

impl Api {
    /// What the arguments of `eth_subscribe` ask for, at its start. `None` for reorgs, which need no cursor.
    async fn subscription_feed(
        &self,
        url: Option<Chain>,
        params: &Params<'_>,
        charge: &mut Charge,
    ) -> Result<Option<Feed>, RpcError> {
        let (mut watch, arity, from) = match params.required::<&str>(0)? {
            "flotilla_executedLogs" => {
                let filter: Filter = params.or_default(1)?;
                let (from, to) = ends(&filter)?;
                if !to.is_latest() || filter.get_block_hash().is_some() {
                    return Err(RpcError::invalid_params(
                        "this subscription takes only `fromBlock`, `address` and `topics`",
                    ));
                }
                (Some(Watch::Logs(LogQuery::extended(filter)?, Reach::Executed)), 3, from)
            }
            "flotilla_executedReceipts" => {
                let filter: ExecutedFilter = params.or_default(1)?;
                let from = filter.from_block.unwrap_or(Latest);
                (Some(Watch::Receipts(ReceiptFilter::Executed(filter).bounded()?)), 2, from)
            }
            "transactionReceipts" => {
                (Some(Watch::Receipts(ReceiptFilter::Sealed(params.or_default(1)?).bounded()?)), 2, Latest)
            }
            "flotilla_revisions" => {
                let mut filter: RevisionFilter = params.or_default(1)?;
                filter.url = url;
                // A follower has neither revisions nor reorgs.
                (self.mirror.source.view().map(|_| Watch::Revisions(filter.into(), 0)), 2, Latest)
            }
            // Go's `ethclient` sends a `fromBlock` of zero when its caller gives none.
            "logs" => (Some(Watch::new_logs(params.or_default(1)?)?), 2, Latest),
            "newHeads" => (Some(Watch::Headers), 1, Latest),
            "newPendingTransactions" => {
                (Some(Watch::Transactions { in_full: params.or_default(1)? }), 2, Latest)
            }
            "flotilla_reorgs" => (None, 1, Latest),
            _ => return Err(RpcError::invalid_params("no such subscription")),
        };
        params.at_most(arity)?;
        if watch.as_ref().is_some_and(|watch| watch.reach() == Reach::Sealed) && url.is_none() {
            return Err(RpcError::NoChain);
        }
        charge.try_grow(watch.as_ref().map_or(0, Watch::subscribed_bytes))?;
        // Its silence will say that nothing has happened.
        self.mirror.source.check(Claim::Present)?;
        let (mut chains, mut cursor) = (self.chains_at(url), self.first_cursor(from).await?);
        if let Some(Watch::Revisions(_, restarts)) = &mut watch {
            // Only its entry at home shows that a transaction was redone.
            chains = self.chains_at(None);
            (cursor, *restarts) =
                self.mirror.ledger().map(|ledger| (ledger.end(chains), ledger.restarts()))?;
        } else if matches!(&watch, Some(Watch::Receipts(it)) if it.reach() == Reach::Executed)
            && from.is_latest()
        {
            cursor = self.mirror.ledger()?.end(chains);
        }
        Ok(watch.map(|watch| Feed { watch, chains, cursor }))
    }
}

impl Subscriber {
    async fn follow(self, api: Arc<Api>, mut feed: Feed) -> Result<Infallible, Ended> {
        let (mut stall, mut news) = (Stall::default(), news(&api.mirror, feed.watch.reach()));
        loop {
            self.follow_with_others(&api, &mut feed).await;
            self.connection.room_for_replies().await;
            // Boxed, since most subscriptions never come here.
            let step = Box::pin(self.connection.scope(self.send_next(&api, &mut feed))).await;
            stall.after(step, &mut news).await?;
        }
    }

    /// Joins a cohort if the feed can, and returns once it has had to leave that.
    async fn follow_with_others(&self, api: &Api, feed: &mut Feed) {
        let (Watch::Logs(query, reach), true) = (&feed.watch, feed.is_between_slots()) else { return };
        let ledger = api.mirror.ledger().ok().filter(|ledger| feed.cursor.slot > ledger.stored_through());
        let Some(open) = ledger.map(|ledger| ledger.open_env().slot) else { return };
        let (member, mut messages) = Member::new(query.clone(), self.terms.clone(), self.wants_checkpoints);
        api.fanouts[*reach as usize].join(member, feed.chains, feed.cursor, open);
        loop {
            match messages.recv().await {
                Some(Message::Logs(logs, _held)) => {
                    for log in logs {
                        self.notify(Arc::unwrap_or_clone(log)).await;
                    }
                }
                Some(Message::Checkpoint(slot)) => self.check_in(&feed.watch, slot).await,
                Some(Message::Left(cursor)) => break feed.cursor = *cursor,
                // The gateway is stopping.
                None => std::future::pending().await,
            }
        }
    }

    /// False if there is nothing to pass yet.
    async fn send_next(&self, api: &Api, feed: &mut Feed) -> Result<bool, RpcError> {
        // A feed that is in the open slot holds a few frames, and must not wait behind whole blocks.
        let is_live =
            feed.cursor.slot == api.mirror.ledger()?.open_env().slot && feed.watch.reach() == Reach::Executed;
        let _turn = if is_live { None } else { Some(self.turn.lock().await) };
        let stored_through = api.mirror.ledger()?.stored_through();
        let steps = feed.steps(api, Slot::MAX).await?;
        for step in &steps.list {
            let checkpoint = (feed.cursor.slot + 1).next_multiple_of(limits::CHECKPOINT_SLOTS);
            while let Some(items) = feed.page(api, step).await? {
                for item in items.list {
                    self.notify(item).await;
                }
            }
            // A feed that reads stored slots, as on a follower, is in no cohort to get its checkpoints from.
            let is_stored = !step.removed && step.from.slot <= stored_through;
            if is_stored && step.to.slot >= checkpoint {
                self.check_in(&feed.watch, step.to.slot).await;
            }
        }
        Ok(!steps.list.is_empty())
    }

    /// It has sent every log before this slot, and those are final.
    async fn check_in(&self, watch: &Watch, slot: Slot) {
        let number = self.first_block.number(slot);
        if self.wants_checkpoints
            && matches!(watch, Watch::Logs(query, _) if Some(number) >= query.filter.get_from_block())
        {
            self.notify(Json::of(&json!({ "resumeFrom": U64::from(number) }))).await;
        }
    }

    async fn follow_reorgs(self, mut reorgs: broadcast::Receiver<Upheaval>) -> Result<Infallible, Ended> {
        while let Ok(Upheaval::Reorg { reorg, revoked }) = reorgs.recv().await {
            let event = json!({
                "forkSlot": U64::from(self.first_block.number(reorg.fork.slot())),
                "forkHash": reorg.open.parent,
                "branch": U64::from(reorg.open.branch),
                "dropped": reorg.dropped,
                "revoked": U64::from(revoked),
            });
            self.notify(Json::of(&event)).await;
        }
        Err("this gateway may have missed a reorg")
    }

    async fn notify(&self, item: Json) {
        self.connection.room_for_replies().await;
        _ = self.socket.send(Push::Notification(self.connection.send(notification(&self.id, item)))).await;
    }
}
