//! Tells who leads, and proposes commands to Raft.

use super::Routes;
use crate::server::{
    Voter, reconfigure, seals,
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
        .add(None, |voter, caller, AwaitLead(seen)| async move {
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
            voter.read_confirmed(|ledger| ledger.status(voter.name().into())).await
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
    let write = |command| write(voter, &caller.name, command);
    match last {
        Some(last) => voter.proposer.propose(voter, last, command, write).await,
        None => write(command).await,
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

pub(in crate::server) async fn write(
    voter: &Voter,
    author: &str,
    command: Command,
) -> Result<Outcome, NotLeader> {
    let written = voter.leading_raft()?.client_write(Proposal { author: author.into(), command }).await;
    written.map(|response| response.data).map_err(|_| NotLeader)
}
