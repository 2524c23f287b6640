//! `eth_subscribe`. A subscription misses nothing: if it cannot go on, its socket is closed.
//!
//! It has its place in the log from the call on, but sends nothing until the client has its id.

use super::{
    Api, Client, Origin, Reply,
    filters::random_id,
    revisions::RevisionFilter,
    watch::{Items, Report, Watch},
};
use crate::{
    clients::{Connection, Delivery, Push},
    error::RpcError,
    ledger::FrameCursor,
    limits,
    message::{Params, notification},
    mirror::{Cursor, Upheaval},
    render::Json,
};
use alloy_primitives::{U64, U128};
use alloy_rpc_types_eth::{Filter, FilterBlockOption};
use flotilla_protocol::{Chain, ChainSet};
use futures::FutureExt;
use parking_lot::Mutex;
use serde_json::json;
use std::{collections::HashMap, convert::Infallible, sync::Arc, time::Duration};
use tokio::{
    sync::{broadcast, mpsc, oneshot, watch},
    time::{Instant, timeout},
};
use tokio_util::task::AbortOnDropHandle;

/// A subscription that wakes at every frame counts as this many.
const BY_FRAME_PLACES: usize = 8;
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
            Err(RpcError::UnknownFilter) => return Err("a subscription fell too far behind"),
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
}

/// What a subscription reports of each frame.
enum ByFrame {
    Logs(Arc<Filter>),
    Revisions(Arc<RevisionFilter>),
}

impl ByFrame {
    async fn next(
        &self,
        api: &Api,
        cursor: &mut FrameCursor,
        url: Option<Chain>,
    ) -> Result<Option<Items>, RpcError> {
        let chains = url.map_or(api.mirror.params.all_chains(), ChainSet::only);
        match self {
            Self::Logs(filter) => api.executed_logs(cursor, chains, filter).await,
            Self::Revisions(filter) => api.revisions(cursor, url, filter).await,
        }
    }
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
        let name = params.required::<&str>(0)?;
        let (mut revisions, by_frame) =
            (None, matches!(name, "flotilla_executedLogs" | "flotilla_revisions"));
        let (watch, arity) = match name {
            "flotilla_executedLogs" => (Some(Watch::logs(without_range(params.or_default(1)?)?)?), 2),
            "flotilla_revisions" => {
                revisions = Some(Arc::new(params.or_default::<RevisionFilter>(1)?));
                (None, 2)
            }
            "logs" => (Some(Watch::new_logs(params.or_default(1)?)?), 2),
            "newHeads" => (Some(Watch::Headers), 1),
            "newPendingTransactions" => (Some(Watch::Transactions { in_full: params.or_default(1)? }), 2),
            "flotilla_reorgs" => (None, 1),
            _ => return Err(RpcError::invalid_params("no such subscription")),
        };
        params.at_most(arity)?;
        let (id, mut charge) = (random_id(), connection.charge(0));
        charge.try_grow(watch.as_ref().map_or(limits::WATCH_BYTES, Watch::bytes))?;
        charge.try_grow(revisions.as_ref().map_or(0, |filter| filter.bytes()))?;
        let (socket, turn) = (self.socket.clone(), self.turn.clone());
        let subscriber =
            Subscriber { connection: connection.clone(), turn, id: Json::of(&id).to_string(), socket };
        let feed = match (watch, revisions) {
            (Some(Watch::Logs(filter)), _) if by_frame => {
                subscriber.follow_frames(api, chain, ByFrame::Logs(filter)).await?.boxed()
            }
            (_, Some(filter)) => {
                subscriber.follow_frames(api, chain, ByFrame::Revisions(filter)).await?.boxed()
            }
            (Some(watch), _) => {
                let cursor = Cursor::now(&api.mirror, chain.ok_or(RpcError::NoChain)?).await?;
                subscriber.follow_blocks(api.clone(), watch, cursor).boxed()
            }
            (None, _) => {
                let reorgs = api.mirror.watch_reorgs();
                api.mirror.catch_up().await?;
                subscriber.follow_reorgs(reorgs).boxed()
            }
        };
        let mut tasks = self.tasks.lock();
        tasks.retain(|_, task| !task.handle.is_finished());
        let places = (0..if by_frame { BY_FRAME_PLACES } else { 1 }).map(|_| connection.subscribe());
        let place = (tasks.len() < limits::SOCKET_SUBSCRIPTIONS)
            .then(|| places.collect::<Option<Vec<_>>>())
            .flatten();
        let place = place.ok_or_else(|| RpcError::Limit("too many subscriptions".into()))?;
        let ((start, started), api, socket) = (oneshot::channel(), api.clone(), self.socket.clone());
        let run = async move {
            let _held = (place, charge);
            let Ok(()) = started.await else { return };
            let Err(reason) = tokio::select! {
                ended = feed => ended,
                () = api.sender.cut_off() => Err("this gateway is cut off from the settlement log"),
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

fn without_range(filter: Filter) -> Result<Filter, RpcError> {
    if filter.block_option != FilterBlockOption::default() {
        return Err(RpcError::invalid_params("this subscription takes only `address` and `topics`"));
    }
    Ok(filter)
}

impl Subscriber {
    async fn follow_blocks(
        self,
        api: Arc<Api>,
        watch: Watch,
        mut cursor: Cursor,
    ) -> Result<Infallible, Ended> {
        let (mut sealed, mut report, mut stall) = (api.mirror.watch_sealed(), None, Stall::default());
        loop {
            let step = self.connection.scope(self.step(&api, &watch, &mut cursor, &mut report)).await;
            stall.after(step, &mut sealed).await?;
        }
    }

    /// Sends the rest of a block, or else the next one. False if there is none yet.
    async fn step(
        &self,
        api: &Api,
        watch: &Watch,
        cursor: &mut Cursor,
        report: &mut Option<Report>,
    ) -> Result<bool, RpcError> {
        let _turn = self.turn.lock().await;
        if report.is_none() {
            *report = cursor.step(&api.mirror).await?.map(|step| watch.report(step));
        }
        let Some(pages) = report else { return Ok(false) };
        while let Some(items) = api.next_page(pages).await? {
            for item in items.list {
                self.notify(item).await;
            }
        }
        *report = None;
        Ok(true)
    }

    /// Gives the feed, which begins with the next frame.
    async fn follow_frames(
        self,
        api: &Arc<Api>,
        chain: Option<Chain>,
        what: ByFrame,
    ) -> Result<impl Future<Output = Result<Infallible, Ended>> + use<>, RpcError> {
        api.mirror.catch_up().await?;
        let cursor = api.mirror.ledger()?.frames_end();
        Ok(self.send_frames(api.clone(), chain, what, cursor))
    }

    async fn send_frames(
        self,
        api: Arc<Api>,
        url: Option<Chain>,
        what: ByFrame,
        mut cursor: FrameCursor,
    ) -> Result<Infallible, Ended> {
        let (mut executed, mut stall) = (api.mirror.watch_executed(), Stall::default());
        loop {
            self.connection.room_for_replies().await;
            let step = async {
                let Some(items) = what.next(&api, &mut cursor, url).await? else { return Ok(false) };
                for item in items.list {
                    self.notify(item).await;
                }
                Ok(true)
            };
            stall.after(self.connection.scope(step).await, &mut executed).await?;
        }
    }

    async fn follow_reorgs(self, mut reorgs: broadcast::Receiver<Upheaval>) -> Result<Infallible, Ended> {
        while let Ok(Upheaval::Reorg { reorg, revoked }) = reorgs.recv().await {
            let event = json!({
                "forkSlot": U64::from(reorg.fork.slot()),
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
