//! What each metric means, and which are there from a node's start.

use flotilla_protocol::cluster::Role;

/// A line for each metric: its name, a space, and its help.
const HELP: &str = include_str!("help.txt");

pub fn describe() {
    for (name, help) in HELP.lines().filter_map(|line| line.split_once(' ')) {
        // The exporter keeps descriptions by name, and takes each metric's type from its series.
        metrics::describe_gauge!(name, help);
    }
}

/// An alert cannot see the first rise of a counter that had no series before it.
pub fn start_at_zero(role: Role) {
    let own = format!("flotilla_{role}_");
    let names = HELP.lines().filter_map(|line| Some(line.split_once(' ')?.0));
    for name in names.filter(|name| name.starts_with(&own) || name.starts_with("flotilla_net_")) {
        match LABELLED.iter().find(|(labelled, ..)| *labelled == name) {
            Some((_, label, values)) => {
                values.iter().for_each(|value| metrics::counter!(name, *label => *value).increment(0));
            }
            None if name.ends_with("_total") => metrics::counter!(name).increment(0),
            None if GAUGES.contains(&name) => metrics::gauge!(name).set(0),
            None => {}
        }
    }
}

/// The counters that have a label, with the values of it that alerts use.
const LABELLED: [(&str, &str, &[&str]); 6] = [
    ("flotilla_builder_busy_microseconds_total", "on", &[]),
    ("flotilla_builder_engine_results_total", "way", &[]),
    ("flotilla_builder_overloaded_total", "reason", &[]),
    ("flotilla_gateway_errors_total", "code", &["-32005", "-32002", "-32603"]),
    ("flotilla_gateway_evictions_total", "resource", &[]),
    (
        "flotilla_gateway_overloaded_total",
        "reason",
        &[
            "no_builder",
            "halted",
            "log_full",
            "shard_unavailable",
            "redo_stalled",
            "forwarding",
            "gateway_behind",
            "execution",
            "verification",
        ],
    ),
];

/// Those for which zero is true until they are set.
const GAUGES: [&str; 7] = [
    "flotilla_builder_active",
    "flotilla_gateway_limited_windows",
    "flotilla_log_archive_needed_records_gone",
    "flotilla_log_archive_unmended_imports",
    "flotilla_log_archive_unmended_records",
    "flotilla_log_leading",
    "flotilla_verifier_unverified_slots",
];
