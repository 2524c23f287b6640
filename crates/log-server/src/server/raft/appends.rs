//! Raft's appends, of which several may be on their way to one voter, so that an entry never waits for the one before.
//!
//! Calls can pass each other. So one that was sent behind another waits at the voter until Raft has been given that.

use super::{
    LogId, Raft, Types,
    bodies::{self, Commits},
    incarnation::Incarnation,
    network::{Link, TIMEOUT},
};
use crate::server::{Voter, sequence::Sequence};
use flotilla_log::ledger::Clearings;
use flotilla_protocol::{FrameHash, codec, request};
use futures::{
    FutureExt, Stream, StreamExt,
    stream::{self, FusedStream},
};
use openraft::{
    errors::{RPCError, Unreachable},
    raft::{AppendEntriesRequest, AppendResult, StreamAppendError},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};

const APPENDS_AT_ONCE: usize = 8;
/// How much later than the leader another voter may hear of a commit.
const COMMIT_DELAY: Duration = Duration::from_millis(15);

type Request = AppendEntriesRequest<Types>;
type Outcome = Result<AppendResult<Types>, RPCError<Types>>;

#[derive(Serialize, Deserialize)]
pub(super) enum Answer {
    Given(Result<Option<LogId>, StreamAppendError<Types>>, Clearings),
    /// Raft has not seen the append, which needs these [bodies] first.
    Lacks(Vec<FrameHash>),
}

/// The answer has the voter's cleared doubts that its ledger lacks. A quorum had each of those, so the first leader that
/// a quorum follows afterwards knows them all, even if it was away, and no later one has any left to settle.
#[derive(Serialize, Deserialize)]
pub(super) struct Append {
    /// Entries are in the form in which they are stored, since tags would be most of a frame's header.
    #[serde(with = "codec::packed")]
    request: Request,
    /// The append before it had no answer yet.
    is_behind_another: bool,
    /// No earlier process of the voter may answer.
    to: Option<Incarnation>,
    /// How far the leader knows the log to be committed, also from before its start.
    #[serde(default)]
    recalled: Option<LogId>,
}
request!(Append, "raft.append", Option<Answer>);

fn last_of(request: &Request) -> Option<LogId> {
    request.entries.last().map(|entry| entry.log_id).or(request.prev_log_id)
}

/// What a voter has been sent.
#[derive(Default)]
pub(in crate::server) struct Appends {
    /// By term and last entry.
    given: Sequence<(u64, Option<LogId>)>,
    /// When it last had all that a leader had committed.
    current_at: Mutex<Option<Instant>>,
    commits: Commits,
}

impl Appends {
    pub fn was_current_within(&self, time: Duration) -> bool {
        self.current_at.lock().is_some_and(|at| at.elapsed() < time)
    }
}

pub(super) async fn receive(voter: Arc<Voter>, raft: Raft, append: Append) -> Option<Answer> {
    let (Append { request, is_behind_another, to, recalled }, Appends { given, current_at, commits }) =
        (append, &voter.appends);
    let (term, last, committed) = (request.vote.leader_id.term, last_of(&request), request.leader_commit);
    if !voter.rejoin.incarnations.answers_for(to) {
        return None;
    }
    let lacking = commits.lacking(&voter.wal, &request, recalled).await;
    if !lacking.is_empty() {
        return Some(Answer::Lacks(lacking));
    }
    if is_behind_another && !given.reaches((term, request.prev_log_id), TIMEOUT).await {
        return None;
    }
    let result =
        match given.run((term, last), voter.rejoin.admit(request.vote, raft.append_entries(request))).await {
            Ok(result) => result.ok()?.map_err(Into::into),
            Err(later) => Err(StreamAppendError::HigherVote(later)),
        };
    if result.is_err() {
        given.reset();
    } else if last >= committed {
        *current_at.lock() = Some(Instant::now());
    }
    Some(Answer::Given(result, voter.unsettled()))
}

/// Each of the appends `ahead` of it may take a sync of its own.
pub(super) async fn send(link: &Link, request: Request, ahead: u32) -> Outcome {
    let (recalled, limit) = (link.wal().committed(), TIMEOUT * (1 + ahead));
    let append = Append { request, is_behind_another: ahead > 0, to: link.newest(), recalled };
    let mut answer = link.call(&append, limit).await?;
    if let Answer::Lacks(frames) = &mut answer
        && bodies::supply(link, std::mem::take(frames), limit).await
    {
        answer = link.call(&append, limit).await?;
    }
    let Answer::Given(result, unsettled) = answer else {
        return Err(Unreachable::from_string("the voter does not take a frame's body").into());
    };
    link.trust().clear(&unsettled);
    Ok(result.map_err(Into::into))
}

/// Gives the outcomes in order, up to the first that does not acknowledge its whole request.
pub(super) fn send_all<'a>(
    link: &'a Link,
    requests: impl Stream<Item = Request> + Send + Unpin + 'static,
) -> impl Stream<Item = Outcome> + Send + 'a {
    let unanswered = Arc::new(());
    let call = move |request| {
        let (last, ahead, counted) =
            (last_of(&request), Arc::strong_count(&unanswered) - 1, unanswered.clone());
        send(link, request, ahead as u32).map(move |outcome| {
            drop(counted);
            (matches!(outcome, Ok(Ok(acked)) if acked == last), outcome)
        })
    };
    let calls = stream::unfold(requests.fuse(), next_worth_sending).map(call).buffered(APPENDS_AT_ONCE);
    stream::unfold(Some(calls.boxed()), |calls| async {
        let mut calls = calls?;
        let (is_whole, outcome) = calls.next().await?;
        Some((outcome, is_whole.then_some(calls)))
    })
}

/// Raft follows each entry with a request that only says that it is committed. That would double the calls, and the
/// next entry says the same. So it waits a little to be replaced. A heartbeat or a probe is the last of its stream,
/// and does not wait.
async fn next_worth_sending<S: FusedStream<Item = Request> + Unpin>(mut requests: S) -> Option<(Request, S)> {
    let (mut request, deadline) = (requests.next().await?, Instant::now() + COMMIT_DELAY);
    while request.entries.is_empty()
        && let Ok(Some(next)) = timeout_at(deadline, requests.next()).await
    {
        request = next;
    }
    Some((request, requests))
}
