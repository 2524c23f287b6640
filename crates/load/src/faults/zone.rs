//! Takes a whole zone away. Its nodes fall silent without closing their connections, as in a power cut.

use super::{FaultError, Injector, process::Process, rolling::target_of};
use crate::{
    history::{Item, Micros},
    workload::{Fault, FaultKind, Target},
};
use flotilla_net::control::Probe;
use futures::future::try_join_all;

impl Injector<'_> {
    /// The history gets one `pause` for each node of the target's zone that no other fault has.
    pub(super) async fn lose_zone(&self, turn: u64, fault: &Fault, at: Micros) -> Result<(), FaultError> {
        let target = self.aim(turn, fault.target.unwrap_or(Target::Builder)).await?.node;
        let status = &self.log.status().await?;
        let nodes = self.operator.cluster.nodes.iter().filter(|node| node.zone == target.zone);
        let nodes =
            Vec::from_iter(nodes.filter(|node| self.broken.lock().insert(&node.name) || *node == target));
        let losing = nodes.into_iter().map(|node| async move {
            let pid = self.operator.call(node, &Probe).await?.pid;
            let process = Process::find(&self.operator.local, &node.name, pid)?;
            let pause = Fault { kind: FaultKind::Pause, target: target_of(node, status), ..*fault };
            let mut note = self.begin(&pause, at, Some(node)).await;
            let paused = process.pause()?;
            self.sleep_until(self.undo_time(fault, &note)).await;
            process.kill()?;
            drop(paused);
            process.restart(FaultKind::Kill).await?;
            note.undone = Some(self.shared.now());
            self.broken.lock().remove(node.name.as_str());
            Ok::<_, FaultError>(Item::Fault(note))
        });
        let notes = try_join_all(Vec::from_iter(losing)).await?;
        self.announce(format_args!("the zone is back"));
        Ok(self.shared.history.write(&notes)?)
    }
}
