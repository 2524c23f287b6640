//! What a new network takes from the user's own Foundry.

use crate::local::LOOPBACK;
use alloy_primitives::{B256, Bytes, b256, keccak256};
use anyhow::{Context, Result, ensure};
use flotilla_bridge::{Network, Node};
use flotilla_protocol::genesis::CREATE2_FACTORY;
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::json;
use std::{
    io::{BufRead, BufReader},
    os::unix::process::CommandExt,
    process::{ChildStdout, Command, Stdio},
    sync::mpsc,
    time::Duration,
};

/// `forge script` makes salted creations only through a factory whose code has this hash.
const FACTORY_HASH: B256 = b256!("0x2fa86add0aed31f33a762c9d88e807c475bd51d0f52bd0955754b2608f7e4989");
const START_TIMEOUT: Duration = Duration::from_secs(10);

/// That code, from an anvil that runs for a moment. `None` if there is none on the `PATH`.
pub fn factory() -> Option<Bytes> {
    let mut command = Command::new("anvil");
    command.args(["--host", LOOPBACK, "--port", "0"]).stdin(Stdio::null()).stdout(Stdio::piped());
    // npm's `anvil` is a launcher, whose child must end too.
    let mut anvil = command.process_group(0).spawn().ok()?;
    let code = read_factory(anvil.stdout.take()?);
    _ = kill_process_group(Pid::from_child(&anvil), Signal::KILL);
    _ = anvil.wait();
    code.inspect_err(|error| eprintln!("This network lacks Foundry's own CREATE2 factory: {error:#}")).ok()
}

fn read_factory(output: ChildStdout) -> Result<Bytes> {
    let (found, address) = mpsc::channel();
    // It reads to the end, because anvil panics if it cannot print.
    std::thread::spawn(move || {
        for line in BufReader::new(output).lines().map_while(Result::ok) {
            line.strip_prefix("Listening on ").inspect(|address| _ = found.send(format!("http://{address}")));
        }
    });
    let url = address.recv_timeout(START_TIMEOUT).ok().context("anvil did not start")?;
    let code =
        Node::new(Network::Ethereum, url).request("eth_getCode", json!([CREATE2_FACTORY, "latest"]))?;
    ensure!(keccak256::<&Bytes>(&code) == FACTORY_HASH, "anvil has another one");
    Ok(code)
}
