use super::*;
use flotilla_protocol::{Chain, ChainSet, Shard};

fn machines(count: usize, copies: usize) -> Vec<Machine> {
    let machine =
        |n| Machine { host: format!("m{n}"), zone: None, cores: 2 + n % 7, memory_gib: 8, roles: Vec::new() };
    let mut machines: Vec<_> = (0..count).map(machine).collect();
    choose_roles(&mut machines, copies);
    machines
}

fn hosts<'a>(nodes: impl Iterator<Item = &'a NodeSpec>) -> Vec<&'a str> {
    let hosts: Vec<_> = nodes.map(|node| node.host.as_str()).collect();
    assert_eq!(hosts.iter().collect::<HashSet<_>>().len(), hosts.len(), "a machine is used twice: {hosts:?}");
    hosts
}

#[test]
fn copies_and_voters_never_share_a_machine() {
    let hot = Chain::new(7).unwrap();
    let sharding = Sharding { copies: None, bits: 1, hot: vec![(hot, 4)] };
    for count in [3, 5, 12, 40, 200] {
        let nodes = lay_out(&machines(count, 3), 64, &sharding, 3, 9000).unwrap();
        assert_eq!(hosts(nodes.iter().filter(|node| node.voter)).len(), count.min(5));
        assert_eq!(hosts(nodes.iter().filter(|node| node.role == Role::Builder)).len(), 2);
        for chain in ChainSet::first(64).iter() {
            for shard in Shard::all(chain, if chain == hot { 4 } else { 1 }) {
                assert_eq!(hosts(nodes.iter().filter(|node| node.shards.contains(&shard))).len(), 3);
            }
        }
    }
}

#[test]
fn gateways_past_the_full_ones_only_send_and_added_ones_change_no_other() {
    let mut nodes =
        lay_out(&machines(64, 3), 64, &Sharding { copies: None, bits: 0, hot: Vec::new() }, 3, 9000).unwrap();
    choose_sending_gateways(&mut nodes, 0, 2);
    let first = nodes.len();
    add_nodes(
        &mut nodes,
        &Machine { host: "new".into(), zone: None, cores: 8, memory_gib: 8, roles: vec![Role::Gateway; 2] },
        |_| false,
    );
    choose_sending_gateways(&mut nodes, first, 3);
    let kinds = nodes.iter().filter(|node| node.role == Role::Gateway).map(|node| node.sends_only);
    assert_eq!(Vec::from_iter(kinds), [false, false, true, true, false, true]);
}

#[test]
fn a_hot_chain_is_spread_over_many_machines() {
    let hot = Chain::new(7).unwrap();
    let nodes =
        lay_out(&machines(60, 2), 64, &Sharding { copies: None, bits: 0, hot: vec![(hot, 3)] }, 2, 9000);
    let holders = nodes.unwrap().into_iter().filter(|node| node.shards.iter().any(|s| s.chain == hot));
    assert_eq!(holders.count(), 16);
}

#[test]
fn a_large_chain_shares_no_machine_with_another() {
    let holder =
        |n| Machine { host: format!("m{n}"), zone: None, cores: 1, memory_gib: 4, roles: vec![Role::Chain] };
    let machines: Vec<_> = (0..520).map(holder).collect();
    let sharding = Sharding { copies: None, bits: 3, hot: vec![(Chain::new(7).unwrap(), 4)] };
    for node in lay_out(&machines, 64, &sharding, 2, 9000).unwrap() {
        assert!(matches!(node.shards[..], [a, b] if a.chain == b.chain), "{:?}", node.shards);
    }
}

#[test]
fn any_number_of_machines_gets_even_shares_with_copies_apart() {
    let hot = vec![(Chain::new(7).unwrap(), 5)];
    for (zones, bits, hot, copies) in [
        (&[478][..], 4, hot.clone(), 2),
        (&[478], 3, hot.clone(), 2),
        (&[478], 3, vec![], 2),
        (&[160, 159, 159], 4, hot.clone(), 2),
        (&[100, 60, 50], 4, hot.clone(), 2),
        (&[100, 60, 30], 4, hot, 3),
        (&[127], 4, vec![], 2),
        (&[65], 5, vec![], 3),
        (&[7], 3, vec![], 3),
    ] {
        let holder = |(n, zone): (usize, usize)| Machine {
            host: format!("m{n}"),
            zone: Some(zone.to_string()),
            cores: 1,
            memory_gib: 4,
            roles: vec![Role::Chain],
        };
        let places = zones.iter().enumerate().flat_map(|(zone, size)| std::iter::repeat_n(zone, *size));
        let sharding = Sharding { copies: None, bits, hot };
        let nodes =
            lay_out(&Vec::from_iter(places.enumerate().map(holder)), 64, &sharding, copies, 9000).unwrap();
        for shard in sharding.shards(64) {
            let holders = || nodes.iter().filter(|node| node.shards.contains(&shard));
            assert_eq!(hosts(holders()).len(), copies);
            assert_eq!(
                HashSet::<_>::from_iter(holders().map(|node| &node.zone)).len(),
                copies.min(zones.len())
            );
        }
        // With as many copies as zones, each zone has all the shards. Otherwise all machines are peers.
        let are_peers = |a: &NodeSpec, b: &NodeSpec| zones.len() != copies || a.zone == b.zone;
        for node in &nodes {
            let peers = Vec::from_iter(nodes.iter().filter(|other| are_peers(node, other)));
            let even = peers.iter().map(|peer| peer.shards.len()).sum::<usize>().div_ceil(peers.len());
            assert!(node.shards.len() <= even, "{zones:?}, {bits} bits: {:?} are over {even}", node.shards);
        }
        // Dealt singly, each machine would have nearly as many chains as shards.
        let chains = |node: &NodeSpec| HashSet::<_>::from_iter(node.shards.iter().map(|s| s.chain)).len();
        let (chains, shards) =
            (nodes.iter().map(chains).sum::<usize>(), sharding.shards(64).count() * copies);
        assert!(3 * chains <= 2 * shards, "{zones:?}, {bits} bits: {chains} chains for {shards} shards");
    }
}

#[test]
fn ports_are_distinct_and_within_the_range() {
    let nodes =
        lay_out(&machines(3, 3), 8, &Sharding { copies: None, bits: 0, hot: vec![] }, 3, 9000).unwrap();
    let mut used = HashSet::new();
    for node in &nodes {
        for port in [node.port, node.metrics_port].into_iter().chain(node.rpc_port) {
            assert!((9000..9000 + PORT_RANGE).contains(&port));
            assert!(used.insert((&node.host, port)));
        }
    }
    assert_eq!(first_port(&nodes), Some(9000));
}

#[test]
fn too_few_machines_for_the_copies_is_an_error() {
    let error =
        lay_out(&machines(3, 4), 8, &Sharding { copies: None, bits: 0, hot: vec![] }, 4, 9000).unwrap_err();
    assert_eq!(error.to_string(), "4 copies need 4 separate chain machines");
}

#[test]
fn voters_are_chosen_from_separate_machines_or_the_plan_is_refused() {
    let voters = |logs: &[usize]| {
        let machine = |(n, logs): (usize, &usize)| Machine {
            host: format!("m{n}"),
            zone: None,
            cores: 4,
            memory_gib: 8,
            roles: [vec![Role::Log; *logs], vec![Role::Chain]].concat(),
        };
        let machines: Vec<_> = logs.iter().enumerate().map(machine).collect();
        let nodes = lay_out(&machines, 4, &Sharding { copies: None, bits: 0, hot: vec![] }, 2, 9000)?;
        check_voters_apart(&nodes).map(|()| hosts(nodes.iter().filter(|node| node.voter)).join(" "))
    };
    assert_eq!(voters(&[3, 1, 1]).unwrap(), "m0 m1 m2");
    assert_eq!(voters(&[2, 2, 1, 1, 1]).unwrap(), "m0 m1 m2 m3 m4");
    for logs in [[3, 0, 0], [2, 1, 0]] {
        assert!(voters(&logs).unwrap_err().to_string().starts_with("two of the log's voters would be on m0"));
    }
}

/// Each item is a zone's number of machines. The first zone has the largest.
fn zoned(sizes: &[usize], roles: &[Role], copies: usize) -> Vec<NodeSpec> {
    let zones = sizes.iter().enumerate().flat_map(|(zone, size)| std::iter::repeat_n(zone, *size));
    let machine = |(n, zone): (usize, usize)| Machine {
        host: format!("m{n}"),
        zone: Some(zone.to_string()),
        cores: 8 - zone,
        memory_gib: 8,
        roles: roles.into(),
    };
    let mut machines = Vec::from_iter(zones.enumerate().map(machine));
    choose_roles(&mut machines, copies);
    let sharding = Sharding { copies: None, bits: 1, hot: vec![] };
    let mut nodes = lay_out(&machines, 64, &sharding, copies, 9000).unwrap();
    choose_sending_gateways(&mut nodes, 0, 2);
    nodes
}

#[test]
fn any_machines_in_three_zones_or_more_survive_the_loss_of_one() {
    let every_role = [Role::Log, Role::Chain, Role::Builder, Role::Verifier, Role::Gateway];
    for sizes in [&[1, 1, 1][..], &[9, 1, 1], &[1, 1, 9], &[2, 2, 1], &[20, 20, 20], &[30, 5, 3, 1]] {
        for (roles, copies) in [(&[][..], 2), (&[], 3), (&every_role, 2)] {
            assert_eq!(weak_zones(&zoned(sizes, roles, copies)), [""; 0], "{sizes:?} {roles:?} {copies}");
        }
    }
}

#[test]
fn a_zone_that_the_cluster_needs_is_named_with_all_that_it_would_take() {
    let all = "only 0 of the 5 voters, no builder, no copy of 128 shards, \
               fewer than the two verifiers that settle a dispute, no full gateway";
    assert_eq!(weak_zones(&zoned(&[9], &[], 3)), [format!("losing zone \"0\" would leave {all}")]);
    assert!(weak_zones(&zoned(&[4, 4, 4], &[], 1)).iter().all(|weak| weak.contains("no copy of")));
}
