//! Whether the machines' clocks bear out a jump. Voters that are wrong together have no other witness. No I/O.

use super::steer::MAX_LAG;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// A node, and what it answered.
pub struct Witness {
    pub host: String,
    pub machine: Option<String>,
    pub wall: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Confirmed,
    /// Most machines that answered are far to one side, and this is their median.
    Contradicted(Duration),
    /// With the silent machines, most could be.
    Unwitnessed,
}

/// Each machine has one vote on `time`, and a silent one counts against it.
///
/// A silent machine is known only by its hosts, of which it may have many. So half of the hosts will do too.
pub fn judge(time: Duration, nodes: &[Witness]) -> Verdict {
    let names = BTreeMap::from_iter(nodes.iter().filter_map(|it| Some((&it.host, it.machine.as_ref()?))));
    let by_host = votes(nodes.iter().map(|it| (&it.host, it.wall)));
    let by_machine = votes(nodes.iter().map(|it| (*names.get(&it.host).unwrap_or(&&it.host), it.wall)));
    let is_spread = BTreeSet::from_iter(names.values()).len() > 1;
    // On one machine, each host or else each node counts as a clock of its own.
    let mut heard = match (is_spread, by_host.len()) {
        (true, _) => by_machine.clone(),
        (false, 1) => nodes.iter().map(|it| it.wall).collect(),
        (false, _) => by_host.clone(),
    };
    heard.retain(Option::is_some);
    heard.sort();
    match heard.get(heard.len() / 2) {
        Some(&Some(median)) if may_outvote(time, &heard) => Verdict::Contradicted(median),
        _ if is_spread && may_outvote(time, &by_machine) && may_outvote(time, &by_host) => {
            Verdict::Unwitnessed
        }
        _ => Verdict::Confirmed,
    }
}

/// One clock for each key, if any of its nodes answered.
fn votes<'a>(clocks: impl Iterator<Item = (&'a String, Option<Duration>)>) -> Vec<Option<Duration>> {
    let mut votes = BTreeMap::new();
    for (key, wall) in clocks {
        let vote = votes.entry(key).or_insert(wall);
        *vote = vote.or(wall);
    }
    votes.into_values().collect()
}

/// Whether most are silent or far earlier, or most are silent or far later.
fn may_outvote(time: Duration, votes: &[Option<Duration>]) -> bool {
    let count = |lead: &dyn Fn(Duration) -> Duration| {
        votes.iter().filter(|vote| vote.is_none_or(|wall| lead(wall) > MAX_LAG)).count()
    };
    2 * count(&|wall| time.saturating_sub(wall)).max(count(&|wall| wall.saturating_sub(time))) > votes.len()
}

#[cfg(test)]
mod tests {
    use super::{Verdict::*, *};

    const TIME: Duration = Duration::from_secs(1000);
    const EARLY: Duration = Duration::from_secs(990);
    const LATE: Duration = Duration::from_secs(1010);

    /// Each word is a machine, and each sign a node that agrees, is early, is late, or is silent.
    fn verdict(machines: &str, has_many_hosts: bool) -> Verdict {
        let node = |machine: usize, (nth, sign): (usize, char)| {
            let wall = "=-+".find(sign).map(|at| [TIME, EARLY, LATE][at]);
            let host = format!("{machine}.{}", if has_many_hosts { nth } else { 0 });
            Witness { host, machine: wall.map(|_| machine.to_string()), wall }
        };
        let machines = machines.split(' ').enumerate();
        let nodes =
            machines.flat_map(|(machine, signs)| signs.char_indices().map(move |it| node(machine, it)));
        judge(TIME, &Vec::from_iter(nodes))
    }

    #[test]
    fn one_wrong_machine_and_a_dead_one_stop_nothing() {
        assert_eq!(verdict("= = = ---- ....", false), Confirmed);
        assert_eq!(verdict("= = = ++++++++", true), Confirmed);
        assert_eq!(verdict("===== ===== .....", true), Confirmed);
    }

    #[test]
    fn a_minority_of_machines_confirms_nothing_in_any_order_of_starts() {
        for (wrong, clock) in [("- ", EARLY), ("+ ", LATE)] {
            for started in 0..=9 {
                let machines = format!("{}{}= = =", wrong.repeat(started), ". ".repeat(9 - started));
                let expected = if started > 3 { Contradicted(clock) } else { Unwitnessed };
                assert_eq!(verdict(&machines, false), expected, "{machines}");
            }
        }
    }

    #[test]
    fn half_of_the_machines_are_enough() {
        assert_eq!(verdict("= = = = = . . . . .", false), Confirmed);
        assert_eq!(verdict("= = = = . . . . .", false), Unwitnessed);
        assert_eq!(verdict("= = = - - - + + + +", false), Confirmed);
    }

    #[test]
    fn on_one_machine_only_the_nodes_that_answer_count() {
        for has_many_hosts in [false, true] {
            assert_eq!(verdict("===---......", has_many_hosts), Confirmed);
            assert_eq!(verdict("===----.....", has_many_hosts), Contradicted(EARLY));
        }
    }
}
