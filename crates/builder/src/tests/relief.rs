//! A builder that reaches the log, and not some others.

use super::*;
use flotilla_log::{Release, attend};
use flotilla_net::{Address, Node, control::CallBack};
use flotilla_protocol::cluster::Cluster;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
};

/// Two builders, a gateway and a chain node for each of two chains, joined by links that can be cut. All but the
/// builders only answer probes.
struct Links {
    log: TestLog,
    /// The callers and the called whose links pass no bytes.
    cut: watch::Sender<Vec<(&'static str, &'static str)>>,
    /// The node whose every byte is slow to leave, and how slow.
    narrow: watch::Sender<(&'static str, Duration)>,
    /// The node that no long run of bytes reaches. The connection stalls at one, as TCP does under a wrong MTU.
    small_mtu: watch::Sender<&'static str>,
}

const HOUR_MS: u64 = 3_600_000;
const NODES: [&str; 5] = ["builder-0", "builder-1", "gateway-0", "chain-0", "chain-1"];
const VOTERS: [&str; 3] = ["log-0", "log-1", "log-2"];

impl Links {
    async fn start() -> Self {
        Self::new(None, HOUR_MS).await
    }

    /// The others' configs lack the `added` node.
    async fn new(added: Option<&str>, slot_ms: u64) -> Self {
        let params = Params { chains: 2, slot_ms, max_unfinal_slots: 1024, ..Params::default() };
        let mut nodes = [specs(Role::Chain, 2), specs(Role::Builder, 2), specs(Role::Gateway, 1)].concat();
        for (node, chain) in nodes.iter_mut().zip(params.all_chains().iter()) {
            node.shards = Shard::all(chain, 0).collect();
        }
        let links = Self {
            log: TestLog::start(params, nodes).await,
            cut: watch::Sender::default(),
            narrow: watch::Sender::default(),
            small_mtu: watch::Sender::default(),
        };
        for name in NODES {
            let node = links.behind_proxies(name, added.filter(|added| *added != name)).await;
            if added.is_some() {
                let node = node.clone();
                tokio::spawn(async move { attend(&node, Release::this(), async |_| ()).await });
            }
            match node.spec.role {
                Role::Builder => drop(tokio::spawn(super::run(node))),
                _ => drop(tokio::spawn(async move { node.serve(Router::new()).await })),
            }
        }
        links
    }

    async fn behind_proxies(&self, caller: &'static str, unknown: Option<&str>) -> Node {
        let mut cluster = Cluster::clone(&self.log.nodes.cluster);
        for called in NODES.into_iter().chain(VOTERS).filter(|name| *name != caller) {
            let spec = cluster.nodes.iter_mut().find(|spec| spec.name == called).unwrap();
            let (proxy, cut) = (TcpListener::bind((&*spec.host, 0)).await.unwrap(), self.cut.subscribe());
            let address =
                (spec.host.clone(), std::mem::replace(&mut spec.port, proxy.local_addr().unwrap().port()));
            let (narrow, small_mtu) = (self.narrow.subscribe(), self.small_mtu.subscribe());
            tokio::spawn(async move {
                while let Ok((mut near, _)) = proxy.accept().await {
                    let (address, mut cut, narrow) = (address.clone(), cut.clone(), narrow.clone());
                    let small_mtu = small_mtu.clone();
                    tokio::spawn(async move {
                        let carry = async {
                            let delay = |bytes| match *narrow.borrow() {
                                _ if bytes > 4_000 && *small_mtu.borrow() == called => {
                                    Some(Duration::from_millis(HOUR_MS))
                                }
                                (node, delay) => (node == caller).then_some(delay),
                            };
                            carry(&mut near, &mut TcpStream::connect(address).await?, delay).await
                        };
                        tokio::select! {
                            biased;
                            _ = cut.wait_for(|cut| cut.contains(&(caller, called))) => {}
                            _ = carry => return,
                        }
                        std::future::pending().await
                    });
                }
            });
        }
        cluster.nodes.retain(|spec| Some(&*spec.name) != unknown);
        self.log.nodes.node_with(caller, &cluster)
    }

    async fn lease(&self) -> Lease {
        self.log.operator().status().await.unwrap().lease
    }

    async fn lease_when(&self, is_done: impl Fn(&Lease) -> bool) -> Lease {
        let poll = async {
            loop {
                match self.lease().await {
                    lease if is_done(&lease) => return lease,
                    _ => tokio::time::sleep(Duration::from_millis(20)).await,
                }
            }
        };
        timeout(PATIENCE, poll).await.expect("the epoch did not move")
    }

    /// The builder's and the standby's names, once the builder has had time to reach everyone.
    async fn roles(&self) -> [&'static str; 2] {
        self.lease_when(|lease| lease.holder.is_some()).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        let is_first = self.lease().await.holder.as_deref() == Some(NODES[0]);
        if is_first { [NODES[0], NODES[1]] } else { [NODES[1], NODES[0]] }
    }
}

/// Adds the cuts that leave the gateway no way to this builder. A voter would relay round the direct link alone.
fn without_gateway(
    builder: &'static str,
    cuts: &[(&'static str, &'static str)],
) -> Vec<(&'static str, &'static str)> {
    VOTERS.into_iter().chain([builder]).map(|called| ("gateway-0", called)).chain(cuts.to_vec()).collect()
}

async fn carry(
    near: &mut TcpStream,
    far: &mut TcpStream,
    delay: impl Fn(usize) -> Option<Duration>,
) -> std::io::Result<()> {
    let ((mut requests, mut to_caller), (mut replies, mut to_called)) = (near.split(), far.split());
    let (queue, mut queued) = tokio::sync::mpsc::unbounded_channel();
    let take = async {
        let mut bytes = Vec::new();
        while requests.read_buf(&mut bytes).await? > 0 {
            let due = delay(bytes.len()).map(|delay| tokio::time::Instant::now() + delay);
            _ = queue.send((due, std::mem::replace(&mut bytes, Vec::with_capacity(1 << 14))));
        }
        Ok(())
    };
    let forward = async {
        while let Some((due, bytes)) = queued.recv().await {
            futures::future::OptionFuture::from(due.map(tokio::time::sleep_until)).await;
            to_called.write_all(&bytes).await?;
        }
        Ok(())
    };
    tokio::select! {
        ended = take => ended,
        ended = forward => ended,
        ended = copy(&mut replies, &mut to_caller) => ended.map(drop),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_builder_whose_every_link_is_slow_gives_way() {
    let links = Links::start().await;
    let [builder, standby] = links.roles().await;
    // Gradually, so that its heartbeats never pause for long.
    for step in 1..=9 {
        links.narrow.send_replace((builder, Duration::from_millis(100) * step));
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    links.lease_when(|lease| lease.holder.as_deref() == Some(standby)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_builder_that_only_small_packets_reach_gives_way_for_good() {
    let links = Links::start().await;
    let [builder, standby] = links.roles().await;
    links.small_mtu.send_replace(builder);
    let relieved = links.lease_when(|lease| lease.holder.as_deref() == Some(standby)).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(links.lease().await, relieved);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_builder_that_has_lost_a_role_gives_way() {
    let cuts: [fn(&'static str, &'static str) -> Vec<_>; 6] = [
        |builder, _| without_gateway(builder, &[]),
        |builder, _| vec![(builder, "chain-0"), (builder, "chain-1")],
        |builder, _| vec![(builder, "chain-0")],
        |builder, standby| vec![(builder, "chain-0"), (builder, standby), (standby, builder)],
        |builder, standby| {
            vec![(builder, "chain-0"), (builder, "chain-1"), (builder, standby), (standby, builder)]
        },
        |builder, standby| without_gateway(builder, &[(builder, standby), (standby, builder)]),
    ];
    for cut in cuts {
        let links = Links::start().await;
        let [builder, standby] = links.roles().await;
        links.cut.send_replace(cut(builder, standby));
        links.lease_when(|lease| lease.holder.as_deref() == Some(standby)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_that_reached_only_the_log_when_it_took_over() {
    let links = Links::start().await;
    let [builder, standby] = links.roles().await;
    let cuts = NODES.map(|other| [(standby, other), (other, standby)]);
    links.cut.send_replace(without_gateway(standby, cuts.as_flattened()));
    let taken = loop {
        if let Ok(lease) = links.log.client(standby).take_epoch(links.lease().await.epoch).await {
            break lease.epoch;
        }
    };
    links.lease_when(|lease| lease.epoch > taken && lease.holder.as_deref() == Some(builder)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn and_one_whose_seals_show_the_log_that_it_is_alive() {
    let links = Links::new(None, 200).await;
    let [builder, standby] = links.roles().await;
    links.cut.send_replace(without_gateway(builder, &[(builder, standby), (standby, builder)]));
    links.lease_when(|lease| lease.holder.as_deref() == Some(standby)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn but_the_epoch_does_not_go_round_when_the_standby_has_lost_it_too() {
    let links = Links::start().await;
    let [a, b] = links.roles().await;
    let before = links.lease().await.epoch;
    for cut in [
        vec![(a, "chain-0"), (b, "chain-1")],
        vec![(a, "chain-0"), (b, "chain-0"), (a, "chain-1"), (b, "chain-1")],
        vec![("gateway-0", a), ("gateway-0", b), (a, b), (b, a)],
    ] {
        links.cut.send_replace(cut);
        tokio::time::sleep(Duration::from_secs(6)).await;
    }
    // The builder that could ask nobody gave way, once. One more takeover is allowed for a busy machine.
    assert!(links.lease().await.epoch <= before + 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_builder_that_was_added_later_relieves_another_and_keeps_its_epoch() {
    let [old, added, ..] = NODES;
    let links = Links::new(Some(added), HOUR_MS).await;
    if links.roles().await[0] == added {
        links.cut.send_replace(vec![(added, "chain-0")]);
        links.lease_when(|lease| lease.holder.as_deref() == Some(old)).await;
    }
    links.cut.send_replace(vec![(old, "chain-0")]);
    links.lease_when(|lease| lease.holder.as_deref() == Some(added)).await;

    // It would give way if the gateway could not call it back.
    let (builder, gateway) = (links.log.nodes.node(added), links.log.nodes.node("gateway-0").spec);
    let call_back = CallBack { within: PATIENCE, at: Address::of(&builder.spec), with_full_packets: false };
    assert!(builder.net.peer(&gateway).call(&call_back, PATIENCE).await.unwrap());
}
