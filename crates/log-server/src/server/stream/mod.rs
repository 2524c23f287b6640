//! A voter's part in [streams](flotilla_commit). Each runs an [`acceptor`], and the leader does the rest.
//!
//! With no stream open, Raft orders a builder's items as they come. So the answer to any trouble is to close the stream,
//! and another is opened a little later.

mod acceptor;
mod closing;
mod ending;
mod opening;
mod ordering;
mod reads;
mod salvage;

pub(super) use acceptor::{leave, start};
pub(super) use closing::{check_impasse, close_for};
pub(super) use ending::Ending;
pub(super) use opening::keep_open;
pub(super) use ordering::endorse;
pub(super) use reads::committed;
pub(super) use salvage::salvage_in_doubt;

use super::{Voter, arrivals::Followers, feed::Feed};
use flotilla_commit::{Echo, Place, Process, Question, Stream, StreamId, Survey, Tail};
use flotilla_log::{
    ledger::Streamed,
    messages::{Acked, FollowAcks, Offer},
};
use flotilla_net::{Peer, Router};
use flotilla_protocol::{cluster::Role, codec, request};
use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::watch;

const ASK_TIMEOUT: Duration = Duration::from_millis(500);
const ITEMS_AT_ONCE: usize = 16;

#[derive(Serialize, Deserialize)]
struct Echoed(#[serde(with = "codec::packed")] Echo);
request!(Echoed, "stream.echo", ());

/// `None` from a voter that has yet to hear its peers.
#[derive(Serialize, Deserialize)]
struct Ask(Question);
request!(Ask, "stream.ask", Option<Answer>);

#[derive(Serialize, Deserialize)]
struct Answer {
    tail: Tail,
    /// A leader of release 0.6.0 then waits a moment for every member.
    is_torn: bool,
}

/// Some of what it accepted in a stream, from a place on.
#[derive(Serialize, Deserialize)]
struct GetItems(StreamId, Place);
request!(GetItems, "stream.items", Items);

#[derive(Serialize, Deserialize)]
struct Items(#[serde(with = "codec::packed")] Vec<Streamed>);

/// It names the open stream. `None` from a voter that has yet to hear its peers.
#[derive(Serialize, Deserialize)]
struct GetMember(Option<StreamId>);
request!(GetMember, "stream.member", Option<Member>);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Member {
    process: Process,
    is_fit: bool,
    is_leaving: bool,
    has_stopped: bool,
    /// The furthest that a builder has offered it.
    offered: Place,
}

/// Whether enough members answer this voter.
#[derive(Serialize, Deserialize)]
struct CanClose(Stream);
request!(CanClose, "stream.can_close", bool);

#[derive(Default)]
pub(super) struct Streams {
    running: Mutex<Option<acceptor::Running>>,
    /// Sent on when it has accepted an item, or stopped.
    progress: watch::Sender<()>,
    /// Each with whether it wants the items.
    learners: Followers<bool, Acked>,
    /// Held while a stream is opened or closed. It has the last time that one stuck.
    turn: tokio::sync::Mutex<Option<opening::Setback>>,
    impasse: watch::Sender<Option<closing::Impasse>>,
    /// By name, how far builders and gateways have said that a stream had chosen.
    witnesses: Mutex<BTreeMap<Arc<str>, Place>>,
    salvage: Mutex<Option<salvage::Salvage>>,
    soundings: reads::Soundings,
}

pub(super) fn routes(router: Router, voter: &Arc<Voter>) -> Router {
    let [offered, echoed, asked, read, polled, sounded, followed] = [(); 7].map(|()| voter.clone());
    router
        .route_role(Role::Builder, move |caller, request: Offer| {
            offered.offer(&caller, request).into_iter().for_each(|echo| offered.echo(echo));
            ready(Ok(()))
        })
        .route_role(Role::Log, move |_, Echoed(echo)| {
            echoed.hear_echo(echo);
            ready(())
        })
        .route_role(Role::Log, move |_, Ask(question)| ready(asked.answer(question)))
        .route_role(Role::Log, move |_, GetItems(stream, from)| ready(Items(items(&read, stream, from))))
        .route_role(Role::Log, move |_, GetMember(stream)| ready(polled.member(stream)))
        .route_role(Role::Log, move |_, CanClose(stream)| {
            let voter = sounded.clone();
            async move { voter.is_fit_to_lead() && ending::can_close(&voter, stream).await }
        })
        .stream_if(
            |caller| matches!(caller.role, Some(Role::Gateway | Role::Builder)),
            move |_, FollowAcks { with_items }| followed.streams.learners.add(with_items),
        )
}

fn open_stream(voter: &Voter) -> Option<Stream> {
    voter.feed.read(|ledger| ledger.stream().cloned())
}

fn items(voter: &Voter, stream: StreamId, from: Place) -> Vec<Streamed> {
    let own =
        voter.acceptor(|it| Vec::from_iter(it.store().items(stream, from).take(ITEMS_AT_ONCE).cloned()));
    own.filter(|own| !own.is_empty()).unwrap_or_else(|| {
        let salvage = voter.streams.salvage.lock();
        let salvaged = salvage.iter().filter(|it| it.stream.id == stream).flat_map(|it| it.items(from));
        salvaged.take(ITEMS_AT_ONCE).cloned().collect()
    })
}

fn peer(voter: &Voter, id: u64) -> Option<Peer> {
    peer_of(voter, &voter.feed, id)
}

fn peer_of(voter: &Voter, feed: &Feed, id: u64) -> Option<Peer> {
    Some(voter.log.0.contacts.peer(&feed.read(|ledger| ledger.stores().get(id as usize).cloned())?))
}

/// Returns once it has enough answers, or no more will come.
async fn survey_among(
    voter: &Voter,
    stream: Stream,
    stops: bool,
    peer: impl Fn(u64) -> Option<Peer> + Copy,
) -> Survey {
    let mut survey = Survey::new(stream, stops);
    let ask = |(id, question)| async move {
        let peer = peer(id)?;
        let answer = match peer.name() == voter.name() {
            true => voter.answer(question),
            false => peer.call(&Ask(question), ASK_TIMEOUT).await.ok()?,
        };
        Some((id, answer?))
    };
    let mut asking = FuturesUnordered::from_iter(survey.questions().map(ask));
    while !survey.is_over()
        && let Some(answer) = asking.next().await
    {
        if let Some((id, answer)) = answer {
            survey.hear(id, answer.tail);
        }
    }
    survey
}
