//! Clusters inside one process, on free loopback ports, for tests. Everything here panics on failure.

use crate::{
    Authority, CallError, Caller, Identity, Network, Node, Peer, VERSIONS, isolation::Isolation, wire,
};
use bytes::Bytes;
use flotilla_protocol::{
    Params,
    cluster::{CONFIG_VERSION, Cluster, NodeSpec, Role},
};
use socket2::{Domain, Socket, Type};
use std::{net::SocketAddr, ops::RangeInclusive, sync::Arc, time::Duration};
use tempfile::TempDir;

/// A loopback node with no ports yet. Log nodes vote.
pub fn spec(name: &str, role: Role) -> NodeSpec {
    NodeSpec {
        name: name.into(),
        role,
        host: "127.0.0.1".into(),
        zone: None,
        port: 0,
        metrics_port: 0,
        rpc_port: (role == Role::Gateway).then_some(0),
        sends_only: false,
        voter: role == Role::Log,
        shards: Vec::new(),
        threads: 2,
        cache_mib: 64,
        blocks_mib: None,
        state_slots: None,
    }
}

/// `count` nodes named `<role>-0` and up.
pub fn specs(role: Role, count: usize) -> Vec<NodeSpec> {
    (0..count).map(|index| spec(&format!("{role}-{index}"), role)).collect()
}

/// A cluster with fault injection and no archive.
pub fn cluster(params: Params, nodes: Vec<NodeSpec>) -> Cluster {
    Cluster {
        version: CONFIG_VERSION,
        params,
        archives: Vec::new(),
        state: None,
        fault_injection: true,
        bridge: false,
        publisher: None,
        quotas: Default::default(),
        nodes,
    }
}

/// Ports, keys and data directories, which last until this is dropped. It starts nothing.
pub struct TestCluster {
    pub cluster: Arc<Cluster>,
    authority: Authority,
    dir: TempDir,
    /// Bound but not listening, which keeps other tests off a port even while its node is down.
    _reservations: Vec<Socket>,
}

impl TestCluster {
    pub fn new(params: Params, nodes: Vec<NodeSpec>) -> Self {
        Self::of(cluster(params, nodes))
    }

    /// Replaces every port in `cluster` with a free one.
    pub fn of(mut cluster: Cluster) -> Self {
        let ports = cluster.nodes.iter_mut().flat_map(|node| {
            [&mut node.port, &mut node.metrics_port].into_iter().chain(node.rpc_port.as_mut())
        });
        let reservations = ports.map(|port| reserve(port).expect("a free port")).collect();
        Self {
            cluster: cluster.into(),
            authority: Authority::generate().expect("a key"),
            dir: TempDir::new().expect("a temporary directory"),
            _reservations: reservations,
        }
    }

    /// A node as it is at the start of its process: no connections, and the data directory it had before.
    pub fn node(&self, name: &str) -> Node {
        self.node_with(name, &self.cluster)
    }

    /// The same, with a config of its own.
    pub fn node_with(&self, name: &str, config: &Cluster) -> Node {
        let spec = config.node(name).expect("a node of this cluster").clone();
        let data_dir = self.dir.path().join(name);
        std::fs::create_dir_all(&data_dir).expect("a data directory");
        let net = self.network(&Caller::node(&spec));
        Node::new(spec, config, data_dir, net)
    }

    pub fn operator(&self) -> Network {
        self.network(&Caller::operator())
    }

    /// A network with any identity, listed in the cluster or not.
    pub fn network(&self, holder: &Caller) -> Network {
        self.network_speaking(holder, VERSIONS)
    }

    /// The same, with other parameters than this cluster's nodes have.
    pub fn network_with_params(&self, holder: &Caller, params: &Params) -> Network {
        Network::new(self.identity(holder).with_params(params))
    }

    fn identity(&self, holder: &Caller) -> Identity {
        Identity::from_pem(&self.authority.issue(holder).expect("a valid name")).expect("a valid identity")
    }

    /// A network as a release with other versions of messages would have it.
    pub fn network_speaking(&self, holder: &Caller, versions: RangeInclusive<u16>) -> Network {
        Network::new(self.identity(holder).speaking("", versions))
    }
}

/// Sends any bytes as a request.
pub async fn exchange(
    peer: &Peer,
    method: &'static str,
    body: Bytes,
    timeout: Duration,
) -> Result<Bytes, CallError> {
    peer.channel.exchange(method, body, timeout).await
}

/// How many messages a connection would take from these bytes.
pub async fn count_messages(bytes: &[u8]) -> usize {
    let mut count = 0;
    let on_message = |_| {
        count += 1;
        Ok(())
    };
    _ = wire::read_messages(bytes, &Isolation::default(), || (), on_message).await;
    count
}

fn reserve(port: &mut u16) -> std::io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into())?;
    socket.set_reuse_address(true)?;
    *port = socket.local_addr()?.as_socket().map_or(0, |address| address.port());
    Ok(socket)
}
