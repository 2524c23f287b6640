//! Expected failures, for the manual's known issues.

use crate::{
    gateways::payment,
    harness::{Cluster, Restarted, until},
};
use flotilla_load::dev_accounts;
use flotilla_protocol::rpc::builder::Misbehave;
use std::time::{Duration, Instant};

const SMALL: [&str; 6] = ["--chains", "7", "--slot-ms", "500", "--fault-injection", "--chain-nodes=2"];

fn small(flags: &[&str]) -> Cluster {
    Cluster::up(&[&SMALL, flags].concat())
}

/// Whether it comes true within so many seconds.
fn within(seconds: u64, mut is_true: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + Duration::from_secs(seconds);
    until(
        "the time is up",
        || if is_true() { Some(true) } else { (Instant::now() > deadline).then_some(false) },
    )
}

#[test]
#[should_panic(expected = "K15:")]
fn known_k15_a_transaction_that_killed_a_builder_spares_the_next_though_its_gateway_is_gone() {
    let cluster = small(&["--builders", "1"]);
    let (builder, poison) = (cluster.node("builder-0"), payment(0, 0, 9, 1));
    cluster.arm("builder-0", Misbehave::CrashOn(dev_accounts()[9].address));
    until("the builder has crashed", || {
        (cluster.gateway(1).offer(&poison).is_none() && !builder.is_running()).then_some(())
    });
    cluster.node("gateway-1").kill();

    let mut successor = Restarted::once_stopped(&builder);
    until("the successor serves", || cluster.gateway(0).offer(&payment(1, 0, 2, 1)));
    cluster.arm("builder-0", Misbehave::CrashOn(dev_accounts()[9].address));
    let dies = within(60, || {
        cluster.gateway(0).offer(&poison).is_none() && successor.0.try_wait().unwrap().is_some()
    });
    assert!(!dies, "K15: the successor ran it untried");
}
