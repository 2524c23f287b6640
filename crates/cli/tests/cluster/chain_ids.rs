//! Each network has its own chain ids.

use crate::{
    directory::Plan,
    harness::{Cluster, Gateway, Ports, Restarted, exits, flotilla, ports, read_json, until},
    load::{EVERY_KIND, assert_accounted},
};
use alloy_primitives::{Address, U256};
use flotilla_load::{
    keys::{Secret, Signer, Wallet},
    run::Http,
    traffic::Unsigned,
};
use flotilla_protocol::Chain;
use serde_json::{Value, json};
use std::{fs, process::Stdio, time::Duration};

const HOME: Chain = Chain::new(1).unwrap();
const PAYEE: Address = Address::repeat_byte(7);

struct Planned {
    _nodes: Vec<Restarted>,
    plan: Plan,
    _ports: Ports,
    url: String,
}

fn payer() -> Wallet {
    Secret::derive("payer", 0).wallet()
}

impl Planned {
    /// It is no test network, since only its `--alloc` funds anyone.
    fn start() -> Self {
        let (plan, ports) = (Plan::new(), ports());
        let alloc = json!({payer().address.to_string(): {"balance": "0xffffffffffffffff"}});
        fs::write(plan.path("alloc.json"), alloc.to_string()).unwrap();
        let port = ports.first.to_string();
        let printed = exits(0, &mut plan.first(&["--chains", "1", "--alloc", "alloc.json", "--port", &port]));
        let config = plan.config();
        assert!(printed.contains(&format!("chain id {} + n", config.params.chain_ids.base)), "{printed}");
        let nodes = Vec::from_iter(config.nodes.iter().map(|node| {
            let mut start = flotilla(&["node", "--name", &node.name, "--dir"]);
            Restarted(start.arg(plan.path("net")).stderr(Stdio::null()).spawn().unwrap())
        }));
        until("all are ready", || plan.is_ready().then_some(()));
        Self { _nodes: nodes, plan, _ports: ports, url: config.gateway_urls().remove(0) }
    }
}

#[test]
fn two_planned_networks_refuse_each_others_transactions() {
    let [one, two] = [Planned::start(), Planned::start()];
    for (own, other) in [(&one, &two), (&two, &one)] {
        let ids = own.plan.config().params.chain_ids;
        assert!(i32::try_from(ids.base + 64).is_ok());
        let payment = Unsigned::transfer(HOME, PAYEE, 1).sign(payer(), 0, &mut Signer::new(0), ids);
        for url in [Some(HOME), None] {
            let http = Http::new(&other.url, Duration::from_secs(60));
            let refusal =
                http.call::<Value>(url, "eth_sendRawTransaction", json!([payment.raw])).unwrap_err();
            assert!(refusal.to_string().contains("invalid chain id"), "{refusal}");
        }
        let mut reorg = flotilla(&["reorg", "--depth", "0", "--first", &payment.raw.to_string(), "--dir"]);
        assert!(exits(1, reorg.arg(other.plan.path("net"))).contains("invalid chain id"));
        Gateway::at(&own.url).send(&payment);
    }
    assert_eq!([one, two].map(|it| Gateway::at(&it.url).balance(HOME, PAYEE, "latest")), [U256::ONE; 2]);
}

#[test]
fn a_test_network_has_the_usual_ids_unless_it_is_given_good_ones() {
    let base_of = |flags: &[&str]| {
        let plan = Plan::new();
        exits(0, plan.first(&["--chains", "1"]).args(flags));
        plan.config().params.chain_ids.base
    };
    assert_eq!([base_of(&["--dev-accounts"]), base_of(&["--users", "1"])], [7_350_000; 2]);
    assert_eq!(base_of(&["--dev-accounts", "--chain-id-base", "4200"]), 4_200);
    assert_eq!(base_of(&["--chain-id-base", "4503599627370400"]), 4_503_599_627_370_400);
    for bad in ["0", "4201", "31300", "4503599627370500", "18446744073709551600", "x"] {
        let plan = Plan::new();
        assert!(exits(2, &mut plan.first(&["--chain-id-base", bad])).contains("--chain-id-base"));
        assert!(!plan.path("net").exists());
    }
}

#[test]
fn every_kind_of_load_passes_a_reorg_verification_and_check_under_other_ids() {
    let flags = ["--workload", EVERY_KIND, "--slot-ms", "500", "--chain-id-base", "4503599627370400"];
    let mut cluster = Cluster::up(&flags);
    let [workload, history, report] =
        ["workload.toml", "other-history", "report.json"].map(|name| cluster.dir.path().join(name));
    let reorg = "[[fault]]\nat = 3\nkind = 'reorg'\ndepth = 2\n";
    fs::write(&workload, fs::read_to_string(EVERY_KIND).unwrap() + reorg).unwrap();
    exits(0, cluster.command(&["load", "--scale", "0.25"]).arg(workload).arg("--report").arg(&report));
    assert_accounted(&read_json(&report), 600);
    assert!(read_json(&report)["faults"][0]["revoked"].as_u64().unwrap() > 0);
    exits(0, &mut cluster.command(&["check"]));

    // With no directory, these ask the gateway for the ids.
    let (url, gateway) = (cluster.url(0), cluster.gateway(0));
    let mut load = flotilla(&["load", EVERY_KIND, "--rate", "100", "--seconds", "1", "--gateway", &url]);
    exits(0, load.arg("--history").arg(history).arg("--report").arg(&report));
    assert_accounted(&read_json(&report), 100);
    let status = gateway.call(HOME, "flotilla_getStatus", json!([]));
    assert_eq!(status["branch"], 1, "verifiers rejected a record");
    let is_busy = |slot: &u64| {
        gateway.call(HOME, "flotilla_getSlot", json!([format!("{slot:#x}")]))["transactions"] != "0x0"
    };
    let busy = (1..=status["finalSlot"].as_u64().unwrap()).rfind(is_busy).unwrap().to_string();
    exits(0, &mut flotilla(&["verify", "--gateway", &url, "--slot", &busy]));
    exits(0, &mut flotilla(&["verify", "--gateway", &url, "--slot", &busy, "--rebuild"]));
    let export = cluster.dir.path().join("export");
    exits(0, cluster.command(&["export", "--slot", &busy]).arg("--out").arg(&export));
    exits(0, flotilla(&["verify"]).arg(export));

    cluster.stop();
    let refusal = exits(1, &mut cluster.command(&["up", "--chain-id-base", "7350000"]));
    assert!(refusal.contains("was made with --chain-id-base 4503599627370400"), "{refusal}");
}
