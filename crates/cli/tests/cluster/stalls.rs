//! What `status` says while finality waits.

use crate::harness::{Cluster, Node, Restarted, exits, until};
use serde_json::{Value, json};

/// Stops these nodes until `status` blames `role`, and gives what it said as JSON and as text.
fn stall_without(cluster: &Cluster, nodes: &[Node], role: &str) -> (Value, String, Vec<Restarted>) {
    nodes.iter().for_each(Node::kill);
    let stall = until("a stall is named", || Some(cluster.status()["stall"].take()).filter(Value::is_object));
    assert_eq!(stall["role"], role, "{stall}");
    let text = exits(0, &mut cluster.command(&["status"]));
    let restarted = nodes.iter().map(Restarted::once_stopped).collect();
    until("finality moves again", || {
        let status = cluster.status();
        (status["stall"].is_null() && status["final_slot"].as_u64() > stall["slot"].as_u64()).then_some(())
    });
    (stall, text, restarted)
}

#[test]
fn status_names_what_finality_waits_for_and_no_wait_costs_a_record() {
    let cluster = Cluster::up(&["--chains", "2", "--slot-ms", "200"]);
    until("a slot is final", || (cluster.status()["final_slot"] != 0).then_some(()));
    let with_role = |role: &str| Vec::from_iter(cluster.nodes().into_iter().filter(|node| node.role == role));

    let holders = ["chain-2", "chain-3"].map(|name| cluster.node(name));
    let (stall, text, _holders) = stall_without(&cluster, &holders, "chain");
    assert_eq!(stall["shards"], json!([{"chain": 2, "bits": 0, "index": 0}]));
    assert!(stall["chains"].as_array().unwrap().contains(&json!(2)));
    assert!(
        stall["last_error"].as_str().unwrap().contains("no witness for shard 1 of 1 of chain 2"),
        "{stall}"
    );
    let line = format!("finality waits for slot {}: shard 1 of 1 of chain 2 gives no witness", stall["slot"]);
    assert!(text.contains(&line) && text.contains("last error: verifier-"), "{text}");

    let (_, text, _verifiers) = stall_without(&cluster, &with_role("verifier"), "verifier");
    assert!(text.contains("no verifier is ready"), "{text}");
    let (_, text, _builders) = stall_without(&cluster, &with_role("builder"), "builder");
    assert!(text.contains("no builder is active"), "{text}");
    assert_eq!(cluster.status()["branch"], 0);
}
