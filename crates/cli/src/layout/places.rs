//! Two names of one machine or zone would pass for two that do not fail together.

use anyhow::{Result, ensure};
use flotilla_protocol::cluster::NodeSpec;
use futures::future::join_all;
use std::{
    collections::{BTreeSet, HashMap},
    time::Duration,
};
use tokio::{net::lookup_host, time::timeout};

/// A name that does not resolve by then, as before its machine exists, is compared by its spelling alone.
const LOOKUP_LIMIT: Duration = Duration::from_secs(5);

/// Without its case and punctuation, but for that between two numbers.
fn plain_zone(name: &str) -> String {
    let mut plain = String::new();
    for word in name.to_lowercase().split(|c: char| !c.is_alphanumeric()) {
        plain
            .extend((plain.ends_with(char::is_numeric) && word.starts_with(char::is_numeric)).then_some('-'));
        plain += word;
    }
    plain
}

/// Its plain spelling, and its addresses.
async fn marks_of(host: &str) -> Vec<String> {
    let plain = host.trim().trim_end_matches('.').to_lowercase();
    let found = timeout(LOOKUP_LIMIT, lookup_host((plain.clone(), 0))).await;
    [plain].into_iter().chain(found.into_iter().flatten().flatten().map(|it| it.ip().to_string())).collect()
}

/// The nodes before `first` run already, so they are compared only with later ones.
pub async fn check_places(nodes: &[NodeSpec], first: usize) -> Result<()> {
    let (old, new) = nodes.split_at(first);
    if !new.is_empty() {
        let hosts = BTreeSet::from_iter(nodes.iter().map(|node| node.host.as_str()));
        let marks = join_all(hosts.iter().map(|host| marks_of(host))).await;
        check_names("host", hosts.into_iter().zip(marks), |host| old.iter().any(|node| node.host == host))?;
    }
    let zones =
        nodes.iter().filter_map(|node| node.zone.as_deref()).map(|zone| (zone, vec![plain_zone(zone)]));
    check_names("zone", zones, |_| false)?;
    if let Some(bare) = nodes.iter().find(|node| node.zone.is_none()) {
        ensure!(
            nodes.iter().all(|node| node.zone.is_none()),
            "{} has no `zone`, although other machines have one",
            bare.host
        );
    }
    Ok(())
}

fn check_names<'a>(
    field: &str,
    names: impl Iterator<Item = (&'a str, Vec<String>)>,
    is_old: impl Fn(&str) -> bool,
) -> Result<()> {
    let mut firsts = HashMap::new();
    for (name, marks) in names {
        for mark in marks {
            ensure!(!mark.is_empty(), "a machine's `{field}` is blank");
            let first = *firsts.entry(mark).or_insert(name);
            ensure!(
                first == name || is_old(first) && is_old(name),
                "`{field}` is {first:?} for one machine and {name:?} for another: spell them alike if they are one"
            );
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_net::testing::{cluster, specs};
    use flotilla_protocol::cluster::Role;

    async fn takes(hosts: [&str; 2], zones: [&str; 2], first: usize) -> bool {
        let mut nodes = cluster(Default::default(), specs(Role::Log, 2)).nodes;
        for (place, node) in nodes.iter_mut().enumerate() {
            (node.host, node.zone) = (hosts[place].into(), Some(zones[place].into()));
        }
        check_places(&nodes, first).await.is_ok()
    }

    #[tokio::test]
    async fn two_names_of_a_zone_or_a_host_are_refused() {
        let apart = ["127.0.0.1", "127.0.0.2"];
        for zone in ["eu_west_1a", "eu west 1a", "EUWest1a", "eu-west-1-a."] {
            assert!(!takes(apart, ["eu-west-1a", zone], 0).await, "{zone}");
        }
        for zones in [["eu-west-1a", "eu-west-1b"], ["rack-1-11", "rack-11-1"], ["a", "a"]] {
            assert!(takes(apart, zones, 0).await, "{zones:?}");
        }
        for hosts in [["localhost", "localhost."], ["localhost", "127.0.0.1"], ["127.1", "127.0.0.1"]] {
            assert!(!takes(hosts, ["a", "b"], 0).await && !takes(hosts, ["a", "b"], 1).await, "{hosts:?}");
            assert!(takes(hosts, ["a", "b"], 2).await, "{hosts:?}");
        }
    }
}
