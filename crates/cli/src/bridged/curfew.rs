//! A builder's watch on the portal. It takes payments on a lease that only checkpoints renew, so it also stops if it
//! cannot read Ethereum.

use crate::{cluster_dir::ClusterDir, files};
use anyhow::{Context, Result};
use flotilla_bridge::{Deployment, Leeway, Lookout, unix_time};
use flotilla_builder::Curfew;
use flotilla_protocol::{Params, Slot};
use serde::{Deserialize, Serialize};
use std::{mem::discriminant, path::Path, thread};
use tokio::sync::watch::{Receiver, channel};

const VERSION: u8 = 1;

/// It is saved, which lets a builder start while Ethereum's node is down. Losing it only costs that.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Lease {
    version: u8,
    until: u64,
    last_slot: Slot,
    is_frozen: bool,
}

impl Lease {
    fn of(leeway: Leeway, params: &Params) -> Self {
        let ended = Self { version: VERSION, ..Self::default() };
        match leeway {
            Leeway::Until { time, block, ahead_s } => {
                let ahead = ahead_s * 1000 / params.slot_ms;
                Self {
                    until: time,
                    last_slot: params.first_block.nearest_slot(block).saturating_add(ahead),
                    ..ended
                }
            }
            Leeway::Paused => ended,
            Leeway::Frozen => Self { is_frozen: true, ..ended },
        }
    }

    fn curfew(self, now: u64) -> Curfew {
        match self {
            Self { is_frozen: true, .. } => Curfew::Total,
            Self { until, last_slot, .. } if now < until => Curfew::After(last_slot),
            _ => Curfew::BridgeOnly,
        }
    }
}

pub fn watch(dir: &ClusterDir, data_dir: &Path) -> Result<Receiver<Curfew>> {
    if !super::is_declared(dir)? {
        return Ok(channel(Curfew::Off).1);
    }
    let mut lookout = Lookout::new(Deployment::new(super::config(dir).context("this network has a bridge")?));
    let (file, params) = (data_dir.join("curfew.json"), dir.cluster()?.params);
    let mut lease =
        files::read_json::<Lease>(&file).ok().filter(|it| it.version == VERSION).unwrap_or_default();
    let (sender, receiver) = channel(lease.curfew(unix_time()));
    thread::Builder::new().name("curfew".into()).spawn(move || {
        while !sender.is_closed() {
            let before = lease;
            let leeway = lookout.look().inspect_err(|error| tracing::warn!(%error, "cannot read the portal"));
            lease = leeway.ok().flatten().map_or(before, |leeway| Lease::of(leeway, &params));
            let now = lease.curfew(unix_time());
            match (discriminant(&sender.send_replace(now)) != discriminant(&now)).then_some(now) {
                Some(Curfew::Off | Curfew::After(_)) => {
                    tracing::info!("the bridge's checkpoints are on time")
                }
                Some(Curfew::BridgeOnly) => tracing::error!(
                    "the bridge's checkpoints are late or paused, so only deliveries and withdrawals are taken"
                ),
                Some(Curfew::Total) => tracing::error!("the portal is frozen, so no transaction is taken"),
                None => {}
            }
            if lease != before
                && let Err(error) = files::write_json(&file, &lease)
            {
                tracing::warn!("{error:#}");
            }
            thread::sleep(lookout.pause());
        }
    })?;
    Ok(receiver)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_ends_at_a_time_and_at_a_slot() {
        let first_block = serde_json::from_str("20000000").unwrap();
        let params = Params { slot_ms: 500, first_block, ..Params::default() };
        let lease = |block| Lease::of(Leeway::Until { time: 100, block, ahead_s: 60 }, &params);
        assert_eq!(
            [99, 100].map(|now| lease(20_000_007).curfew(now)),
            [Curfew::After(127), Curfew::BridgeOnly]
        );
        // The portal's checkpoint 0 is empty.
        assert_eq!(lease(0).curfew(99), Curfew::After(120));
        assert_eq!(Lease::of(Leeway::Frozen, &params).curfew(0), Curfew::Total);
    }
}
