//! The leader's part in streams.
//!
//! With no stream open, Raft orders a builder's items as they come. So the answer to any trouble is to close the stream,
//! and another is opened a little later.

use super::{Ask, GetItems, GetProcess, Items};
use crate::server::{Voter, routes::write_once, store::Need};
use flotilla_commit::{Finding, Item as _, Ledger as _, Stream, Survey};
use flotilla_log::{
    client::ask_for_body,
    ledger::{Command, Ledger, StreamCommand, Streamed},
    messages::NotLeader,
};
use flotilla_net::Peer;
use flotilla_probe::{Step, step};
use flotilla_protocol::FrameHeader;
use futures::{
    StreamExt,
    future::{join, join_all},
    stream::{self, FuturesUnordered},
};
use std::{collections::BTreeMap, convert::Infallible, time::Duration};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, timeout},
};

const ASK_TIMEOUT: Duration = Duration::from_millis(500);
/// How long an item may take from one acceptor to the leader's, or to the ledger.
const PATIENCE: Duration = Duration::from_millis(150);
const CHECK_MEMBERS: Duration = Duration::from_millis(100);
/// After a stream that stuck.
const REST: Duration = Duration::from_secs(1);
const BODIES_AT_ONCE: usize = 8;

/// Held while a stream is opened or closed. None is opened before the time that it has.
#[derive(Default)]
pub(super) struct Turn(Mutex<Option<Instant>>);

/// Keeps a stream open that names the voters' processes.
pub(in crate::server) async fn keep_open(voter: &Voter) -> Infallible {
    loop {
        sleep(CHECK_MEMBERS).await;
        _ = renew(voter).await;
    }
}

async fn renew(voter: &Voter) -> Result<(), NotLeader> {
    let (nodes, open) = (voter.log_nodes()?, open_stream(voter));
    let request = &GetProcess(open.as_ref().map_or(u64::MAX, |open| open.id));
    let ask = async |id| (id, async { peer(voter, id)?.call(request, ASK_TIMEOUT).await.ok()? }.await);
    let answers = join_all((0..).zip(&nodes.stores).filter(|(_, it)| it.votes).map(|(id, _)| ask(id))).await;
    let members = BTreeMap::from_iter(answers.iter().map(|(id, it)| (*id, it.map(|(process, _)| process))));
    let is_stopped = answers.iter().any(|(_, it)| it.is_some_and(|(_, is_stopped)| is_stopped));

    let turn = voter.streams.turn.0.lock().await;
    if let Some(open) = open.filter(|open| is_stopped || open.members != members) {
        close_stream(voter, open).await?;
    }
    let next = voter.feed.read(|ledger| ledger.next_stream().filter(|_| ledger.stream().is_none()));
    let is_due = turn.is_none_or(|due| due <= Instant::now()) && voter.unsettled().is_empty();
    if let Some(id) = next.filter(|_| is_due && 2 * members.values().flatten().count() > members.len()) {
        let open = StreamCommand::Open { version: nodes.version, stream: Stream { id, members } };
        _ = write_once(voter, voter.name(), Command::Stream(open)).await?;
    }
    Ok(())
}

fn open_stream(voter: &Voter) -> Option<Stream> {
    voter.feed.read(|ledger| ledger.stream().cloned())
}

fn peer(voter: &Voter, id: u64) -> Option<Peer> {
    Some(voter.log.0.contacts.peer(&voter.feed.read(|ledger| ledger.stores().get(id as usize).cloned())?))
}

/// Leaves time for the command that the stream was in the way of.
pub(in crate::server) async fn close(voter: &Voter) -> Result<(), NotLeader> {
    let Some(open) = open_stream(voter) else { return Ok(()) };
    close_this(voter, open, CHECK_MEMBERS).await
}

/// It fails if too few members answer, or the longest tail's holders do not. The caller then begins again.
async fn close_stream(voter: &Voter, stream: Stream) -> Result<(), NotLeader> {
    voter.lead(|_, _| ())?;
    let (id, Finding { end, holders }) = (stream.id, survey(voter, stream, true).await?);
    // This voter's own tail needs no copying.
    let mut holders = Vec::from_iter(holders.into_iter().filter_map(|holder| peer(voter, holder)));
    holders.sort_by_key(|holder| holder.name() == voter.name());
    while let Some(from) = voter.feed.read(|ledger| ledger.register().takes_from(id).then(|| ledger.place()))
        && from < end
    {
        step(Step::Reached("a stream's tail was copied"));
        let holder = holders.last().ok_or(NotLeader)?;
        let items =
            holder.call(&GetItems(id, from), ASK_TIMEOUT).await.map_or(Vec::new(), |Items(items)| items);
        if let Some(Streamed { epoch, author, .. }) = items.first().cloned()
            && fetch_bodies(voter, holder, &items).await
        {
            let items = items.into_iter().map(|it| it.item).collect();
            _ = write_once(voter, &author, Command::Stream(StreamCommand::Take { stream: id, epoch, items }))
                .await?;
        }
        holders.pop_if(|_| voter.feed.read(Ledger::place) == from);
    }
    metrics::counter!("flotilla_log_closed_streams_total").increment(1);
    write_once(voter, voter.name(), Command::Stream(StreamCommand::Close { stream: id, end }))
        .await?
        .or(Err(NotLeader))?;
    Ok(())
}

async fn fetch_bodies(voter: &Voter, holder: &Peer, items: &[Streamed]) -> bool {
    let (store, frames) = (voter.wal.bodies(), items.iter().filter_map(|it| it.item.header()));
    let fetch = |hash| async move {
        let Ok(Ok(Some(body))) = ask_for_body(holder, hash).await else { return false };
        store.take(hash, body, Need::Quorum).await.is_ok()
    };
    let lacking = store.lacking(&Vec::from_iter(frames.map(FrameHeader::hash)));
    stream::iter(lacking).map(fetch).buffer_unordered(BODIES_AT_ONCE).all(std::future::ready).await
}

async fn survey(voter: &Voter, stream: Stream, stops: bool) -> Result<Finding, NotLeader> {
    let mut survey = Survey::new(stream, stops);
    let ask = |(id, question)| async move {
        Some((id, peer(voter, id)?.call(&Ask(question), ASK_TIMEOUT).await.ok()??))
    };
    let mut asking = FuturesUnordered::from_iter(survey.questions().map(ask));
    while let Some(answer) = asking.next().await {
        answer.into_iter().for_each(|(id, tail)| survey.hear(id, tail));
        if let Some(finding) = survey.finding() {
            return Ok(finding);
        }
    }
    let begins_a_branch = stops && voter.unsettled().values().any(|branch| *branch > 0);
    survey.vouched_finding().filter(|_| begins_a_branch).ok_or(NotLeader)
}

/// The same append as the ledger will take it now. In a stream, that waits for this voter to accept the items.
pub(in crate::server) async fn endorse(
    voter: &Voter,
    author: &str,
    command: Command,
) -> Result<Command, NotLeader> {
    let barring =
        voter.feed.read(|ledger| ledger.stream().filter(|_| ledger.stream_bars(author, &command)).cloned());
    let (Some(stream), Command::Append { epoch, items }) = (barring, &command) else { return Ok(command) };
    let streamed = Vec::from_iter(items.iter().map(|item| Streamed::new(*epoch, author, item.clone())));
    let (mut accepted, mut applied) = (voter.streams.accepted.subscribe(), voter.feed.applied());
    let is_accepted = || {
        let checked = voter.acceptor(|acceptor| {
            let (is_open, place) =
                voter.feed.read(|ledger| (ledger.register().takes_from(stream.id), ledger.place()));
            let own = |item: &Streamed| {
                acceptor.store().items(stream.id, item.place()).next().map(Streamed::digest)
            };
            let is_live = is_open && stream.names(acceptor.process()) && !acceptor.has_stopped(stream.id);
            let has_all =
                streamed.iter().all(|item| item.place() < place || own(item) == Some(item.digest()));
            (has_all || !is_live).then_some(has_all && is_open)
        });
        checked.unwrap_or(Some(false))
    };
    let waiting = async {
        loop {
            if let Some(is_accepted) = is_accepted() {
                return is_accepted;
            }
            tokio::select! {
                biased;
                _ = accepted.changed() => {}
                _ = applied.changed() => {}
            }
        }
    };
    match timeout(PATIENCE, waiting).await {
        Ok(true) => Ok(Command::Stream(StreamCommand::Take {
            stream: stream.id,
            epoch: *epoch,
            items: items.clone(),
        })),
        Ok(false) => close_this(voter, stream, Duration::ZERO).await.map(|()| command),
        Err(_) => close_this(voter, stream, REST).await.map(|()| command),
    }
}

/// Another stream may have taken its place meanwhile.
async fn close_this(voter: &Voter, stream: Stream, rest: Duration) -> Result<(), NotLeader> {
    let mut turn = voter.streams.turn.0.lock().await;
    if voter.feed.read(|ledger| ledger.register().takes_from(stream.id)) {
        close_stream(voter, stream).await?;
    }
    *turn = turn.max(Some(Instant::now() + rest));
    Ok(())
}

/// Returns once the ledger has every commit and every receipt from before this call.
pub(in crate::server) async fn catch_up(voter: &Voter) -> Result<(), NotLeader> {
    loop {
        let open = open_stream(voter);
        let sounding = async {
            let Some(open) = open.clone() else { return Ok(None) };
            survey(voter, open, false).await.map(Some)
        };
        let (confirmed, finding) =
            join(voter.read_confirmed(|ledger| ledger.stream().cloned()), sounding).await;
        let Some(stream) = confirmed? else { return Ok(()) };
        let Some(Finding { end, .. }) = finding?.filter(|_| open.as_ref() == Some(&stream)) else { continue };
        let is_reached =
            || voter.feed.read(|ledger| ledger.place() >= end || !ledger.register().takes_from(stream.id));
        let is_in_time = timeout(PATIENCE + voter.wal.delay(), reach(voter, is_reached)).await.is_ok();
        // The builder may have died before it proposed them.
        return if is_in_time { Ok(()) } else { close_this(voter, stream, Duration::ZERO).await };
    }
}

async fn reach(voter: &Voter, is_reached: impl Fn() -> bool) {
    let mut applied = voter.feed.applied();
    while !is_reached() && applied.changed().await.is_ok() {}
}
