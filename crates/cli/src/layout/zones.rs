//! What the loss of one zone would take with it.

use flotilla_protocol::cluster::{NodeSpec, Role};
use std::collections::{BTreeSet, HashSet};

/// For each zone that the cluster cannot do without, a sentence that says why.
pub fn weak_zones(nodes: &[NodeSpec]) -> Vec<String> {
    let zones = BTreeSet::from_iter(nodes.iter().filter_map(|node| node.zone.as_deref()));
    let judge = |zone| {
        let losses = losses(nodes, zone);
        (!losses.is_empty()).then(|| format!("losing zone {zone:?} would leave {}", losses.join(", ")))
    };
    zones.into_iter().filter_map(judge).collect()
}

fn losses(nodes: &[NodeSpec], zone: &str) -> Vec<String> {
    let rest = || nodes.iter().filter(|node| node.zone.as_deref() != Some(zone));
    let left = |role| rest().filter(|node| node.role == role).count();
    let (voters, voters_left) =
        (nodes.iter().filter(|node| node.voter).count(), rest().filter(|node| node.voter).count());
    let kept: HashSet<_> = rest().flat_map(|node| &node.shards).collect();
    let lost: HashSet<_> =
        nodes.iter().flat_map(|node| &node.shards).filter(|shard| !kept.contains(shard)).collect();
    let losses = [
        (voters_left <= voters / 2, format!("only {voters_left} of the {voters} voters")),
        (left(Role::Builder) == 0, "no builder".into()),
        (!lost.is_empty(), format!("no copy of {} shards", lost.len())),
        (left(Role::Verifier) < 2, "fewer than the two verifiers that settle a dispute".into()),
        (!rest().any(|node| node.role == Role::Gateway && !node.sends_only), "no full gateway".into()),
    ];
    losses.into_iter().filter(|(is_lost, _)| *is_lost).map(|(_, loss)| loss).collect()
}

/// Takes up to `count` of `items`, each time the first from a zone that has the fewest so far, counting those `used`.
pub(super) fn spread<T>(
    mut items: Vec<T>,
    count: usize,
    mut used: Vec<Option<String>>,
    zone: impl Fn(&T) -> Option<String>,
) -> Vec<T> {
    let mut taken = Vec::new();
    while taken.len() < count {
        let crowd = |place: &usize| {
            let own = zone(&items[*place]);
            used.iter().filter(|other| **other == own).count()
        };
        let Some(place) = (0..items.len()).min_by_key(crowd) else { break };
        used.push(zone(&items[place]));
        taken.push(items.remove(place));
    }
    taken
}
