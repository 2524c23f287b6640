//! Whose clocks join the voters' in a dispute. No I/O.

use flotilla_protocol::cluster::{NodeSpec, Role};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

/// How many nodes that do not vote are asked at most. They outnumber the voters.
pub const PANEL: usize = 7;

/// Machines take turns, those with no voter first, and each offers the roles that transactions need before its others.
///
/// A machine's nodes share one clock. So the panel is cut until as many machines as the voters could outvote have under
/// half of all seats. Only a cluster on one machine counts each node as a clock of its own.
pub fn choose<'a>(members: &'a [NodeSpec], is_voter: impl Fn(&str) -> bool) -> Vec<&'a NodeSpec> {
    let (voters, mut others): (Vec<_>, Vec<_>) = members.iter().partition(|node| is_voter(&node.name));
    others.retain(|node| node.role != Role::Log);
    others.sort_by_key(|node| node.role == Role::Chain);
    let hosts = |nodes: &[&'a NodeSpec]| Vec::from_iter(nodes.iter().map(|node| node.host.as_str()));
    let (mut taken, mut turns) = (seats(&hosts(&voters)), Vec::new());
    for node in others {
        let taken = taken.entry(&node.host).or_default();
        *taken += 1;
        turns.push((*taken, node));
    }
    turns.sort_by_key(|(turn, _)| *turn);
    let mut panel = Vec::from_iter(turns.into_iter().map(|(_, node)| node).take(PANEL));
    if taken.len() > 1 {
        panel.truncate(fair_size(&hosts(&[&voters[..], &panel].concat()), voters.len()));
    }
    panel
}

/// Cuts a panel again, now that its nodes have named their machines, each of which may have many hosts. `named` has the
/// host and any such name of each of the `voters`, and then of the panel.
pub fn recount(named: &[(&str, Option<String>)], voters: usize) -> usize {
    let by_host =
        BTreeMap::from_iter(named.iter().filter_map(|(host, name)| Some((*host, name.as_deref()?))));
    let machines = Vec::from_iter(named.iter().map(|(host, _)| *by_host.get(host).unwrap_or(host)));
    let is_one_machine = BTreeSet::from_iter(by_host.values()).len() <= 1;
    if is_one_machine { named.len() - voters } else { fair_size(&machines, voters) }
}

/// How many may stay on a panel, given the machines of the `voters` and then of its nodes.
fn fair_size(machines: &[&str], voters: usize) -> usize {
    let is_fair = |size: &usize| {
        let mut counts = Vec::from_iter(seats(&machines[..voters + size]).into_values());
        counts.sort_by_key(|count| Reverse(*count));
        2 * counts.iter().take(voters.saturating_sub(1) / 2).sum::<usize>() < voters + size
    };
    (1..=machines.len() - voters).rfind(is_fair).unwrap_or(0)
}

fn seats<'a>(machines: &[&'a str]) -> BTreeMap<&'a str, usize> {
    let mut seats = BTreeMap::new();
    machines.iter().for_each(|machine| *seats.entry(*machine).or_default() += 1);
    seats
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each machine has so many voters and other nodes. Gives its seats on the panel.
    fn seats_of<const N: usize>(machines: [(usize, usize); N]) -> [usize; N] {
        let mut members = Vec::new();
        for (host, (voters, others)) in machines.into_iter().enumerate() {
            let roles = [vec![Role::Log; voters], vec![Role::Verifier; others]].concat();
            members.extend(
                roles.into_iter().map(|role| NodeSpec::at(format!("{role:?}"), role, host.to_string(), 1)),
            );
        }
        let panel = choose(&members, |name| name == "Log");
        std::array::from_fn(|host| panel.iter().filter(|node| node.host == host.to_string()).count())
    }

    #[test]
    fn machines_that_the_voters_outvote_never_have_half_of_the_seats() {
        assert_eq!(seats_of([(1, 4), (1, 1), (1, 1)]), [2, 1, 1]);
        assert_eq!(seats_of([(1, 9), (1, 0), (1, 0)]), [0; 3]);
        assert_eq!(seats_of([(1, 4), (1, 4), (1, 1), (1, 1), (1, 1)]), [2, 1, 1, 1, 1]);
    }

    #[test]
    fn nor_does_a_machine_on_which_each_node_has_a_host_of_its_own() {
        // A dot is a node that names none.
        let size = |machines: &str| {
            let named = machines.chars().map(|machine| (machine != '.').then(|| machine.into()));
            recount(&Vec::from_iter("a b c d e f g h i j".split(' ').zip(named)), 3)
        };
        assert_eq!(["ABCAAAAAAA", "ABCBCAAAAA", "AB.BCAAAAA"].map(size), [0, 4, 4]);
        assert_eq!(["ABCDEFDEFD", "AAAAAAAAAA", "AA.AAAA.AA", ".........."].map(size), [PANEL; 4]);
    }

    #[test]
    fn other_clusters_have_a_full_panel() {
        assert_eq!(seats_of([(1, 4); 3]), [3, 2, 2]);
        assert_eq!(seats_of([(1, 4), (1, 0), (1, 0), (0, 3), (0, 3), (0, 3)]), [1, 0, 0, 2, 2, 2]);
        assert_eq!(seats_of([(3, 9)]), [PANEL]);
    }
}
