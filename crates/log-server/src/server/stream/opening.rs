//! The leader keeps a stream open that names the voters' processes, for as long as it hears a builder.

use super::{ASK_TIMEOUT, GetMember, Member, closing, open_stream, peer};
use crate::server::{Voter, routes::write_once};
use flotilla_commit::{Ledger as _, Place, Process, Stream};
use flotilla_log::{
    ledger::{Command, StreamCommand},
    messages::NotLeader,
};
use flotilla_probe::{Bug, is_planted};
use futures::future::join_all;
use std::{collections::BTreeMap, convert::Infallible, time::Duration};
use tokio::time::{Instant, sleep};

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

pub(in crate::server) async fn keep_open(voter: &Voter) -> Infallible {
    loop {
        sleep(CHECK_MEMBERS).await;
        if voter.lead(|_, _| ()).is_err() || closing::check_impasse(voter).is_ok() {
            voter.streams.impasse.send_if_modified(|impasse| impasse.take().is_some());
        }
        if renew(voter).await.is_err() {
            closing::find_heir(voter).await;
        }
    }
}

async fn renew(voter: &Voter) -> Result<(), NotLeader> {
    let (nodes, open) = (voter.log_nodes()?, open_stream(voter));
    let request = &GetMember(open.as_ref().map(|open| open.id));
    let ask = async |id| (id, async { peer(voter, id)?.call(request, ASK_TIMEOUT).await.ok()? }.await);
    let answers = join_all((0..).zip(&nodes.stores).filter(|(_, it)| it.votes).map(|(id, _)| ask(id))).await;
    let fit = || answers.iter().filter_map(|(_, it)| it.filter(|it| it.is_fit));
    let process = |member: Option<Member>| member.filter(|it| it.is_fit).map(|it| it.process);
    let members = BTreeMap::from_iter(answers.iter().map(|(id, it)| (*id, process(*it))));

    let setback = voter.streams.turn.lock().await;
    let epoch = voter.feed.read(|ledger| ledger.lease().epoch);
    let is_silent = voter.lead(|presence, acked| presence.builder_silence(epoch, acked))? > LONGEST_SILENCE;
    if let Some(open) = open.filter(|open| voter.feed.read(|ledger| ledger.register().takes_from(open.id))) {
        let is_outdated =
            answers.iter().any(|(id, it)| it.is_some_and(|it| it.outdates(open.members.get(id))));
        if is_silent || is_outdated || closing::check_impasse(voter).is_err() {
            closing::close(voter).await?;
        }
    }
    let (next, place) = voter.feed.read(|ledger| (ledger.next_stream(), ledger.place()));
    let is_able = |member: &Member| {
        setback.is_none_or(|Setback(stuck, at)| place.min(member.offered) > stuck && at.elapsed() > REST)
    };
    let can_choose = 2 * fit().filter(is_able).count() > members.len();
    // Appends wait for the opening's commit, and a leader with such a disk would hand over if another were better.
    let can_choose = can_choose && voter.wal.delay() < SLOWEST_SYNC;
    // That bug is in Raft's way of committing, which a stream would hide.
    let can_choose = can_choose && !is_planted(Bug::EarlyEntryAck);
    if let Some(id) = next.filter(|_| can_choose && !is_silent && voter.unsettled().is_empty()) {
        let open = StreamCommand::Open { version: nodes.version, stream: Stream { id, members } };
        _ = write_once(voter, voter.name(), Command::Stream(open)).await?;
    }
    Ok(())
}
