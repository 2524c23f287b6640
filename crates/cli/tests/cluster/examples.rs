//! The viem scripts, which check their own results. `tests/install` installs their packages.

use crate::harness::{Cluster, exits};
use std::{path::Path, process::Command};

#[test]
fn stock_viem_crosses_chains_and_every_example_runs() {
    let cluster = Cluster::up(&["--slot-ms", "500", "--chain-id-base", "1900000000"]);
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    // As `up` prints it.
    let url = cluster.url(0) + "/";
    for script in [
        "tests/swap-settle-fee.mjs",
        "examples/swap-settle-fee/main.mjs",
        "examples/token/main.mjs",
        "examples/flash-loan/main.mjs",
        "examples/order-book/main.mjs",
    ] {
        exits(0, Command::new("node").arg(repository.join(script)).arg(&url));
    }
}
