//! Runs a voter's [`Acceptor`]. The [`leader`] opens and closes its streams.

pub(super) mod leader;

use super::{Error, Voter, arrivals::Followers, seals::MAX_LEAD};
use flotilla_commit::{
    Acceptor, AcceptorEffect, AcceptorInput, Ack, Echo, Evidence, Item as _, Ledger as _, Place, Process,
    Question, Record, StreamId, Tail,
};
use flotilla_log::{
    ledger::{FrameRef, Item, Ledger, Streamed},
    messages::{Accepted, Acked, FollowAcks, Offer},
};
use flotilla_net::{Caller, Router};
use flotilla_protocol::{FrameHeader, Seal, Tip, cluster::Role, codec, request};
use futures::{
    FutureExt, StreamExt,
    future::{OptionFuture, ready},
    stream::FuturesOrdered,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::{mpsc, watch},
    time::timeout,
};

/// By then the leader has closed the stream, or the others have chosen the frame.
const BODY_WAIT: Duration = Duration::from_secs(1);
const ITEMS_AT_ONCE: usize = 64;

#[derive(Serialize, Deserialize)]
struct Echoed(#[serde(with = "codec::packed")] Echo);
request!(Echoed, "stream.echo", ());

/// `None` from a voter that has yet to hear its peers.
#[derive(Serialize, Deserialize)]
struct Ask(Question);
request!(Ask, "stream.ask", Option<Tail>);

/// Some of what it accepted in a stream, from a place on.
#[derive(Serialize, Deserialize)]
struct GetItems(StreamId, Place);
request!(GetItems, "stream.items", Items);

#[derive(Serialize, Deserialize)]
struct Items(#[serde(with = "codec::packed")] Vec<Streamed>);

/// Gives its process if that is fit for a stream, and whether it has stopped this one.
#[derive(Serialize, Deserialize)]
struct GetProcess(StreamId);
request!(GetProcess, "stream.process", Option<(Process, bool)>);

#[derive(Default)]
pub(super) struct Streams {
    running: Mutex<Option<Running>>,
    /// Sent on when it has accepted an item.
    accepted: watch::Sender<()>,
    gateways: Followers<(), Acked>,
    turn: leader::Turn,
}

struct Running {
    acceptor: Acceptor<Streamed, Tip>,
    /// The acceptor runs only so far ahead of the ledger.
    unwritten: mpsc::UnboundedSender<(StreamId, Streamed)>,
}

pub(super) fn routes(router: Router, voter: &Arc<Voter>) -> Router {
    let [offered, echoed, asked, read, polled, followed] = [(); 6].map(|()| voter.clone());
    let items = move |_, GetItems(stream, from)| {
        let items = read.acceptor(|it| it.store().items(stream, from).take(ITEMS_AT_ONCE).cloned().collect());
        ready(Items(items.unwrap_or_default()))
    };
    let process = move |_, GetProcess(stream)| {
        let is_fit = polled.is_fit_to_lead() && !polled.ready.is_stopping();
        ready(polled.acceptor(|it| (it.process(), it.has_stopped(stream))).filter(|_| is_fit))
    };
    router
        .route_role(Role::Builder, move |caller, request: Offer| {
            offered.offer(&caller, request).into_iter().for_each(|echo| offered.echo(echo));
            ready(Ok(()))
        })
        .route_role(Role::Log, move |_, Echoed(echo)| {
            echoed.hear_echo(echo);
            ready(())
        })
        .route_role(Role::Log, move |_, Ask(question)| ready(asked.acceptor(|it| it.answer(question))))
        .route_role(Role::Log, items)
        .route_role(Role::Log, process)
        .stream_if(
            |caller| caller.role == Some(Role::Gateway),
            move |_, FollowAcks| followed.streams.gateways.add(()),
        )
}

/// What the leader [checks](super::seals) without a stream. It has the last word on a seal that too few voters take.
fn is_sound(voter: &Voter, seal: &Seal) -> bool {
    let now = voter.log.0.contacts.0.clock.now().saturating_add(MAX_LEAD).as_secs();
    seal.rules.check().is_ok() && seal.next_timestamp <= now.max(voter.feed.read(Ledger::latest_timestamp))
}

impl Voter {
    /// Gives the echo to send to the other voters.
    pub fn offer(self: &Arc<Self>, builder: &Caller, Offer(epoch, item): Offer) -> Option<Echo> {
        if matches!(&item, Item::Seal(seal) if !is_sound(self, seal)) {
            return None;
        }
        let (voter, item) = (self.clone(), Streamed::new(epoch, &builder.name, item));
        let echo = self.step(AcceptorInput::Heard(item.place(), item.digest()));
        tokio::spawn(async move {
            let frames = Vec::from_iter(item.item.header().map(FrameHeader::hash));
            if timeout(BODY_WAIT, voter.wal.bodies().await_all(&frames)).await.is_ok() {
                voter.step(AcceptorInput::Offered(item));
            }
        });
        echo
    }

    pub fn hear_echo(&self, echo: Echo) {
        self.step(AcceptorInput::Echoed(echo));
    }

    fn acceptor<T>(&self, act: impl FnOnce(&mut Acceptor<Streamed, Tip>) -> T) -> Option<T> {
        self.streams.running.lock().as_mut().map(|running| act(&mut running.acceptor))
    }

    /// Gives its echo, if the input calls for one.
    fn step(&self, input: AcceptorInput<Streamed>) -> Option<Echo> {
        let (mut running, mut own) = (self.streams.running.lock(), None);
        let Running { acceptor, unwritten } = running.as_mut()?;
        for effect in self.feed.read(|ledger| acceptor.step(input, ledger)) {
            match effect {
                AcceptorEffect::Echo(echo) => own = Some(echo),
                AcceptorEffect::Write(Record::Accepted(stream, item)) => {
                    _ = unwritten.send((stream, item));
                    self.streams.accepted.send_replace(());
                }
                AcceptorEffect::Write(Record::Started(..)) => unreachable!("only a start writes that"),
                AcceptorEffect::Ack(ack) => self.acknowledge(ack),
                // The leader then closes the stream, and the ledger tells the builder.
                AcceptorEffect::Refuse(place, reason) => tracing::warn!(?place, reason, "refusing an item"),
            }
        }
        own
    }

    pub fn echo(&self, echo: Echo) {
        let stores = self.log.0.stores.all();
        for store in stores.iter().filter(|store| store.votes() && store.address.name != self.name()) {
            let peer = store.peer.clone();
            tokio::spawn(async move { peer.call(&Echoed(echo), BODY_WAIT).await });
        }
    }

    fn acknowledge(&self, Ack { stream, voters, process, end, items }: Ack<Streamed>) {
        let gateways = self.streams.gateways.with_room();
        let frames = items.iter().filter(|_| !gateways.is_empty()).filter_map(|it| match &it.item {
            Item::SentFrame { header, origins } => Some(Accepted {
                place: it.place(),
                frame: FrameRef::new(header.hash(), header, Vec::new()),
                origins: origins.clone(),
            }),
            _ => None,
        });
        let acked = Acked(Ack { stream, voters, process, end, items: frames.collect() });
        gateways.into_iter().for_each(|((), gateway)| _ = gateway.try_send(acked.clone()));
    }
}

/// Records this start, before the voter can adopt its disk. The future then runs the acceptor.
pub(super) async fn start(
    voter: &Voter,
    evidence: Evidence,
) -> Result<impl Future<Output = Result<(), Error>>, Error> {
    let (mut store, logged) = (voter.wal.streamed(), voter.wal.replay()?.feed.read(Ledger::place));
    let has_body = |header: &FrameHeader| voter.wal.bodies().has_body(&header.hash());
    store.keep_whole(|it| it.place() < logged || it.item.header().is_none_or(has_body));
    let (acceptor, record) = Acceptor::start(store, rand::random(), evidence);
    voter.wal.stream(record).await?.await?;
    let (unwritten, queue) = mpsc::unbounded_channel();
    *voter.streams.running.lock() = Some(Running { acceptor, unwritten });
    Ok(run(voter, queue))
}

/// A record and its body are synced side by side.
async fn run(
    voter: &Voter,
    mut unwritten: mpsc::UnboundedReceiver<(StreamId, Streamed)>,
) -> Result<(), Error> {
    let (mut syncing, mut applied) = (FuturesOrdered::new(), voter.feed.applied());
    loop {
        tokio::select! {
            biased;
            Some(synced) = syncing.next() => {
                let (mut stream, mut end) = synced?;
                // One sync may cover several, and then so does one acknowledgement.
                while let Some(Some(synced)) = syncing.next().now_or_never() {
                    (stream, end) = synced?;
                }
                voter.step(AcceptorInput::Synced(stream, end));
            }
            Some((stream, item)) = unwritten.recv() => {
                let body = item.item.header().map(|header| voter.wal.bodies().await_synced(&header.hash()));
                let end = item.end();
                let record = voter.wal.stream(Record::Accepted(stream, item)).await?;
                syncing.push_back(async move {
                    OptionFuture::from(body).await;
                    record.await.map(|_| (stream, end))
                });
            }
            _ = applied.changed() => { voter.step(AcceptorInput::Applied); }
        }
    }
}
