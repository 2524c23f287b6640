//! Tells who leads, and proposes commands to Raft.

use super::Routes;
use crate::server::{
    Voter, reconfigure, seals, stream,
    trust::{branch_offset, unused_branch},
};
use flotilla_log::{
    ledger::{Command, Ledger, Outcome, Proposal, Rejection},
    messages::*,
};
use flotilla_net::{Caller, Router};
use flotilla_protocol::cluster::Role;
use std::sync::Arc;
use tokio::time::timeout;

pub(super) fn add(router: Router, voter: Arc<Voter>) -> Router {
    Routes(router, voter)
        .add(None, |voter, caller, AwaitLead(seen, chosen)| async move {
            voter.streams.hear_witness(&caller, chosen);
            seen.into_iter().for_each(|seen| voter.trust.hear(&caller.name, seen));
            _ = timeout(IDLE_POLL, voter.leading.subscribe().wait_for(|leading| *leading)).await;
            voter.log_nodes().map_err(|NotLeader| voter.rejoin.candidates())
        })
        .add(None, |voter, caller, Propose { command, after }| async move {
            if !may_propose(&caller, &command) {
                return Ok(Err(Rejection::Forbidden));
            }
            if let Some(after) = after {
                voter.lead(|_, _| ())?;
                voter.proposer.let_in(after).await;
            }
            propose(&voter, &caller, command).await
        })
        .add(None, |voter, _, GetStatus| async move {
            begin_history(&voter).await?;
            stream::check_impasse(&voter)?;
            let mut status = voter.read_confirmed(|ledger| ledger.status(voter.name().into())).await?;
            status.has_unarchived_priorities = voter.copied_priorities.lacks(&status.priorities);
            Ok(status)
        })
        .add(None, |voter, _, GetCommitted| async move {
            begin_history(&voter).await?;
            stream::committed(&voter).await
        })
        .0
}

fn may_propose(caller: &Caller, command: &Command) -> bool {
    match command {
        Command::TakeEpoch { .. } | Command::Append { .. } => caller.role == Some(Role::Builder),
        Command::Verdicts(_) | Command::Share(_) | Command::Reject { .. } => {
            caller.role == Some(Role::Verifier)
        }
        Command::Reorg { .. } | Command::Place(_) | Command::Configure(_) => caller.is_operator(),
        Command::Revoke(_) | Command::Prioritise(..) => caller.is_operator(),
        Command::Archived(_) => caller.role == Some(Role::Log),
        Command::Join(_)
        | Command::Members(_)
        | Command::JumpTime(_)
        | Command::Branch { .. }
        | Command::Reopen(_)
        | Command::Cutover { .. }
        | Command::Stream(_)
        | Command::Begin(_) => false,
    }
}

pub(in crate::server) async fn propose(
    voter: &Voter,
    caller: &Caller,
    command: Command,
) -> Result<Outcome, NotLeader> {
    if let Err(rejection) = command.check_size() {
        return Ok(Err(rejection));
    }
    if let Command::Append { epoch, .. } = command
        && voter.feed.read(|ledger| ledger.is_holder(&caller.name, epoch))
    {
        voter.lead(|presence, _| presence.hear_builder(epoch))?;
    }
    if let Command::Append { items, .. } = &command
        && let Err(rejection) = seals::vet(voter, items).await?
    {
        return Ok(Err(rejection));
    }
    begin_history(voter).await?;
    let mut _turn = None;
    if let Command::Revoke(revocations) = &command {
        // The operator has made sure of a quorum only without the keys that it knew to be revoked.
        _turn = Some(voter.operating.lock().await);
        if !voter.read_confirmed(|ledger| revocations.covers(ledger.revocations())).await? {
            return Ok(Err(Rejection::Invalid("another key has just been revoked".into())));
        }
        if let Err(reason) = reconfigure::check_revocation(voter, revocations).await {
            return Ok(Err(Rejection::Invalid(reason)));
        }
    }
    let last = match &command {
        Command::Append { epoch, items } => items.last().map(|item| ItemPlace::of(*epoch, item)),
        _ => None,
    };
    match last {
        Some(last) => voter.proposer.propose(voter, &caller.name, last, command).await,
        None => write(voter, &caller.name, command).await,
    }
}

/// After a doubt the log begins a history, and leaves a restored or vouched branch, before anyone sees its open slot.
/// Only then does it leave old rules, since that may seal the slot.
pub(super) async fn begin_history(voter: &Voter) -> Result<(), NotLeader> {
    if voter.feed.read(Ledger::awaits_branch) {
        let (least, offset) = (unused_branch(), branch_offset());
        _ = write(voter, voter.name(), Command::Branch { least, offset }).await?;
    }
    let unsettled = voter.unsettled();
    if !unsettled.is_empty() {
        _ = write(voter, voter.name(), Command::Begin(unsettled)).await?;
    }
    if voter.feed.read(Ledger::awaits_cutover) {
        let salt = rand::random::<[u8; 32]>().into();
        write(voter, voter.name(), Command::Cutover { salt }).await?.expect("the ledger takes its own seal");
    }
    Ok(())
}

/// Closes a stream that is in the way.
pub(in crate::server) async fn write(
    voter: &Voter,
    author: &str,
    command: Command,
) -> Result<Outcome, NotLeader> {
    let mut outcome = Err(Rejection::OtherStream);
    if !voter.feed.read(|ledger| ledger.stream_bars(author, &command)) {
        outcome = write_once(voter, author, command.clone()).await?;
    }
    while outcome == Err(Rejection::OtherStream) {
        outcome = Box::pin(stream::close_for(voter, author, command.clone())).await?;
    }
    Ok(outcome)
}

/// It gives Raft the command at its first poll.
pub(in crate::server) async fn write_once(
    voter: &Voter,
    author: &str,
    command: Command,
) -> Result<Outcome, NotLeader> {
    let written = voter.leading_raft()?.client_write(Proposal { author: author.into(), command }).await;
    written.map(|response| response.data).map_err(|_| NotLeader)
}
