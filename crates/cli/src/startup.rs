//! The progress bar of a starting cluster. It follows one node that is not ready, through genesis and catch-up.

use crate::operator::{NodeState, Operator};
use anyhow::Result;
use flotilla_protocol::cluster::{NodeSpec, Role};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use std::{cell::RefCell, time::Duration};

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(1);
/// After this, a voter's or chain node's reason to wait is printed even where there is no bar to show it.
const QUIET: Duration = Duration::from_secs(10);

pub struct Startup {
    operator: Operator,
    bar: ProgressBar,
    told: RefCell<String>,
}

impl Startup {
    pub fn new(operator: Operator) -> Result<Self> {
        let style = ProgressStyle::with_template("{bar:30} {percent:>3}% {elapsed}  {wide_msg}")?;
        Ok(Self {
            operator,
            told: RefCell::default(),
            bar: ProgressBar::new(100).with_style(style).with_finish(ProgressFinish::AndClear),
        })
    }

    /// Asks the nodes that were started, and redraws the bar.
    pub async fn all_ready(&self, started: &[NodeSpec]) -> bool {
        let mut states = self.operator.node_states().await;
        states.retain(|(node, _)| started.iter().any(|it| it.name == node.name));
        let mut waiting = states.iter().filter(|(_, state)| !state.is_ready());
        let ready = states.len() - waiting.clone().count();
        let Some(&(node, state)) = waiting.next() else { return true };
        let stage = match (node.role, state) {
            (Role::Chain, NodeState::NotReady) if !self.bar.is_hidden() => self.chain_stage(node).await,
            _ => None,
        };
        let share = ready as f64 / states.len() as f64;
        let reason = self.operator.reason(node, state).await;
        if self.bar.is_hidden() && self.bar.elapsed() > QUIET && (node.voter || node.role == Role::Chain) {
            let is_news = |reason: &&String| self.told.replace(reason.to_string()) != **reason;
            reason
                .iter()
                .filter(is_news)
                .for_each(|reason| eprintln!("{} is not ready: {reason}", node.name));
        }
        let stage = stage.or(reason.map(|reason| (format!("not ready: {reason}"), share)));
        let (doing, share) = stage.unwrap_or((state.to_string(), share));
        self.bar.set_position((share * 100.0) as u64);
        self.bar.set_message(format!(
            "{} is {doing}; {ready} of {} nodes are ready",
            node.name,
            states.len()
        ));
        false
    }

    async fn chain_stage(&self, node: &NodeSpec) -> Option<(String, f64)> {
        let request = ureq::get(metrics_url(node)).config().proxy(None).timeout_global(Some(SCRAPE_TIMEOUT));
        let scrape = move || request.build().call().ok()?.body_mut().read_to_string().ok();
        let metrics = tokio::task::spawn_blocking(scrape).await.ok()??;
        let gauge =
            |name| metrics.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<f64>().ok());
        let Some(stored) = gauge("flotilla_chain_final_slot") else {
            return Some(("building genesis".into(), gauge("flotilla_chain_genesis_progress")?));
        };
        let target = self.operator.log().status().await.ok()?.finalized;
        Some((format!("catching up, at slot {stored} of {target}"), stored / target.max(1) as f64))
    }
}

pub fn metrics_url(node: &NodeSpec) -> String {
    format!("http://{}:{}/metrics", node.host, node.metrics_port)
}
