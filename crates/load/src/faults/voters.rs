//! Changes the log's voters, as an operator does to move them.

use super::{FaultError, Injector};
use crate::{
    history::{Item, Micros},
    workload::Fault,
};
use flotilla_log::{
    ChangeError, LogClient,
    ledger::Change::{AddVoter, RemoveVoter},
};

/// Takes the leader's vote away, and gives one to a log node that has none. With no such node, the leader gets it back.
pub async fn replace_leader(log: &LogClient) -> Result<(), ChangeError> {
    let asking = async { tokio::try_join!(log.log_nodes(), log.status()) };
    let (nodes, status) = asking.await.map_err(|error| ChangeError::Refused(error.to_string()))?;
    let leader = nodes.id_of(&status.leader).expect("the leader is a log node");
    let changes = match (0..).zip(&nodes.stores).find(|(_, node)| node.alive && !node.votes) {
        Some((spare, _)) => [AddVoter(spare), RemoveVoter(leader)],
        None => [RemoveVoter(leader), AddVoter(leader)],
    };
    for change in changes {
        log.change_nodes(change).await?;
    }
    Ok(())
}

impl Injector<'_> {
    pub(super) async fn change_voters(&self, fault: &Fault, at: Micros) -> Result<(), FaultError> {
        let mut note = self.begin(fault, at, None).await;
        replace_leader(&self.log).await?;
        note.undone = Some(self.shared.now());
        self.announce(format_args!("the voters have changed"));
        Ok(self.shared.history.write(&[Item::Fault(note)])?)
    }
}
