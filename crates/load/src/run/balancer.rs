//! The health checks of an ordinary load balancer.

use super::Shared;
use crate::history::GatewayId;
use std::{sync::atomic::Ordering::Relaxed, time::Duration};

const INTERVAL: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(1);

/// Checks one gateway's `/ready` until the run stops. Releases up to 0.6.0 have no such path on this port, and pass.
pub fn check(shared: &Shared, gateway: GatewayId) {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    let agent = ureq::Agent::from(config.timeout_global(Some(TIMEOUT)).build());
    let url = format!("{}/ready", shared.header.gateways[usize::from(gateway)].trim_end_matches('/'));
    while shared.pause(INTERVAL) {
        let passes = agent
            .get(&url)
            .call()
            .is_ok_and(|mut it| it.body_mut().read_to_vec().is_ok() && !it.status().is_server_error());
        if shared.passes_check[usize::from(gateway)].swap(passes, Relaxed) != passes {
            let (seconds, verb) = (shared.now() as f64 / 1e6, if passes { "passes" } else { "fails" });
            shared.progress.news.lock().push(format!("{seconds:.1} s: {url} {verb}"));
        }
    }
}
