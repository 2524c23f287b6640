//! A builder's watch on the portal. It takes payments on a lease that only checkpoints renew, so it also stops if it
//! cannot read Ethereum.

use crate::{cluster_dir::ClusterDir, files};
use anyhow::{Context, Result};
use flotilla_bridge::{Deployment, Leeway, unix_time};
use flotilla_builder::Curfew;
use serde::{Deserialize, Serialize};
use std::{path::Path, thread, time::Duration};
use tokio::sync::watch::{Receiver, channel};

const INTERVAL: Duration = Duration::from_secs(2);
const VERSION: u8 = 1;

/// It lets a builder start while Ethereum's node is down. Losing it only costs that.
#[derive(Serialize, Deserialize)]
struct Saved {
    version: u8,
    until: u64,
}

pub fn watch(dir: &ClusterDir, data_dir: &Path) -> Result<Receiver<Curfew>> {
    if !dir.cluster()?.bridge && !super::config_file(dir).exists() {
        return Ok(channel(Curfew::Off).1);
    }
    let deployment = Deployment::new(super::config(dir).context("this network has a bridge")?);
    let file = data_dir.join("curfew.json");
    let saved = files::read_json::<Saved>(&file).ok().filter(|saved| saved.version == VERSION);
    let mut leeway = Leeway::Until(saved.map_or(0, |saved| saved.until));
    let (sender, receiver) = channel(curfew(leeway, unix_time()));
    thread::Builder::new().name("curfew".into()).spawn(move || {
        while !sender.is_closed() {
            let before = leeway;
            leeway = deployment
                .leeway()
                .inspect_err(|error| tracing::warn!(%error, "cannot read the portal"))
                .unwrap_or(before);
            let now = curfew(leeway, unix_time());
            metrics::gauge!("flotilla_builder_curfew").set(f64::from(now as u8));
            match (sender.send_replace(now) != now).then_some(now) {
                Some(Curfew::Off) => tracing::info!("the bridge's checkpoints are on time"),
                Some(Curfew::BridgeOnly) => tracing::error!(
                    "the bridge's checkpoints are late, so only deliveries and withdrawals are taken"
                ),
                Some(Curfew::Total) => tracing::error!("the portal is frozen, so no transaction is taken"),
                None => {}
            }
            let until = if let Leeway::Until(until) = leeway { until } else { 0 };
            if leeway != before
                && let Err(error) = files::write_json(&file, &Saved { version: VERSION, until })
            {
                tracing::warn!("{error:#}");
            }
            thread::sleep(INTERVAL);
        }
    })?;
    Ok(receiver)
}

fn curfew(leeway: Leeway, now: u64) -> Curfew {
    match leeway {
        Leeway::Until(end) if now < end => Curfew::Off,
        Leeway::Until(_) => Curfew::BridgeOnly,
        Leeway::Frozen => Curfew::Total,
    }
}
