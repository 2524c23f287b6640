//! Runs a voter's [`Acceptor`] on its disk and its links.

use super::{ASK_TIMEOUT, Answer, Echoed, Member, open_stream};
use crate::server::{Error, Voter, raft, seals::MAX_LEAD};
use flotilla_commit::{
    Acceptor, AcceptorEffect, AcceptorInput, Ack, Echo, Evidence, Item as _, Ledger as _, Place, Question,
    Record, StreamId,
};
use flotilla_log::{
    ledger::{Command, FrameRef, Item, Ledger, Streamed},
    messages::{Accepted, Acked, Offer},
};
use flotilla_net::Caller;
use flotilla_probe::{Bug, is_planted};
use flotilla_protocol::{FrameHeader, Tip};
use futures::{FutureExt, StreamExt, future::OptionFuture, stream::FuturesOrdered};
use std::{sync::Arc, time::Duration};
use tokio::{sync::mpsc, time::timeout};

/// By then the leader has closed the stream, or the others have chosen the frame.
const BODY_WAIT: Duration = Duration::from_secs(1);

pub(super) struct Running {
    acceptor: Acceptor<Streamed, Tip>,
    /// The acceptor runs only so far ahead of the ledger.
    unwritten: mpsc::UnboundedSender<(StreamId, Streamed)>,
    offered: Place,
}

/// What the leader checks before it proposes an item. It has the last word on one that too few voters take.
fn is_sound(voter: &Voter, Offer(epoch, item): &Offer) -> bool {
    let Item::Seal(seal) = item else {
        return Command::Append { epoch: *epoch, items: vec![item.clone()] }.check_size().is_ok();
    };
    let latest =
        voter.time.running().and_then(|time| time.now()).map(|now| now.saturating_add(MAX_LEAD).as_secs());
    seal.rules.check().is_ok()
        && seal.next_timestamp <= latest.unwrap_or(0).max(voter.feed.read(Ledger::latest_timestamp))
}

impl Voter {
    /// Gives the echo to send to the other voters.
    pub fn offer(self: &Arc<Self>, builder: &Caller, offer: Offer) -> Option<Echo> {
        // Another builder's word for a place would use up this voter's echo. A holder may be ahead of this ledger.
        let may_hold =
            |ledger: &Ledger| offer.0 > ledger.lease().epoch || ledger.is_holder(&builder.name, offer.0);
        // If a few voters accepted frames that the rest have no room for, closing the stream would use up their reserve.
        let has_room = offer.1.header().is_none() || !self.wal.bodies().is_full();
        if !has_room || !self.feed.read(may_hold) || !is_sound(self, &offer) {
            return None;
        }
        let (voter, item) = (self.clone(), Streamed::new(offer.0, &builder.name, offer.1));
        self.streams.running.lock().as_mut()?.offered = item.place();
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

    /// Sends one that no share takes along.
    pub fn echo(&self, echo: Echo) {
        let stores = self.log.0.stores.all();
        for store in stores.iter().filter(|store| store.votes() && store.address.name != self.name()) {
            let peer = store.peer.clone();
            tokio::spawn(async move { peer.call(&Echoed(echo), BODY_WAIT).await });
        }
    }

    pub(super) fn answer(&self, question: Question) -> Option<Answer> {
        let tail = self.acceptor(|it| it.answer(question))?;
        if question.stops {
            self.streams.progress.send_replace(());
        }
        Some(Answer { tail, is_torn: tail.evidence != Evidence::Proven })
    }

    pub(super) fn member(&self, open: Option<StreamId>) -> Option<Member> {
        let is_leaving = self.ready.is_stopping();
        let is_fit = self.is_fit_to_lead() && !is_leaving;
        let running = self.streams.running.lock();
        let Running { acceptor, offered, .. } = running.as_ref()?;
        let has_stopped = open.is_some_and(|open| acceptor.has_stopped(open));
        Some(Member { process: acceptor.process(), is_fit, is_leaving, has_stopped, offered: *offered })
    }

    /// How far it could order the builder's items with nothing from any other node.
    pub fn held(&self) -> Place {
        let (open, place) = self.feed.read(|it| (it.stream().map(|open| open.id), it.place()));
        self.acceptor(|it| it.held(open)).unwrap_or_default().max(place)
    }

    pub(super) fn acceptor<T>(&self, act: impl FnOnce(&mut Acceptor<Streamed, Tip>) -> T) -> Option<T> {
        self.streams.running.lock().as_mut().map(|running| act(&mut running.acceptor))
    }

    /// Gives its echo, if the input calls for one.
    pub(super) fn step(&self, input: AcceptorInput<Streamed>) -> Option<Echo> {
        let (mut running, mut own) = (self.streams.running.lock(), None);
        let Running { acceptor, unwritten, .. } = running.as_mut()?;
        for effect in self.feed.read(|ledger| acceptor.step(input, ledger)) {
            match effect {
                AcceptorEffect::Echo(echo) => own = Some(echo),
                AcceptorEffect::Write(Record::Accepted(stream, item)) => {
                    _ = unwritten.send((stream, item));
                    self.streams.progress.send_replace(());
                }
                AcceptorEffect::Write(Record::Started(..)) => unreachable!("only a start writes that"),
                AcceptorEffect::Ack(ack) => self.acknowledge(ack),
                // The leader then closes the stream, and the ledger tells the builder.
                AcceptorEffect::Refuse(place, reason) => tracing::warn!(?place, reason, "refusing an item"),
            }
        }
        own
    }

    fn acknowledge(&self, Ack { stream, voters, process, end, items }: Ack<Streamed>) {
        let tell = |it: Streamed| match (it.place(), it.item) {
            (place, Item::SentFrame { header, origins }) => {
                Some(Accepted::Frame(place, FrameRef::new(header.hash(), &header, Vec::new()), origins))
            }
            (place, Item::Seal(seal)) => Some(Accepted::Seal(place, seal)),
            _ => None,
        };
        let items = Vec::from_iter(items.into_iter().filter_map(tell));
        for (with_items, learner) in self.streams.learners.with_room() {
            let items = if with_items { items.clone() } else { Vec::new() };
            _ = learner.try_send(Acked(Ack { stream, voters, process, end, items }));
        }
    }
}

/// Records this start, before the voter can adopt its disk. The future then runs the acceptor.
pub(in crate::server) async fn start(
    voter: &Arc<Voter>,
    mut evidence: Evidence,
) -> Result<impl Future<Output = Result<(), Error>> + use<>, Error> {
    let raft::Tail { mut store, acknowledged } = voter.wal.tail();
    let (logged, finalized) = voter.wal.replay()?.feed.read(|it| (it.place(), it.final_header().slot()));
    let has_body = |it: &Streamed| it.item.header().is_none_or(|it| voter.wal.bodies().has_body(&it.hash()));
    let is_lost = |(slot, hash)| slot > finalized && !voter.wal.bodies().has_body(&hash);
    let is_acknowledged = |it: &Streamed| {
        it.item.header().is_some_and(|it| Some((it.position.slot, it.hash())) == acknowledged)
    };
    let (stream, torn) = (store.reach().0, store.keep_whole(|it| it.place() < logged || has_body(it)));
    // A crash may tear the tail. But a disk that has lost bodies may have acknowledged what it now lacks.
    if !torn.is_empty() {
        let has_lost_bodies = acknowledged.is_some_and(is_lost) || torn.iter().any(is_acknowledged);
        let was_whole = voter.rejoin.custody.was_whole(&Vec::from_iter(torn.iter().map(Streamed::digest)));
        evidence = evidence.min(match (has_lost_bodies, was_whole) {
            (true, _) | (_, Some(true)) => Evidence::Suspect,
            (false, None) => Evidence::Original,
            (false, Some(false)) => Evidence::Proven,
        });
    }
    let last = store.items(stream, Place::default()).last().map(Streamed::digest);
    let (acceptor, record) = Acceptor::start(store, rand::random(), evidence);
    voter.wal.stream(record, None).await?.await?;
    // Only now, since the old mark may be all that there is against the disk.
    voter.rejoin.custody.mark_whole(last);
    let (unwritten, queue) = mpsc::unbounded_channel();
    *voter.streams.running.lock() = Some(Running { acceptor, unwritten, offered: Place::default() });
    Ok(run(voter.clone(), queue))
}

/// A record and its body are synced side by side.
async fn run(
    voter: Arc<Voter>,
    mut unwritten: mpsc::UnboundedReceiver<(StreamId, Streamed)>,
) -> Result<(), Error> {
    let (mut syncing, mut applied, mut acknowledged) = (FuturesOrdered::new(), voter.feed.applied(), None);
    loop {
        tokio::select! {
            biased;
            Some(synced) = syncing.next() => {
                let (mut last, frame) = synced?;
                acknowledged = Option::or(frame, acknowledged);
                // One sync may cover several, and then so does one acknowledgement.
                while let Some(Some(synced)) = syncing.next().now_or_never() {
                    (last, _) = synced?;
                }
                let (stream, end, digest) = last;
                voter.rejoin.custody.mark_whole(Some(digest));
                voter.step(AcceptorInput::Synced(stream, end));
            }
            Some((stream, item)) = unwritten.recv() => {
                let frame = item.item.header().map(|it| (it.position.slot, it.hash()));
                let last = (stream, item.end(), item.digest());
                let awaited = frame.filter(|_| !is_planted(Bug::ChosenWithoutBody));
                let body = awaited.map(|(_, hash)| voter.wal.bodies().await_synced(&hash));
                let record = voter.wal.stream(Record::Accepted(stream, item), acknowledged).await?;
                syncing.push_back(async move {
                    OptionFuture::from(body).await;
                    if !is_planted(Bug::ChosenWithoutRecord) {
                        record.await?;
                    }
                    Ok::<_, std::io::Error>((last, frame))
                });
            }
            _ = applied.changed() => { voter.step(AcceptorInput::Applied); }
        }
    }
}

/// For a voter that is stopping. It gives the leader a moment to leave it out, so that no survey needs it, and then
/// acknowledges nothing more. Its tail is whole on its disk by the end, since after a reboot nothing would show that a
/// record with no body was never acknowledged.
pub(in crate::server) async fn leave(voter: &Voter) {
    let (mut applied, process) = (voter.feed.applied(), voter.acceptor(|it| it.process()));
    let is_left_out = || open_stream(voter).zip(process).is_none_or(|(open, own)| !open.names(own));
    _ = timeout(ASK_TIMEOUT, async { while !is_left_out() && applied.changed().await.is_ok() {} }).await;
    *voter.streams.running.lock() = None;
    voter.wal.bodies().flush().await;
}
