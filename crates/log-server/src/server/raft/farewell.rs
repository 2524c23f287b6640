//! Lets a voter that stopped in good order prove that its disk has forgotten nothing. No I/O.
//!
//! If the log cannot do without it, it leaves its last vote and entry with just enough peers to make a quorum with it. If
//! it comes back with those, and every one of the peers still has them, it counts as sure itself. It cannot have run in
//! between: any other start [warns](super::standing::Warn) one of these peers, which then forgets. A majority that leaves
//! the voter out has one. A start whose disk is proven needs fewer peers, so it counts that proof only if one is among them.
//! Only a vouch passes them all by, and that is the operator's word that they do not run.
//!
//! Until it comes back, its farewell also answers for it when another voter starts. That one's own farewell may have
//! been kept by the voter that has stopped, or be from before a change of voters.
//!
//! This proof outlasts a reboot. After a crash there is only the voter's own [evidence](super::evidence).

use super::{
    LogId, Vote,
    incarnation::Known,
    standing::{Boot, LeaderId},
};
use flotilla_commit::{Place, StreamId};
use flotilla_log::ledger::Clearings;
use flotilla_protocol::request;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, pin::pin, time::Duration};

const PROMPT_SYNC: Duration = Duration::from_millis(50);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Farewell {
    pub boot: Boot,
    /// Both are on its disk.
    pub standing: (Vote, Option<LogId>),
    /// So is what it has [accepted](flotilla_commit::Store::reach) in streams.
    pub tail: (StreamId, Place),
    /// The entry that set the voters, of which it and the keepers are a quorum.
    pub members: Option<LogId>,
    pub cleared: Clearings,
    pub keepers: Vec<String>,
}

/// Who may still keep a starting voter's last farewell.
pub(super) enum Keepers {
    /// By id.
    Noted(Vec<u64>),
    /// Any peers may, if this start left one. Release 0.6.0 noted none.
    Unnoted(Boot),
}

impl Keepers {
    /// Whether one of them is among the `peers` that have answered, by id, with what each keeps for this voter. `spare` of
    /// the voters are not needed for a quorum.
    pub fn are_met(&self, peers: &[(u64, &Kept)], spare: usize) -> bool {
        match self {
            Self::Noted(ids) => ids.is_empty() || peers.iter().any(|(id, _)| ids.contains(id)),
            Self::Unnoted(last) => {
                let mut farewells = peers.iter().filter_map(|(_, kept)| kept.farewell.as_ref());
                peers.len() > spare || farewells.any(|farewell| farewell.boot == *last)
            }
        }
    }
}

/// The answer is false unless the peer now keeps it.
#[derive(Serialize, Deserialize)]
pub(super) struct Leave {
    pub farewell: Farewell,
    pub ticket: u64,
    pub warnings: Warnings,
}
request!(Leave, "raft.leave", bool);

/// What starting voters have told the one that leaves. Its keepers remember that in its place.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Warnings {
    pub barred: Option<LeaderId>,
    pub incarnations: Known,
}

/// What one voter has for another.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Kept {
    /// Drawn again at each of the other's starts, so that a farewell which was delayed past one is refused.
    pub ticket: u64,
    pub farewell: Option<Farewell>,
    /// The first start since then.
    claimed_by: Option<Boot>,
}

impl Kept {
    fn claim(&mut self, boot: Boot) {
        if *self.claimed_by.get_or_insert(boot) != boot {
            self.farewell = None;
        }
    }
}

/// Takes so many of the peers as they answer, each with the time of its sync. The next start needs a write from every
/// keeper, so those with slow disks come last. Spare keepers would be unsafe: two starts could each use other ones.
///
/// `None` if there is a peer to spare. They are then a quorum without the voter, whose next start needs no farewell, and
/// should not be tied to some of them.
pub(super) async fn choose_keepers<T>(
    answers: impl Stream<Item = (T, Duration)>,
    count: usize,
) -> Option<Vec<T>> {
    let (mut answers, mut heard) = (pin!(answers), Vec::new());
    while let Some(answer) = answers.next().await {
        heard.push(answer);
        if heard.iter().filter(|(_, sync)| *sync < PROMPT_SYNC).count() > count {
            return None;
        }
    }
    heard.sort_by_key(|(_, sync)| *sync);
    Some(heard.into_iter().take(count).map(|(peer, _)| peer).collect())
}

/// By name.
#[derive(Default)]
pub(super) struct Farewells(Mutex<BTreeMap<String, Kept>>);

impl Farewells {
    fn with<T>(&self, name: &str, act: impl FnOnce(&mut Kept) -> T) -> T {
        act(self
            .0
            .lock()
            .entry(name.into())
            .or_insert_with(|| Kept { ticket: rand::random(), ..Kept::default() }))
    }

    pub fn of(&self, name: &str) -> Kept {
        self.with(name, |kept| kept.clone())
    }

    /// Those that answer for their voters.
    pub fn stopped(&self) -> BTreeMap<String, Farewell> {
        let all = self.0.lock();
        let unclaimed = all.iter().filter(|(_, kept)| kept.claimed_by.is_none());
        unclaimed.filter_map(|(name, kept)| Some((name.clone(), kept.farewell.clone()?))).collect()
    }

    pub fn keep(&self, name: &str, Leave { farewell, ticket, .. }: Leave) -> bool {
        self.with(name, |kept| {
            if kept.ticket == ticket {
                (kept.farewell, kept.claimed_by) = (Some(farewell), None);
            }
            kept.ticket == ticket
        })
    }

    pub fn note_start(&self, name: &str, boot: Boot) {
        self.with(name, |kept| {
            kept.ticket = rand::random();
            kept.claim(boot);
        });
    }

    /// A keeper that was cut off hears only later of a start by release 0.6.0, or of one that was vouched for.
    pub fn note_running(&self, name: &str, boot: Boot) {
        self.with(name, |kept| {
            if kept.farewell.as_ref().is_some_and(|farewell| farewell.boot != boot) {
                kept.claim(boot);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_farewell_serves_one_start_however_late_it_is_repeated() {
        let farewells = Farewells::default();
        let farewell = Farewell {
            boot: 1,
            standing: (Vote::new(0, 0), None),
            tail: Default::default(),
            members: None,
            cleared: [].into(),
            keepers: vec![],
        };
        let ticket = farewells.of("a").ticket;
        let warnings = || Warnings { barred: None, incarnations: Known::default() };
        let leave =
            || farewells.keep("a", Leave { farewell: farewell.clone(), ticket, warnings: warnings() });
        assert!(leave() && farewells.stopped().contains_key("a"));
        for (boot, is_kept) in [(2, true), (2, true), (3, false), (2, false)] {
            farewells.note_start("a", boot);
            assert!(!leave() && farewells.stopped().is_empty());
            assert_eq!(farewells.of("a").farewell.is_some(), is_kept);
        }
    }
}
