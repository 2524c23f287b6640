//! The lines of `status` about versions and execution rules.

use flotilla_log::Releases;
use std::collections::BTreeMap;

/// How many nodes of a group are named.
const NAMED: usize = 8;

fn list(names: &[&str]) -> String {
    match names.split_at_checked(NAMED) {
        Some((named, rest)) if !rest.is_empty() => format!("{} and {} more", named.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

pub fn print(releases: &Releases) {
    let mut groups = BTreeMap::<_, Vec<&str>>::new();
    for (name, release) in &releases.nodes {
        groups.entry((release.rules, &release.version)).or_default().push(name);
    }
    let older =
        releases.nodes.iter().filter(|(_, release)| release.rules <= releases.rules).map(|(name, _)| name);
    let awaited = Vec::from_iter(older.chain(&releases.absent).map(String::as_str));
    match groups.keys().next_back() {
        Some((newest, _)) if *newest > releases.rules && !awaited.is_empty() => {
            println!("rules       {}; the move to {newest} waits for {}", releases.rules, list(&awaited));
        }
        _ => println!("rules       {}", releases.rules),
    }
    for (place, ((rules, version), names)) in groups.iter().enumerate() {
        let nodes = if groups.len() == 1 { format!("{} nodes", names.len()) } else { list(names) };
        println!(
            "{:<12}{version} with rules up to {rules}: {nodes}",
            if place == 0 { "versions" } else { "" }
        );
    }
}
