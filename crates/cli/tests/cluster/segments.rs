//! One chain's block, verified on several machines.

use crate::{
    SWAP_ON,
    harness::{Cluster, Gateway, Node, until},
};
use flotilla_load::{
    dev_accounts,
    keys::Signer,
    traffic::{Signed, Unsigned},
};
use flotilla_protocol::{ChainIds, TX_GAS_CAP, cluster};
use std::fs;

/// Verifiers judge a block's size by its gas, and an invalid opcode uses all of that at no cost.
fn burn(gateway: &Gateway, account: usize, nonce: u64) -> Signed {
    let signer = &mut Signer::new((account, nonce));
    let signed = Unsigned::create(SWAP_ON, vec![0xfe], TX_GAS_CAP).sign(
        dev_accounts()[account],
        nonce,
        signer,
        ChainIds::TEST,
    );
    gateway.outcome(&signed);
    signed
}

pub fn count(node: &Node, metric: &str) -> u64 {
    let metrics = ureq::get(&node.metrics).call().unwrap().body_mut().read_to_string().unwrap();
    let line = metrics.lines().find(|line| line.starts_with(metric));
    line.map_or(0, |line| line.rsplit(' ').next().unwrap().parse().unwrap())
}

#[test]
fn verifiers_share_a_large_block_and_finish_it_without_a_helper_that_dies() {
    let mut cluster = Cluster::up(&["--chains", "8", "--slot-ms", "500"]);
    cluster.stop();
    let path = cluster.dir.path().join("config.toml");
    let mut config: cluster::Cluster = toml::from_str(&fs::read_to_string(&path).unwrap()).unwrap();
    config
        .nodes
        .iter_mut()
        .filter(|node| node.role == cluster::Role::Verifier)
        .for_each(|node| node.threads = 1);
    fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
    cluster.resume(&[]);

    let verifiers = [0, 1, 2].map(|number| cluster.node(&format!("verifier-{number}")));
    let mut nonces = 0..;
    let mut burst = || {
        let nonces = &Vec::from_iter(nonces.by_ref().take(20));
        std::thread::scope(|scope| {
            let sender = |account| {
                let gateway = cluster.gateway(0);
                scope
                    .spawn(move || Vec::from_iter(nonces.iter().map(|&nonce| burn(&gateway, account, nonce))))
            };
            Vec::from_iter((0..10).map(sender))
                .into_iter()
                .flat_map(|sent| sent.join().unwrap())
                .last()
                .unwrap()
        })
    };
    until("each verifier has helped another", || {
        burst();
        verifiers.iter().all(|node| count(node, "flotilla_verifier_helped_segments_total") > 0).then_some(())
    });
    burst();
    verifiers[0].kill();
    cluster.gateway(0).reaches("final", &burst());
    assert!(verifiers[1..].iter().all(|node| count(node, "flotilla_verifier_rejections_total") == 0));
}
