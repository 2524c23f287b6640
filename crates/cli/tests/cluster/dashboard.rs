//! The Grafana dashboard's queries, on a Prometheus server that scrapes a cluster.

use crate::{
    gateways::payment,
    harness::{Cluster, Restarted, ports, until},
};
use serde_json::{Value, json};
use std::{fs, process::Command};

const DASHBOARD: &str = include_str!("../../../../deploy/dashboard.json");
const HELP: &str = include_str!("../../src/monitor/help.txt");

#[test]
#[ignore = "needs `prometheus`, which tests/install brings"]
fn every_query_of_the_dashboard_gives_numbers_with_the_labels_of_its_legend() {
    let (cluster, ports) = (Cluster::up(&["--chains", "7", "--slot-ms", "300", "--zones", "3"]), ports());
    let (dir, address) = (cluster.dir.path(), format!("127.0.0.1:{}", ports.first));
    let targets = json!([{"files": ["targets.json"]}]);
    let job = json!({"job_name": "flotilla", "scrape_interval": "1s", "file_sd_configs": targets});
    fs::write(dir.join("prometheus.yml"), json!({"scrape_configs": [job]}).to_string()).unwrap();
    let flags =
        ["--log.level=warn", "--storage.tsdb.path=series", &format!("--web.listen-address={address}")];
    let _server = Restarted(Command::new("prometheus").args(flags).current_dir(dir).spawn().unwrap());

    let ask = |query: &str| {
        let request = ureq::get(format!("http://{address}/api/v1/query")).query("query", query);
        let answer = request.config().proxy(None).build().call().ok()?.body_mut().read_to_string().ok()?;
        serde_json::from_str::<Value>(&answer).unwrap()["data"]["result"].as_array().cloned()
    };
    let is_all = |series: &Vec<Value>| series.len() == cluster.nodes().len();
    for node in until("every node is scraped", || ask("flotilla_node_info").filter(is_all)) {
        assert_eq!(node["metric"]["instance"], node["metric"]["name"]);
    }

    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    for (nonce, target) in (0..).zip(panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap())) {
        until("it has a receipt", || cluster.gateway(0).offer(&payment(0, nonce, 1, 1)));
        let query =
            target["expr"].as_str().unwrap().replace("$job", "flotilla").replace("$__rate_interval", "1m");
        // A default could hide a wrong name.
        for name in query.split([' ', '(', '{']).filter(|word| word.starts_with("flotilla_")) {
            assert!(HELP.contains(&format!("{name} ")), "no node has {name}");
        }
        let series = until(&format!("{query} gives a series"), || ask(&query).filter(|it| !it.is_empty()));
        for one in series {
            assert!(one["value"][1].as_str().unwrap().parse::<f64>().unwrap().is_finite(), "{query}: {one}");
            for (label, _) in
                target["legendFormat"].as_str().unwrap().split("{{").filter_map(|it| it.split_once("}}"))
            {
                assert!(one["metric"][label].is_string(), "{query} gives no {label}: {one}");
            }
        }
    }
}
