//! The leader's part in a change of the log's nodes.
//!
//! Voters change one at a time, so a majority of the old meets any majority of the new. A node is a learner while it is
//! being added or removed. So it has the log before it votes, and hears that it no longer does.

use super::{Voter, raft::set_members, routes::write};
use flotilla_log::{
    ledger::{Change, Command, MembersCommand, StoreAddress},
    messages::{CHANGE_LEASE, ChangeNodes, LogNodes, Obstacle, Step, StoreInfo},
};
use flotilla_net::{
    Revocations,
    control::{IsAmong, Ping},
};
use flotilla_protocol::{
    Slot,
    cluster::{FEWEST, VOTERS},
};
use futures::future::join_all;
use std::{collections::BTreeSet, convert::Infallible, time::Duration};
use tokio::time::sleep;

const ASK_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) async fn take(
    voter: &Voter,
    ChangeNodes { version, change, step }: ChangeNodes,
) -> Result<(), Obstacle> {
    let _turn = voter.operating.lock().await;
    let nodes = voter.log_nodes()?;
    let subject =
        nodes.subject(change).ok_or_else(|| Obstacle::Refused("the log has no such node".into()))?;
    let (version, change) = match step {
        Step::End => (version.saturating_add(1), None),
        _ => (version, Some(change)),
    };
    if let Some(change) = change.filter(|change| nodes.version < version && !nodes.has_made(*change)) {
        check(&nodes, change, subject).map_err(Obstacle::Refused)?;
        check_quorum(voter, &nodes, change, None).await.map_err(Obstacle::Refused)?;
        check_room(&nodes, change).map_err(Obstacle::Refused)?;
    }
    // Each step writes this again. Once it is committed, so is whatever an earlier step left on its way.
    record(voter, MembersCommand::Change { version, change, voters: nodes.voters().count() }).await?;
    voter.steps.send_replace(());
    let (name, nodes, mut voters) =
        (&subject.address.name, voter.log_nodes()?, voter.wal.configuration().voters);
    if let (Step::Make(through), Some(change)) = (step, change.filter(|change| !nodes.has_made(*change))) {
        check_quorum(voter, &nodes, change, Some(through)).await.map_err(Obstacle::NotYet)?;
        match change {
            Change::AddVoter(id) => _ = voters.insert(id.into()),
            // It hands over as one that is stopping does.
            Change::RemoveVoter(_) if name == voter.name() => {
                return Err(Obstacle::NotYet(format!("no other voter takes the lead from {name}")));
            }
            Change::RemoveVoter(id) => _ = voters.remove(&id.into()),
            Change::RemoveStore(_) => record(voter, MembersCommand::Retire(name.clone())).await?,
        }
        tracing::info!(node = name, ?change, "changing the log's nodes");
    }
    let learner = match change {
        Some(Change::AddVoter(id) | Change::RemoveVoter(id)) => Some(id.into()),
        _ => None,
    };
    Ok(set_members(voter.leading_raft()?, voters, learner).await?)
}

/// Ends a change whose operator has gone, as that would have. A node that is being removed counts as dead until then.
pub(super) async fn end_abandoned(voter: &Voter) -> Infallible {
    let (mut steps, mut leading) = (voter.steps.subscribe(), voter.leading.subscribe());
    loop {
        tokio::select! {
            biased;
            _ = steps.changed() => continue,
            _ = leading.changed() => continue,
            () = sleep(CHANGE_LEASE) => {}
        }
        if let Ok(LogNodes { version, change: Some(change), .. }) = voter.log_nodes() {
            tracing::warn!(?change, "ending a change of the log's nodes, whose command has stopped");
            _ = take(voter, ChangeNodes { version, change, step: Step::End }).await;
        }
    }
}

pub(super) async fn retire(voter: &Voter, name: String) -> Result<(), Obstacle> {
    let _turn = voter.operating.lock().await;
    let placement = voter.placement();
    let mut holders = placement.holders.iter().filter(|it| !it.shards.is_empty() || !it.target.is_empty());
    if holders.any(|holder| holder.name == name) {
        return Err(Obstacle::Refused(format!(
            "{name} holds shards; run `flotilla shards drain {name}` first"
        )));
    }
    if voter.log_nodes()?.id_of(&name).is_some() {
        return Err(Obstacle::Refused(format!("{name} holds frames")));
    }
    // A new leader may have yet to apply the last retirement.
    voter.read_confirmed(|_| ()).await?;
    check_spare(voter, &name).map_err(Obstacle::Refused)?;
    check_successor(voter, &name).await?;
    record(voter, MembersCommand::Retire(name)).await.inspect(|()| voter.publish_roll())
}

/// The operator's config may be stale, or another node may be leaving at the same time.
fn check_spare(voter: &Voter, name: &str) -> Result<(), String> {
    for (role, fewest) in FEWEST {
        let mut able = voter.with_role(role);
        able.retain(|node| !node.sends_only);
        if able.len() <= fewest && able.iter().any(|node| node.name == name) {
            return Err(format!(
                "too few nodes would be left to do the work of {name}; first start another {role}"
            ));
        }
    }
    Ok(())
}

/// A node that runs must leave its work to another that does.
async fn check_successor(voter: &Voter, name: &str) -> Result<(), Obstacle> {
    let (running, has_heard_all) =
        voter.lead(|presence, _| (presence.attendance.names(), presence.attendance.is_complete()))?;
    for (role, _) in FEWEST {
        let mut able = voter.with_role(role);
        able.retain(|node| !node.sends_only && running.contains(&node.name));
        if matches!(&able[..], [only] if only.name == name) {
            let why = format!("no other {role} runs to do the work of {name}");
            return Err(if has_heard_all { Obstacle::Refused(why) } else { Obstacle::NotYet(why) });
        }
        // A node counts as running for some seconds after it has died.
        if let Some(own) = able.iter().position(|node| node.name == name) {
            able.remove(own);
            let peers = Vec::from_iter(able.iter().map(|node| voter.log.0.contacts.0.peer(node)));
            if !join_all(peers.iter().map(|peer| peer.call(&Ping, ASK_TIMEOUT)))
                .await
                .iter()
                .any(Result::is_ok)
            {
                return Err(Obstacle::NotYet(format!("no other {role} answers to do the work of {name}")));
            }
        }
    }
    Ok(())
}

/// A log with no quorum could not take the entry that reissues a key. The caller holds the turn for changes.
pub(super) async fn check_revocation(voter: &Voter, revocations: &Revocations) -> Result<(), String> {
    let (listed, members) = (honour_revocations(voter), voter.wal.configuration());
    let (listed, question) = (&listed, &IsAmong(revocations.clone()));
    let ask = |other: StoreAddress| async move {
        // Those of its earlier keys may be news too, after a restore.
        let is_hit = !listed.covers(&revocations.of(&other.name))
            && voter.log.0.contacts.peer(&other).call(question, ASK_TIMEOUT).await != Ok(false);
        (other, is_hit)
    };
    let voters = Vec::from_iter(members.addresses().map(|(_, other)| other.clone()));
    let mut left = join_all(voters.into_iter().map(ask)).await;
    left.retain(|(_, is_hit)| !is_hit);
    let count = members.voters.len();
    if left.len() == count {
        return Ok(());
    }
    let answers = join_all(left.iter().map(|(other, _)| voter.rejoin.is_current(other))).await;
    match answers.into_iter().filter(|is_current| *is_current == Some(true)).count() {
        ready if ready >= members.quorum() => Ok(()),
        ready => Err(format!("only {ready} of the {count} voters would be ready, and the log would stop")),
    }
}

/// Gives the log's. A revoked voter that has yet to stop then no longer counts as ready.
fn honour_revocations(voter: &Voter) -> Revocations {
    let listed = voter.feed.read(|ledger| ledger.revocations().clone());
    voter.log.0.contacts.0.revoked.add(&listed);
    listed
}

async fn record(voter: &Voter, command: MembersCommand) -> Result<(), Obstacle> {
    let outcome = write(voter, voter.name(), Command::Members(command)).await?;
    outcome.map(drop).map_err(|rejection| Obstacle::Refused(rejection.to_string()))
}

fn check(nodes: &LogNodes, change: Change, subject: &StoreInfo) -> Result<(), String> {
    let (name, count) = (&subject.address.name, nodes.voters_after(Some(change)).count());
    let hosts = BTreeSet::from_iter(nodes.voters().map(|voter| &voter.address.host));
    Err(match change {
        Change::AddVoter(_) if subject.is_retired => format!("{name} has been removed for good"),
        Change::AddVoter(_) if count > *VOTERS.end() => {
            format!("the log may have at most {} voters", VOTERS.end())
        }
        Change::AddVoter(_) if hosts.len() + 1 == count && hosts.contains(&subject.address.host) => {
            format!("{name} is on another voter's machine, and would fail with it")
        }
        Change::RemoveVoter(_) if count < *VOTERS.start() => {
            format!("the log needs {} voters; add another first", VOTERS.start())
        }
        Change::RemoveStore(_) if subject.votes => {
            format!("{name} votes; run `flotilla voters remove {name}` first")
        }
        _ => return Ok(()),
    })
}

fn check_room(nodes: &LogNodes, change: Change) -> Result<(), String> {
    let is_enough = nodes.is_majority_after(Some(change), |voter| voter.alive && voter.has_room);
    is_enough.then_some(()).ok_or("too few voters would be up, with room for new frames".into())
}

/// Most voters after the change, and any new one, must be ready. Once the change is due, they must also have their
/// listings `through` a final slot. Until then, a new voter need only answer.
async fn check_quorum(
    voter: &Voter,
    nodes: &LogNodes,
    change: Change,
    through: Option<Slot>,
) -> Result<(), String> {
    honour_revocations(voter);
    let voters = Vec::from_iter(nodes.voters_after(Some(change)));
    let answers = join_all(voters.iter().map(|it| voter.rejoin.is_current(&it.address))).await;
    let mut troubles = Vec::new();
    for (other, is_current) in voters.iter().zip(answers) {
        let name = &other.address.name;
        let audited = voter.lead(|presence, _| presence.audited(name)).unwrap_or(0);
        let trouble = match is_current {
            None => format!("{name} does not answer"),
            Some(false) if other.votes || through.is_some() => {
                format!("{name} has not caught up with the log")
            }
            _ if Some(audited) < through => {
                format!("{name} has checked its copies only up to slot {audited}")
            }
            _ => continue,
        };
        if !other.votes {
            return Err(trouble);
        }
        troubles.push(trouble);
    }
    let (count, ready) = (voters.len(), voters.len() - troubles.len());
    if ready > count / 2 {
        return Ok(());
    }
    Err(format!(
        "only {ready} of the {count} voters would be ready, and the log would stop: {}",
        troubles.join(", ")
    ))
}
