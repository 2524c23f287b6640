//! A chain node that runs through a restore, cut off from the others.

use crate::{
    gateways::payment,
    harness::{Cluster, Restarted, exits, flotilla, slot_of, until},
};
use flotilla_load::{dev_accounts, run::Http};
use serde_json::{Value, json};
use std::{
    fs, io,
    net::{Shutdown, TcpListener, TcpStream},
    process::Command,
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

/// Passes connections on to ports of this machine, until it is cut.
#[derive(Clone)]
struct Link(Arc<Mutex<Option<Vec<TcpStream>>>>);

impl Link {
    fn new() -> Self {
        Self(Arc::new(Some(Vec::new()).into()))
    }

    /// The port that stands for `port`.
    fn to(&self, port: u16) -> u16 {
        let (listener, link) = (TcpListener::bind("127.0.0.1:0").unwrap(), self.clone());
        let own = listener.local_addr().unwrap().port();
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let (Some(open), Ok(far)) =
                    (&mut *link.0.lock().unwrap(), TcpStream::connect(("127.0.0.1", port)))
                else {
                    continue;
                };
                for (from, to) in [(&near, &far), (&far, &near)] {
                    let [mut from, mut to] = [from, to].map(|stream| stream.try_clone().unwrap());
                    thread::spawn(move || io::copy(&mut from, &mut to));
                }
                open.extend([near, far]);
            }
        });
        own
    }

    fn cut(&self) {
        self.0.lock().unwrap().take().unwrap().iter().for_each(|stream| _ = stream.shutdown(Shutdown::Both));
    }
}

/// Runs a node from a copy of the directory, in which `port_of` has changed the nodes' ports.
fn run_apart(cluster: &Cluster, name: &str, port_of: impl Fn(&str, u16) -> u16) -> Restarted {
    let (dir, node) = (cluster.dir.path(), cluster.node(name));
    node.kill();
    until("it has stopped", || (!node.is_running()).then_some(()));
    let apart = dir.join(format!("apart-{name}"));
    fs::create_dir(&apart).unwrap();
    let files = ["genesis.json", "population.json", "keys"].map(|file| dir.join(file));
    exits(0, Command::new("cp").arg("-r").args(files).arg(&apart));
    let mut config: toml::Table = fs::read_to_string(dir.join("config.toml")).unwrap().parse().unwrap();
    for node in config["nodes"].as_array_mut().unwrap() {
        let [port, metrics_port] = ["port", "metrics_port"].map(|key| node[key].as_integer().unwrap() as u16);
        let other = node["name"].as_str().unwrap();
        let metrics_port = if other == name { metrics_port + 50 } else { metrics_port };
        node["port"] = i64::from(port_of(other, port)).into();
        node["metrics_port"] = i64::from(metrics_port).into();
    }
    fs::write(apart.join("config.toml"), config.to_string()).unwrap();
    Restarted(flotilla(&["node", "--name", name, "--dir"]).arg(apart).spawn().unwrap())
}

#[test]
fn a_chain_node_that_is_cut_off_through_a_restore_is_not_believed() {
    let mut cluster =
        Cluster::up(&["--chains", "7", "--slot-ms", "500", "--chain-nodes=2", "--state-slots", "4096"]);
    let (dir, link) = (cluster.dir.path().to_owned(), Link::new());
    let final_slot = |cluster: &Cluster| cluster.status()["final_slot"].as_u64();
    // Any node that it could still call would pass its port on to the voters, which would then find it ahead, and stop.
    let _stale = run_apart(
        &cluster,
        "chain-0",
        |name, port| {
            if name == "chain-0" { port + 50 } else { link.to(port) }
        },
    );
    let mut stale = cluster.node("chain-0").clone();
    let mut metrics: url::Url = stale.metrics.parse().unwrap();
    metrics.set_port(metrics.port().map(|port| port + 50)).unwrap();
    // A copy that it took later would have no state of the payment's slot.
    until("it has its shards", || ureq::get(metrics.join("/ready").unwrap().as_str()).call().ok());
    stale.metrics = metrics.into();
    let (signed, gateway) = (payment(0, 0, 1, 1), cluster.gateway(0));
    until("there is a history", || (cluster.status()["archived_slot"].as_u64()? > 3).then_some(()));
    let slot = slot_of(&until("it has a receipt", || gateway.offer(&signed)));
    until("it is final", || (final_slot(&cluster)? >= slot).then_some(()));
    until("the node has heard that", || {
        (stale.metric("flotilla_chain_final_slot")? >= slot as f64).then_some(())
    });
    link.cut();

    assert!(cluster.stop());
    fs::remove_dir_all(dir.join("data")).unwrap();
    for folder in fs::read_dir(dir.join("archive")).unwrap().flatten() {
        (slot..slot + 1_000)
            .for_each(|slot| _ = fs::remove_file(folder.path().join(format!("{slot:012}.record"))));
    }
    exits(0, &mut cluster.command(&["restore"]));
    cluster.resume(&[]);
    // A gateway holds the last 16 final slots itself.
    until("the slot is old", || (final_slot(&cluster)? > slot + 20).then_some(()));
    // Not by the node's own port, which the log may come to record as one that chain-0 has left.
    let _gateway =
        run_apart(
            &cluster,
            "gateway-1",
            |name, port| {
                if name == "chain-0" { Link::new().to(port + 50) } else { port }
            },
        );
    let (gateway, params) = (
        Http::new(&cluster.url(1), Duration::from_secs(30)),
        json!([dev_accounts()[0].address, format!("{slot:#x}")]),
    );
    until("it serves", || cluster.gateway(1).answers().then_some(()));
    cluster.node("chain-1").kill();
    until("the gateway refuses the only node left", || {
        match gateway.call::<Value>(Some(signed.home), "eth_getTransactionCount", params.clone()) {
            Ok(count) => assert_eq!(count, "0x0", "a final block's state has a payment that was given up"),
            Err(error) if error.to_string().contains("is not the log's") => return Some(()),
            Err(error) => eprintln!("{error}"),
        }
        None
    });
}
