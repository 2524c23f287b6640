//! Reads the clocks from which a builder learns the network's time.

use super::{
    LogClient,
    clocks::{self, Clocks, Sample},
};
use flotilla_net::{Network, control::InspectClock};
use flotilla_protocol::cluster::{Cluster, NodeSpec};
use futures::future::join_all;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TimeError {
    #[error("too few voters tell the time")]
    Unavailable,
    #[error("the time is unknown until these clocks, in Unix seconds, agree: {0}")]
    Disputed(String),
}

pub struct Timekeeper {
    net: Network,
    cluster: Arc<Cluster>,
    clocks: Clocks,
    /// The last time that the clocks gave, and when it was that.
    last: Option<(Duration, Instant)>,
}

impl LogClient {
    /// For builders.
    pub fn timekeeper(&self) -> Timekeeper {
        Timekeeper {
            net: self.0.stores.network.clone(),
            cluster: self.0.cluster.clone(),
            clocks: Clocks::default(),
            last: None,
        }
    }
}

impl Timekeeper {
    /// The time since the Unix epoch. Nodes other than the voters are asked only if those leave a doubt.
    /// While the clocks give no time, it counts on from the last that they gave.
    pub async fn time(&mut self) -> Result<Duration, TimeError> {
        let (asked, voters) = (Instant::now(), crate::voters(&self.cluster).count());
        let mut samples = self.read(|node| node.voter, asked).await?;
        let latest_voter = samples.iter().map(|sample| sample.reading.now).max();
        let latest_voter =
            latest_voter.filter(|_| samples.len() >= voters.min(2)).ok_or(TimeError::Unavailable)?;
        let has_every_voter = samples.len() == voters;
        samples.extend(self.read(|node| node.name == self.net.name(), asked).await?);
        let judged = match self.clocks.judge(&samples, has_every_voter) {
            Some(time) => Ok(time),
            None => {
                let others = self.read(|node| !node.voter && node.name != self.net.name(), asked).await?;
                let heard = [&samples[..], &others].concat();
                let machines = BTreeSet::from_iter(self.cluster.nodes.iter().map(|node| self.machine(node)));
                let time = self.clocks.judge_afresh(&heard, machines.len());
                time.ok_or_else(|| TimeError::Disputed(clocks::describe(&heard)))
            }
        };
        let time = match judged {
            Ok(time) => {
                self.clocks.note(&samples, time);
                self.last = Some((time, asked));
                time
            }
            Err(error) => {
                tracing::warn!("{error}");
                sleep(TIMEOUT).await;
                self.last.map(|(time, at)| time.saturating_add(asked - at)).ok_or(error)?
            }
        };
        // The log takes no seal that is ahead of every voter.
        Ok(time.min(latest_voter).saturating_add(asked.elapsed()))
    }

    /// Each reading is taken back to `origin`, so that they can be compared.
    async fn read(
        &self,
        wanted: impl Fn(&NodeSpec) -> bool,
        origin: Instant,
    ) -> Result<Vec<Sample>, TimeError> {
        let asked = Instant::now();
        let read = async |node: &NodeSpec| {
            let mut reading = match node.name == self.net.name() {
                true => self.net.clock.read(),
                false => self.net.peer(node).call(&InspectClock, TIMEOUT).await.ok()?,
            };
            reading.now = reading.now.saturating_sub(origin.elapsed());
            Some(Sample { name: node.name.clone(), machine: self.machine(node).into(), reading })
        };
        let samples = join_all(self.cluster.nodes.iter().filter(|node| wanted(node)).map(read)).await;
        // A node that was paused meanwhile cannot tell how old its answers are.
        if asked.elapsed() > 2 * TIMEOUT {
            return Err(TimeError::Unavailable);
        }
        Ok(samples.into_iter().flatten().collect())
    }

    /// Nodes on one machine share its clock. Where even voters share machines, each node counts.
    fn machine<'a>(&self, node: &'a NodeSpec) -> &'a str {
        let mut hosts = BTreeSet::new();
        let are_apart = crate::voters(&self.cluster).all(|voter| hosts.insert(&voter.host));
        if are_apart { &node.host } else { &node.name }
    }
}
