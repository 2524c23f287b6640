//! Whose clocks join the voters' in a dispute. No I/O.

use flotilla_protocol::cluster::{NodeSpec, Role};
use std::{cmp::Reverse, collections::BTreeMap};

/// How many nodes that do not vote are asked at most. They outnumber the voters.
pub const PANEL: usize = 7;

/// Machines take turns, those with no voter first, and each offers the roles that transactions need before its others.
///
/// A machine's nodes share one clock. So the panel is cut until as many machines as the voters could outvote have under
/// half of all seats. Only a cluster on one machine counts each node as a clock of its own.
pub fn choose(members: &[NodeSpec], is_voter: impl Fn(&str) -> bool) -> Vec<&NodeSpec> {
    let (voters, mut others): (Vec<_>, Vec<_>) = members.iter().partition(|node| is_voter(&node.name));
    others.retain(|node| node.role != Role::Log);
    others.sort_by_key(|node| node.role == Role::Chain);
    let (mut taken, mut turns) = (seats(&voters), Vec::new());
    for node in others {
        let taken = taken.entry(&node.host).or_default();
        *taken += 1;
        turns.push((*taken, node));
    }
    turns.sort_by_key(|(turn, _)| *turn);
    let mut panel = Vec::from_iter(turns.into_iter().map(|(_, node)| node).take(PANEL));
    let minority = voters.len().saturating_sub(1) / 2;
    while taken.len() > 1 && !panel.is_empty() && have_half(minority, &[&voters[..], &panel].concat()) {
        panel.pop();
    }
    panel
}

/// By machine.
fn seats<'a>(nodes: &[&'a NodeSpec]) -> BTreeMap<&'a str, usize> {
    let mut seats = BTreeMap::new();
    nodes.iter().for_each(|node| *seats.entry(node.host.as_str()).or_default() += 1);
    seats
}

/// Whether so many machines can have half of these nodes.
fn have_half(machines: usize, nodes: &[&NodeSpec]) -> bool {
    let mut counts = Vec::from_iter(seats(nodes).into_values());
    counts.sort_by_key(|count| Reverse(*count));
    2 * counts.iter().take(machines).sum::<usize>() >= nodes.len()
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
    fn other_clusters_have_a_full_panel() {
        assert_eq!(seats_of([(1, 4); 3]), [3, 2, 2]);
        assert_eq!(seats_of([(1, 4), (1, 0), (1, 0), (0, 3), (0, 3), (0, 3)]), [1, 0, 0, 2, 2, 2]);
        assert_eq!(seats_of([(3, 9)]), [PANEL]);
    }
}
