//! Shuts out a voter's earlier process once a later one has [rejoined](super::rejoin). No I/O.
//!
//! A machine that was taken for dead may only be cut off, and its process has the same key as its replacement. Each of
//! the two could then make a quorum. So every start is numbered above all that its peers know of, and is announced to a
//! majority that leaves the voter out. Any quorum with the earlier process has one of those peers, whose standing names
//! the later one. A candidate or a starting voter reads the standings of its whole quorum before it counts any. A leader
//! is told or barred, and names in each append the process that may answer it. A peer syncs what it is told before it
//! answers, so the order of starts needs no clock. That also shows up a disk which has missed a start of its own voter.

use super::{Wal, standing::Boot, wal::Notes};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};
use tokio::sync::watch;

/// One start of a voter. A later one is greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Incarnation {
    number: u64,
    pub boot: Boot,
}

/// What one process knows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Known {
    /// `None` until it has heard its peers.
    pub own: Option<Incarnation>,
    /// The last that took part from its disk.
    resumes: Option<Incarnation>,
    /// By name.
    newest: BTreeMap<String, Incarnation>,
}

pub(in crate::server) struct Incarnations {
    name: String,
    /// The least number that this process takes. That puts it above an abandoned start that only silent peers heard of.
    started_at: u64,
    known: watch::Sender<Known>,
}

impl Incarnations {
    pub fn new(name: String, wall_clock: Duration) -> Self {
        Self { name, started_at: wall_clock.as_micros() as u64, known: watch::Sender::default() }
    }

    /// With what its disk has.
    pub fn resumed(self, wal: &Wal) -> Self {
        let Notes { own, newest, .. } = wal.notes();
        self.known.send_replace(Known { own: None, resumes: own, newest });
        self
    }

    pub(super) fn add_to(&self, notes: &mut Notes) {
        let known = self.known();
        (notes.own, notes.newest) = (known.own.or(notes.own), known.newest);
    }

    /// Whether a process that knows this has the disk of its voter's last start, as far as this one has heard.
    pub(super) fn is_unbroken(&self, name: &str, process: &Known) -> bool {
        self.newest(name).is_none_or(|newest| [process.own, process.resumes].contains(&Some(newest)))
    }

    pub(super) fn known(&self) -> Known {
        self.known.borrow().clone()
    }

    pub(super) fn newest(&self, name: &str) -> Option<Incarnation> {
        self.known.borrow().newest.get(name).copied()
    }

    /// Makes this process the newest that it knows of. It must not have taken part yet.
    pub(super) fn claim(&self, boot: Boot) {
        self.known.send_modify(|known| {
            let last = known.newest.get(&self.name);
            let number = last.map_or(0, |last| last.number + u64::from(last.boot != boot));
            let own = Incarnation { number: number.max(self.started_at), boot };
            known.own = Some(own);
            known.raise(&self.name, own);
        });
    }

    pub(super) fn learn(&self, other: &Known) {
        self.known.send_modify(|known| other.newest.iter().for_each(|(name, it)| known.raise(name, *it)));
    }

    /// Whether this process may answer what was sent to that one.
    pub(super) fn answers_for(&self, addressed: Option<Incarnation>) -> bool {
        if let Some(later) = addressed.filter(|_| addressed > self.newest(&self.name)) {
            self.known.send_modify(|known| known.raise(&self.name, later));
        }
        self.is_current()
    }

    /// Whether that process's word still counts.
    pub(super) fn counts(&self, name: &str, process: Option<Incarnation>) -> bool {
        self.known.borrow().counts(name, process)
    }

    /// Names this process in its reports.
    pub fn own(&self) -> Option<(u64, Boot)> {
        self.known.borrow().own.map(|own| (own.number, own.boot))
    }

    /// Whether a process that names itself so has been replaced.
    pub fn is_replaced(&self, name: &str, process: Option<(u64, Boot)>) -> bool {
        !self.counts(name, process.map(|(number, boot)| Incarnation { number, boot }))
    }

    pub(super) fn is_current(&self) -> bool {
        let known = self.known.borrow();
        known.counts(&self.name, known.own)
    }

    /// Returns once a later process has taken this one's place.
    pub async fn replaced(&self) {
        _ = self.known.subscribe().wait_for(|known| !known.counts(&self.name, known.own)).await;
    }
}

impl Known {
    fn raise(&mut self, name: &str, heard: Incarnation) {
        let newest = self.newest.entry(name.into()).or_insert(heard);
        *newest = heard.max(*newest);
    }

    fn counts(&self, name: &str, process: Option<Incarnation>) -> bool {
        process.is_none() || process.as_ref() >= self.newest.get(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_start_outranks_an_earlier_one_whatever_its_clock_shows() {
        let [first, second] =
            [9000, 5].map(|clock| Incarnations::new("a".into(), Duration::from_secs(clock)));
        let peer = Incarnations::new("b".into(), Duration::ZERO);
        first.claim(2);
        peer.learn(&first.known());
        second.learn(&peer.known());
        second.claim(1);
        peer.learn(&second.known());
        peer.learn(&first.known());
        assert!(peer.counts("a", second.known().own) && !peer.counts("a", first.known().own));
        assert!(second.answers_for(first.known().own), "an append was on its way during the restart");
        assert!(first.is_current() && !first.answers_for(peer.newest("a")) && !first.is_current());
    }
}
