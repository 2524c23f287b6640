//! The leader stops a stream's members, has the ledger take the longest tail, and commits the close.
//!
//! It fails if too few members answer. The caller then begins again.

use super::{
    ASK_TIMEOUT, CanClose, GetItems, Items, Streams, ending::Ending, open_stream, opening::Setback, peer,
};
use crate::server::{Voter, routes::write_once, store::Need, trust::unused_branch};
use flotilla_commit::{Finding, Item as _, Ledger as _, Place, Stream, StreamId, Verdict};
use flotilla_log::{
    client::ask_for_body,
    ledger::{Applied, Clearings, Command, Ledger, Outcome, Rejection, StreamCommand, Streamed},
    messages::{Awaited, NotLeader},
};
use flotilla_net::Peer;
use flotilla_probe::{Bug, Step, is_planted, step};
use flotilla_protocol::{ExtendError, FrameHeader};
use futures::{
    FutureExt, StreamExt,
    future::{OptionFuture, join, join_all, maybe_done},
    stream,
};
use std::fmt;
use tokio::{
    sync::{MutexGuard, watch},
    task::unconstrained,
};

const BODIES_AT_ONCE: usize = 8;

/// Most members have answered, but receipts may be on other disks than theirs. The log serves nobody meanwhile.
#[derive(Clone, PartialEq)]
pub(in crate::server) struct Impasse {
    stream: StreamId,
    awaited: Vec<Awaited>,
    /// It lacks only answers, which another voter may get.
    may_be_cut_off: bool,
}

impl fmt::Display for Impasse {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Awaited::reason(&self.awaited))
    }
}

impl Streams {
    pub fn impasse(&self) -> watch::Receiver<Option<Impasse>> {
        self.impasse.subscribe()
    }

    pub fn awaited(&self) -> Vec<Awaited> {
        self.impasse.borrow().iter().flat_map(|it| it.awaited.clone()).collect()
    }
}

pub(in crate::server) fn check_impasse(voter: &Voter) -> Result<(), NotLeader> {
    let stuck = voter.streams.impasse.borrow().as_ref().map(|impasse| impasse.stream);
    let is_stuck = stuck.is_some_and(|stream| voter.feed.read(|ledger| ledger.register().takes_from(stream)));
    if is_stuck { Err(NotLeader) } else { Ok(()) }
}

/// In an impasse, gives the lead to a voter that reaches enough members, if there is one.
pub(super) async fn find_heir(voter: &Voter) -> Option<()> {
    voter.streams.impasse.borrow().as_ref().filter(|it| it.may_be_cut_off)?;
    let request = &CanClose(open_stream(voter)?);
    let ask = |id| async move {
        let other = peer(voter, id).filter(|it| it.name() != voter.name())?;
        other.call(request, 2 * ASK_TIMEOUT).await.ok()?.then_some(id)
    };
    let heir = join_all(request.0.members.keys().copied().map(ask)).await.into_iter().flatten().next()?;
    voter.succession.hand_over(voter.leading_raft().ok()?, heir).await;
    Some(())
}

/// In an impasse only the [regular check](super::keep_open) tries again, so that callers do not pile up in front of it.
pub(super) async fn take_turn(voter: &Voter) -> Result<MutexGuard<'_, Option<Setback>>, NotLeader> {
    check_impasse(voter)?;
    let turn = voter.streams.turn.lock().await;
    voter.lead(|_, _| ()).and(check_impasse(voter)).map(|()| turn)
}

/// Writes a command that an open stream bars. It shares its commit with the close.
pub(in crate::server) async fn close_for(
    voter: &Voter,
    author: &str,
    command: Command,
) -> Result<Outcome, NotLeader> {
    let _turn = take_turn(voter).await?;
    let open = open_stream(voter).filter(|_| voter.feed.read(|ledger| ledger.stream_bars(author, &command)));
    let close = OptionFuture::from(open.map(|open| drain(voter, open))).await.transpose()?;
    let closing = OptionFuture::from(close.map(|close| write_once(voter, voter.name(), close)));
    unconstrained(join(closing, write_once(voter, author, command))).await.1
}

/// The caller holds the turn.
pub(super) async fn close(voter: &Voter) -> Result<(), NotLeader> {
    let Some(open) = open_stream(voter) else { return Ok(()) };
    write_once(voter, voter.name(), drain(voter, open).await?).await?.map(drop).or(Err(NotLeader))
}

/// Gives the command that closes the stream, once the ledger has all that it may have chosen.
pub(super) async fn drain(voter: &Voter, stream: Stream) -> Result<Command, NotLeader> {
    // Any survey will do, so the next leaves out those that could not give their tail.
    let mut failed = Vec::new();
    loop {
        voter.lead(|_, _| ())?;
        let (Finding { mut end, mut holders }, cleared) = find_end(voter, stream.clone(), &failed).await?;
        if is_planted(Bug::ClosedWithoutTail) {
            end = Place::default();
        }
        // This voter's own tail needs no copying.
        holders.sort_by_key(|id| peer(voter, *id).is_none_or(|holder| holder.name() != voter.name()));
        for id in holders {
            if take_tail(voter, stream.id, &peer(voter, id).ok_or(NotLeader)?, end).await? {
                metrics::counter!("flotilla_log_closed_streams_total").increment(1);
                return Ok(Command::Stream(StreamCommand::Close { stream: stream.id, end, cleared }));
            }
            failed.push(id);
        }
    }
}

/// Says whether the ledger has reached `end`, or the stream has closed.
async fn take_tail(voter: &Voter, stream: StreamId, holder: &Peer, end: Place) -> Result<bool, NotLeader> {
    let lacks =
        || voter.feed.read(|it| Some(it.place()).filter(|at| *at < end && it.register().takes_from(stream)));
    let (mut next, mut takes) = (lacks(), Vec::new());
    while let Some(from) = next
        && let Some(items) = fetch_items(voter, holder, stream, from).await
    {
        step(Step::Reached("a stream's tail was copied"));
        next = items.last().map(Streamed::end).filter(|next| from < *next && *next < end);
        let Streamed { epoch, author, .. } = items[0].clone();
        let items = items.into_iter().map(|it| it.item).collect();
        let take = Command::Stream(StreamCommand::Take { stream, epoch, items });
        // Raft gets each at once, so a long tail takes one commit.
        let mut taking = Box::pin(maybe_done(async move { write_once(voter, &author, take).await }));
        unconstrained(taking.as_mut()).now_or_never();
        takes.push(taking);
    }
    for mut taking in takes {
        taking.as_mut().await;
        // An earlier write may have failed, and a log that has gone back may lack what the acceptors' ledgers had.
        if let Some(Ok(Ok(Applied::Appended { stopped: Some(why), .. }))) = taking.as_mut().take_output() {
            let is_excused = why == Rejection::Extend(ExtendError::NotAtTip) || !voter.unsettled().is_empty();
            assert!(is_excused, "the ledger refused an item that {} had accepted: {why}", holder.name());
        }
    }
    voter.lead(|_, _| lacks().is_none())
}

/// Also gives the doubts that the close settles. Those begin a branch if a receipt may be given up.
async fn find_end(voter: &Voter, stream: Stream, failed: &[u64]) -> Result<(Finding, Clearings), NotLeader> {
    let (id, logged) = (stream.id, voter.feed.read(Ledger::place));
    let ending = Ending::find(voter, stream, logged, |id| peer(voter, id), failed).await;
    let mut cleared = voter.unsettled();
    match ending.inquiry.verdict(|it| voter.trust.excuses.cover(it)) {
        Verdict::Serve => {}
        Verdict::NewBranch(_) if cleared.values().any(|branch| *branch > 0) => {}
        Verdict::NewBranch(_) => _ = cleared.insert(rand::random(), unused_branch().max(logged.branch + 1)),
        Verdict::Wait(awaited) => {
            if ending.inquiry.has_quorum() {
                step(Step::Reached("a stream could not close"));
                let may_be_cut_off = failed.is_empty() && ending.inquiry.lacks_voters(|_| false);
                let impasse = Some(Impasse { stream: id, awaited, may_be_cut_off });
                if voter.streams.impasse.send_replace(impasse.clone()) != impasse {
                    tracing::warn!(reason = impasse.as_ref().map(ToString::to_string), "this voter waits");
                }
            }
            return Err(NotLeader);
        }
    }
    Ok((ending.longest, cleared))
}

/// At least one, with their bodies in this voter's store.
pub(super) async fn fetch_items(
    voter: &Voter,
    holder: &Peer,
    stream: StreamId,
    from: Place,
) -> Option<Vec<Streamed>> {
    let Items(items) = holder.call(&GetItems(stream, from), ASK_TIMEOUT).await.ok()?;
    let (store, frames) = (voter.wal.bodies(), items.iter().filter_map(|it| it.item.header()));
    let fetch = |hash| async move {
        let Ok(Ok(Some(body))) = ask_for_body(holder, hash).await else { return false };
        store.take(hash, body, Need::Quorum).await.is_ok()
    };
    let lacking = store.lacking(&Vec::from_iter(frames.map(FrameHeader::hash)));
    let has_bodies =
        stream::iter(lacking).map(fetch).buffer_unordered(BODIES_AT_ONCE).all(std::future::ready);
    (has_bodies.await && !items.is_empty()).then_some(items)
}
