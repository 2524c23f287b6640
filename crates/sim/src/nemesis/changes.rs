//! What an operator does to a running network while the faults go on: stops and settings.

use super::super::{
    scenario::{FAULTS, Random, pick},
    world::Member,
};
use super::{CALL_TIMEOUT, Nemesis, POLL};
use flotilla_load::history::{FaultNote, Item, Micros};
use flotilla_log::Change;
use flotilla_protocol::Rules;
use rand::RngExt;
use std::time::Duration;
use tokio::time::{sleep, sleep_until, timeout};

impl Nemesis<'_> {
    pub(super) async fn operate(&self, mut random: Random) {
        sleep_until(self.origin + Duration::from_secs_f64(FAULTS.start)).await;
        if self.world.cluster.params.rules < Rules::NEWEST {
            return self.restart_all().await;
        }
        while self.origin.elapsed().as_secs_f64() < FAULTS.end {
            match random.random_range(0..4) {
                0 => _ = self.restart(pick(&mut random, &Vec::from_iter(&self.world.members))).await,
                1 => self.pause(Duration::from_millis(random.random_range(0..1000))).await,
                _ => self.set_params(&mut random).await,
            }
            sleep(Duration::from_millis(random.random_range(0..3000))).await;
        }
    }

    async fn restart_all(&self) {
        for member in &self.world.members {
            while !self.restart(member).await {
                sleep(POLL).await;
            }
            while self.world.unready().contains(&&*member.spec.name) {
                sleep(POLL).await;
            }
        }
    }

    /// As by SIGTERM. False if a fault has the node.
    async fn restart(&self, member: &Member) -> bool {
        if !self.broken.lock().insert(member.host) {
            return false;
        }
        let builds = self.parts().await.builder.as_ref() == Some(&member.spec.name);
        let start = self.now();
        tracing::info!("CHANGE stop {}", member.spec.name);
        member.stop().await;
        self.world.start(member);
        self.broken.lock().remove(&member.host);
        self.note("stop", if builds { "builder" } else { "" }, &member.spec.name, start, start);
        true
    }

    async fn set_params(&self, random: &mut Random) {
        // A rival is paid fees while it sends.
        let recipients = [None, Some(self.world.population.rival(0).address)];
        let changes = [
            Change::BaseFee(pick(random, &[0, 7, 3_000_000])),
            Change::FeeRecipient(pick(random, &recipients)),
            Change::SlotGasLimit(pick(random, &[1, 2]) * self.world.cluster.params.slot_gas_limit),
        ];
        let (start, outcome) =
            (self.now(), timeout(CALL_TIMEOUT, self.world.log.change_settings(&changes)).await);
        tracing::info!("CHANGE settings: {outcome:?}");
        self.note("set_params", "", "", start, start);
    }

    async fn pause(&self, lasting: Duration) {
        let start = self.now();
        self.set_paused(true).await;
        let applied = self.now();
        sleep(lasting).await;
        self.note("pause_sends", "", "", start, applied);
        // A fault may delay the resumption, and until then the network may be paused or not.
        let start = self.now();
        self.set_paused(false).await;
        self.note("pause_sends", "", "", start, self.now());
    }

    async fn set_paused(&self, paused: bool) {
        let log = &self.world.log;
        let attempt = async || log.slot_with(log.change_settings(&[Change::Paused(paused)]).await?).await;
        while attempt().await.is_err() {
            sleep(POLL).await;
        }
        tracing::info!("CHANGE paused: {paused}");
    }

    fn note(&self, kind: &str, target: &str, node: &str, start: Micros, applied: Micros) {
        let (kind, target, node, undone) = (kind.into(), target.into(), node.into(), Some(self.now()));
        let note = FaultNote { kind, target, node, start, applied, undone, reorgs: false };
        self.history.lock().push(Item::Fault(note));
    }
}
