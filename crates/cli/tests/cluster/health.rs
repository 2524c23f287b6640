//! Nodes that are alive, but starved of the processor.

use crate::harness::{Cluster, Node, until};
use std::{
    thread::sleep,
    time::{Duration, Instant},
};

/// It runs often enough for its heartbeats.
fn starve(nodes: &[Node], seconds: u64) {
    let end = Instant::now() + Duration::from_secs(seconds);
    while Instant::now() < end {
        nodes.iter().for_each(Node::suspend);
        sleep(Duration::from_millis(140));
        nodes.iter().for_each(Node::resume);
        sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_starved_builder_gives_way_within_three_seconds_and_does_not_take_the_epoch_back() {
    let cluster = Cluster::up(&["--chains", "1"]);
    let builder = || cluster.status()["active_builder"].as_str().unwrap().to_owned();
    let starved = [cluster.node(&builder())];
    starve(&starved, 3);
    assert_ne!(builder(), starved[0].name);
    sleep(Duration::from_secs(2));
    assert_ne!(builder(), starved[0].name);
}

#[test]
fn a_starved_gateway_has_its_balancer_pass_it_over_until_it_is_needed() {
    let cluster = Cluster::up(&["--chains", "1", "--gateways", "3", "--full-gateways", "3"]);
    let starved = cluster.node("gateway-2");
    let check = |url: &str| {
        let request = ureq::get(url).config().proxy(None).http_status_as_error(false).build();
        let mut answer = request.call().unwrap();
        let closes = answer.headers().get("connection").is_some_and(|it| it == "close");
        (answer.status().as_u16(), answer.body_mut().read_to_string().unwrap(), closes)
    };
    let [public, own] = [cluster.url(2) + "/ready", starved.metrics.replace("/metrics", "/ready")];
    let starve_until = |what, url, is_reached: &dyn Fn(u16, &str, bool) -> bool| {
        until(what, || {
            starved.pause(Duration::from_millis(400));
            sleep(Duration::from_millis(200));
            let (status, text, closes) = check(url);
            is_reached(status, &text, closes).then_some(())
        })
    };
    let is_aside = |status, text: &str| status == 503 && text.contains("stands aside");
    until("it serves", || (check(&public).0 == 200).then_some(()));
    starve_until("it turns clients away", &public, &|status, text, closes| is_aside(status, text) && closes);
    starve_until("its own port agrees", &own, &|status, text, _| is_aside(status, text));
    until("it still serves", || cluster.gateway(2).answers().then_some(()));
    cluster.node("gateway-0").kill();
    starve_until("it is back", &public, &|status, _, closes| status == 200 && !closes);
}
