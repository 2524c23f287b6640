//! Pushes the log's commits to followers.
//!
//! Those of frames need the leader. The many that follow records use the other voters, which serve only while they keep
//! up with a leader, and leave it to that to say that a follower cannot go on.

use super::{Routes, Shelves, leader::begin_history};
use crate::server::{Voter, guard, stream::check_impasse};
use flotilla_log::{
    ledger::{Ledger, Notice},
    messages::*,
};
use flotilla_net::{Caller, Router};
use flotilla_protocol::{Event, LogIndex};
use futures::{FutureExt, stream};
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

/// About the size of a notice of roots, or of a seal that has its ancestors.
const RECORD_NOTICE_BYTES: usize = 20 << 10;
const PAGE_NOTICES: usize = 512;
/// It outlasts an election, so that one moves few followers.
const LONGEST_WITHOUT_LEADER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Boot(u64, Instant);

impl Boot {
    fn uptime(self, at: Instant) -> Uptime {
        Uptime { boot: self.0, micros: at.duration_since(self.1).as_micros() as u64 }
    }
}

pub(super) fn add(router: Router, voter: Arc<Voter>, shelves: Arc<Shelves>) -> Router {
    let (boot, timed, paged) = (Boot(rand::random(), Instant::now()), voter.clone(), voter.clone());
    Routes(router, voter.clone())
        .add(None, |voter, _, Subscribe { with_frames }| async move {
            let (notices, reached) = replay(&voter, with_frames).await?;
            let is_long = notices.iter().filter(|notice| is_large(notice)).count() > PAGE_NOTICES;
            Ok((if is_long { Vec::new() } else { notices }, reached))
        })
        .0
        .stream_if(
            |_| true,
            move |_, request| pages(paged.clone(), request).map(stream::iter).flatten_stream(),
        )
        .route(move |GetUptime| std::future::ready(timed.lead(|_, _| boot.uptime(Instant::now()))))
        .stream_if(
            |_| true,
            move |caller, request| {
                let (voter, shelves, abridger) = (voter.clone(), shelves.clone(), Abridger::default());
                let pusher = Pusher { voter, shelves, boot, caller, request, abridger, hold: Duration::ZERO };
                stream::unfold(Some(pusher), |pusher| async {
                    let mut pusher = pusher?;
                    let push = pusher.next().await;
                    let goes_on = matches!(push, Ok(Ok(_)));
                    Some((push, goes_on.then_some(pusher)))
                })
            },
        )
}

fn is_large(notice: &Notice) -> bool {
    matches!(notice, Notice::Other(Event::Sealed { .. } | Event::Verified { .. }))
}

type Replay = Result<(Vec<Notice>, Cursor), NotLeader>;

async fn replay(voter: &Voter, with_frames: bool) -> Replay {
    begin_history(voter).await?;
    check_impasse(voter)?;
    let reached = |ledger: &Ledger| Cursor { index: ledger.index(), mark: ledger.mark() };
    voter.read_confirmed(|ledger| (ledger.replay(with_frames), reached(ledger))).await
}

async fn pages(voter: Arc<Voter>, Pages { with_frames }: Pages) -> Vec<Replay> {
    match replay(&voter, with_frames).await {
        Ok((notices, reached)) => {
            notices.chunks(PAGE_NOTICES).map(|page| Ok((page.into(), reached))).collect()
        }
        Err(NotLeader) => vec![Err(NotLeader)],
    }
}

struct Pusher {
    voter: Arc<Voter>,
    shelves: Arc<Shelves>,
    boot: Boot,
    caller: Caller,
    /// Its cursor moves with each push.
    request: Follow,
    abridger: Abridger,
    /// How long to wait for notices. The first push does not.
    hold: Duration,
}

type Notices = Result<(Vec<(LogIndex, Notice)>, Cursor), Gap>;

impl Pusher {
    async fn next(&mut self) -> Result<Push, NotLeader> {
        let notices = if self.request.at_leader { self.as_leader().await } else { self.as_follower().await };
        let (notices, through) = match notices? {
            Ok(notices) => notices,
            Err(gap) => return Ok(Err(gap)),
        };
        (self.request.after, self.hold) = (through, self.request.beat());
        let notices = notices.into_iter().map(|(index, notice)| (index, self.abridger.abridge(notice)));
        let mut news = News { notices: notices.collect(), through, lead: None, status: None };
        if self.request.with_frames {
            news.lead = Some(self.lead()?);
        } else {
            news.status = Some(self.voter.feed.read(|ledger| ledger.status(String::new())));
            // Hundreds of followers of records are woken at once, and frames must not wait behind them.
            let large =
                news.notices.iter().filter(|(_, it)| matches!(it, Abridged::Whole(whole) if is_large(whole)));
            let bytes = large.count() * RECORD_NOTICE_BYTES;
            self.shelves.pacer.pace(bytes).await;
        }
        Ok(Ok(news))
    }

    async fn wait(&self) {
        if !self.hold.is_zero() {
            self.voter
                .feed
                .wait_for_notices(self.request.after.index, self.request.with_frames, self.hold)
                .await;
        }
    }

    async fn as_leader(&self) -> Result<Notices, NotLeader> {
        let (voter, Follow { with_frames, after, .. }) = (&self.voter, self.request);
        voter.lead(|_, _| ())?;
        // A new leader may not have applied all that the follower has seen.
        let is_ahead = |ledger: &Ledger| after.index > ledger.index();
        if !(voter.feed.read(is_ahead) && voter.read_confirmed(is_ahead).await?) {
            self.wait().await;
        }
        voter.confirm_lead().await?;
        let notices = voter.feed.news(after, with_frames);
        if matches!(notices, Err(Gap::OtherHistory)) {
            voter.trust.lose(voter.feed.read(|ledger| guard::loss(ledger, &self.caller.name, after.index)));
        }
        Ok(notices)
    }

    async fn as_follower(&self) -> Result<Notices, NotLeader> {
        let (voter, Follow { with_frames, after, .. }) = (&self.voter, self.request);
        let check = || {
            let is_current = voter.appends.was_current_within(LONGEST_WITHOUT_LEADER);
            (is_current && voter.is_fit_to_lead()).then_some(()).ok_or(NotLeader)
        };
        check()?;
        // The follower may come from a voter that heard of a commit sooner.
        voter.feed.wait_for_notices(after.index.saturating_sub(1), true, IDLE_POLL).await;
        self.wait().await;
        check()?;
        voter.feed.news(after, with_frames).map(Ok).or(Err(NotLeader))
    }

    fn lead(&self) -> Result<Lead, NotLeader> {
        let epoch = self.voter.feed.read(|ledger| ledger.lease().epoch);
        let (silence, acked) =
            self.voter.lead(|presence, acked| (presence.builder_silence(epoch, acked), acked))?;
        // No other voter had been elected at `acked`, so the ledger has every reorg that anyone knew of then.
        let branch = self.voter.feed.read(|ledger| (!ledger.awaits_branch()).then(|| ledger.branch()));
        let branch = branch.filter(|_| self.voter.unsettled().is_empty());
        Ok(Lead { epoch, silence, confirmed: branch.map(|branch| (branch, self.boot.uptime(acked))) })
    }
}
