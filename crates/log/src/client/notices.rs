//! Keeps a stream of the log's notices open, at whichever voter should serve it.

use super::{LogClient, leader::Leader};
use crate::{
    ledger::Notice,
    messages::{Abridger, Cursor, Follow, Gap, Lead, News, NotLeader, Push},
};
use flotilla_net::{Peer, Subscription};
use flotilla_protocol::LogIndex;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// How long past its due time a push of the leader's may be before a search starts, and before the stream is given up.
const LEADER_PATIENCE: Duration = Duration::from_millis(150);
const LEADER_TIMEOUT: Duration = Duration::from_secs(2);
/// Another voter's stream is given up sooner, since any other will do.
const VOTER_TIMEOUT: Duration = Duration::from_millis(500);
/// A follower of records turns to the leader once this many other voters have failed it in a row, and stays this long.
const VOTERS_TRIED: usize = 2;
const STAY_AT_LEADER: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(25);

pub(super) struct Notices<'a> {
    log: &'a LogClient,
    request: Follow,
    stream: Option<Stream>,
    /// Picks among the voters that do not lead.
    turn: usize,
    failures: usize,
}

struct Stream {
    voter: Peer,
    /// Since its first push.
    pushes: Option<Subscription<Result<Push, NotLeader>>>,
    abridger: Abridger,
    opened: Instant,
}

impl<'a> Notices<'a> {
    pub fn new(log: &'a LogClient, with_frames: bool, after: Cursor) -> Self {
        let request = Follow { with_frames, after, at_leader: with_frames };
        Self { log, request, stream: None, turn: log.0.stores.salt, failures: 0 }
    }

    /// Waits for as long as no voter serves.
    pub async fn next(&mut self) -> Result<(Vec<(LogIndex, Notice)>, Option<Lead>), Gap> {
        let leader = &self.log.0.leader;
        leader.seen.lock().0 = Some(self.request.after);
        loop {
            let mut stream = self.stream.take().unwrap_or_else(|| self.choose());
            if let Some(News { notices, through, lead, status }) =
                stream.next(leader, &self.request).await.transpose()?
                && let Some(notices) = notices
                    .into_iter()
                    .map(|(index, it)| Some((index, stream.abridger.restore(it)?)))
                    .collect()
            {
                let Follow { with_frames, at_leader, .. } = self.request;
                let stays = with_frames || !at_leader || stream.opened.elapsed() < STAY_AT_LEADER;
                (self.request.after, self.failures, self.stream) = (through, 0, stays.then_some(stream));
                if status.is_some() {
                    self.log.0.pushed_status.send_replace(status);
                }
                return Ok((notices, lead));
            }
            if !self.request.at_leader {
                (self.turn, self.failures) = (self.turn + 1, self.failures + 1);
            } else if leader.is(&stream.voter) && leader.finds(&stream.voter).await {
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    fn choose(&mut self) -> Stream {
        let (leader, voters) = (self.log.0.leader.last_known(), self.log.0.contacts.voters());
        let others = Vec::from_iter(voters.iter().filter(|voter| voter.name() != leader.name()));
        self.request.at_leader = self.request.with_frames || self.failures >= VOTERS_TRIED.min(others.len());
        let voter = if self.request.at_leader { leader } else { others[self.turn % others.len()].clone() };
        Stream { voter, pushes: None, abridger: Abridger::default(), opened: Instant::now() }
    }
}

impl Stream {
    /// `None` if it is of no more use.
    async fn next(&mut self, leader: &Leader, request: &Follow) -> Option<Push> {
        let limit = request.beat() + if request.at_leader { LEADER_TIMEOUT } else { VOTER_TIMEOUT };
        let push = async {
            let pushes = match &mut self.pushes {
                Some(pushes) => pushes,
                none => none.insert(self.voter.subscribe(request, limit).await.ok()?),
            };
            pushes.next(limit).await.ok()??.ok()
        };
        tokio::select! {
            biased;
            push = push => push,
            () = leader.replaced(&self.voter, request.beat() + LEADER_PATIENCE), if request.at_leader => None,
        }
    }
}
