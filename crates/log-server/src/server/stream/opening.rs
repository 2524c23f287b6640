//! The leader keeps a stream open that names the voters' processes, for as long as it hears a builder.

use super::{ASK_TIMEOUT, GetMember, Member, closing, open_stream, peer};
use crate::server::{Voter, routes::write_once};
use flotilla_commit::{Ledger as _, Place, Process, Stream, StreamId};
use flotilla_log::{
    ledger::{Command, StreamCommand},
    messages::NotLeader,
};
use flotilla_probe::{Bug, is_planted};
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

const CHECK_MEMBERS: Duration = Duration::from_millis(100);
/// A builder that has died may have left receipts that it never proposed. A standby's takeover comes sooner.
const LONGEST_SILENCE: Duration = Duration::from_millis(500);
const SLOWEST_SYNC: Duration = Duration::from_millis(500);
/// After a stream that stuck.
const REST: Duration = Duration::from_secs(1);

/// A stream did not accept the item at this place. Another would stick too, until the builder reaches most voters again.
#[derive(Clone, Copy)]
pub(super) struct Setback(pub Place, pub Instant);

impl Member {
    /// Frames wait while a stream is replaced. So one that is only silent stays in it, where it delays nobody.
    fn outdates(self, named: Option<&Option<Process>>) -> bool {
        match named.copied().flatten() {
            Some(named) => named != self.process || self.is_leaving || self.has_stopped,
            None => self.is_fit,
        }
    }
}

/// Questions to the voters. One that is slow to be answered outlasts its round, so that it holds up no other's news.
#[derive(Default)]
struct Polls {
    /// Each with the voter that it asks, and the stream that it names.
    running: JoinSet<(u64, Option<StreamId>, Option<Member>)>,
    unanswered: BTreeSet<u64>,
}

impl Polls {
    /// While no stream is open, it waits for every voter's answer or silence.
    async fn round(
        &mut self,
        voter: &Voter,
        ids: &[u64],
        open: Option<StreamId>,
    ) -> BTreeMap<u64, Option<Member>> {
        for &id in ids.iter().filter(|id| self.unanswered.insert(**id)) {
            let peer = peer(voter, id);
            let ask = async move { peer?.call(&GetMember(open), ASK_TIMEOUT).await.ok()? };
            self.running.spawn(async move { (id, open, ask.await) });
        }
        let mut answers = BTreeMap::new();
        let gather = async {
            while let Some(ended) = self.running.join_next().await {
                let (id, named, answer) = ended.expect("a call does not panic");
                let answer = answer.map(|it| Member { has_stopped: it.has_stopped && named == open, ..it });
                self.unanswered.remove(&id);
                answers.extend(ids.contains(&id).then_some((id, answer)));
            }
        };
        _ = timeout(if open.is_some() { CHECK_MEMBERS } else { 2 * ASK_TIMEOUT }, gather).await;
        answers
    }
}

pub(in crate::server) async fn keep_open(voter: &Voter) -> Infallible {
    let mut polls = Polls::default();
    loop {
        sleep(CHECK_MEMBERS).await;
        if voter.lead(|_, _| ()).is_err() || closing::check_impasse(voter).is_ok() {
            voter.streams.impasse.send_if_modified(|impasse| impasse.take().is_some());
        }
        if renew(voter, &mut polls).await.is_err() {
            polls = Polls::default();
            closing::find_heir(voter).await;
        }
    }
}

async fn renew(voter: &Voter, polls: &mut Polls) -> Result<(), NotLeader> {
    let (nodes, open) = (voter.log_nodes()?, open_stream(voter));
    let ids = Vec::from_iter((0..).zip(&nodes.stores).filter(|(_, it)| it.votes).map(|(id, _)| id));
    let answers = polls.round(voter, &ids, open.as_ref().map(|open| open.id)).await;
    let fit = || answers.values().flatten().copied().filter(|it| it.is_fit);
    let process = |member: Option<Member>| member.filter(|it| it.is_fit).map(|it| it.process);
    let members = BTreeMap::from_iter(answers.iter().map(|(id, it)| (*id, process(*it))));

    let setback = voter.streams.turn.lock().await;
    let epoch = voter.feed.read(|ledger| ledger.lease().epoch);
    let is_silent = voter.lead(|presence, acked| presence.builder_silence(epoch, acked))? > LONGEST_SILENCE;
    // It proposes no frame then, not even those that the stream has chosen.
    let is_full = voter.are_too_many_full()?;
    if let Some(open) = open.filter(|open| voter.feed.read(|ledger| ledger.register().takes_from(open.id))) {
        let is_outdated =
            answers.iter().any(|(id, it)| it.is_some_and(|it| it.outdates(open.members.get(id))));
        if is_silent || is_full || is_outdated || closing::check_impasse(voter).is_err() {
            closing::close(voter).await?;
        }
    }
    let (next, place) = voter.feed.read(|ledger| (ledger.next_stream(), ledger.place()));
    let is_able = |member: &Member| {
        setback.is_none_or(|Setback(stuck, at)| place.min(member.offered) > stuck && at.elapsed() > REST)
    };
    let can_choose = members.len() == ids.len() && 2 * fit().filter(is_able).count() > members.len();
    // Appends wait for the opening's commit, and a leader with such a disk would hand over if another were better.
    let can_choose = can_choose && voter.wal.delay() < SLOWEST_SYNC;
    // That bug is in Raft's way of committing, which a stream would hide.
    let can_choose = can_choose && !is_planted(Bug::EarlyEntryAck);
    if let Some(id) = next.filter(|_| can_choose && !is_silent && !is_full && voter.unsettled().is_empty()) {
        let open = StreamCommand::Open { version: nodes.version, stream: Stream { id, members } };
        _ = write_once(voter, voter.name(), Command::Stream(open)).await?;
    }
    Ok(())
}
