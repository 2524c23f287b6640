//! Whether a voter can be sure that the log has all that it ever committed. No I/O.
//!
//! A voter that has kept running has forgotten nothing, and one that starts learns from enough of those. If too few
//! are left, a whole quorum may have forgotten an entry. The starting voter then raises a *doubt* with every voter,
//! and none takes part in Raft until some voter's [`Guard`](super::guard::Guard) has cleared it.
//!
//! So a doubt drops no entry and makes none. No new term outranks a disk that is put back, and empty disks stay empty,
//! which raises the same doubt at the next start.

use super::excuses::Excuses;
use flotilla_log::{
    ledger::{Clearings, DoubtId},
    messages::{Awaited, Cursor, Progress},
};
use flotilla_protocol::Branch;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::UNIX_EPOCH,
};
use tokio::sync::watch;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Doubt {
    pub id: DoubtId,
    /// A quorum of the voters have empty disks, so the rest may well lack the newest entries.
    pub emptied: bool,
    /// Drawn once, so that all voters that clear it by a vouch ask for the same.
    branch: Branch,
}

impl Doubt {
    pub fn new(emptied: bool) -> Self {
        Self { id: rand::random(), emptied, branch: unused_branch() }
    }

    /// Where a log that is on branch `now` goes on, if a vouch clears this. It may be there already.
    pub fn branch_after(&self, now: Branch) -> Branch {
        if now <= self.branch { self.branch } else { now + 1 + self.branch % u64::from(BRANCH_SPREAD) }
    }
}

pub(super) type Doubts = BTreeSet<Doubt>;

/// About a second's worth.
const BRANCH_SPREAD: u32 = 1 << 20;

/// A block's hash does not depend on its transactions. So a log that may have lost some takes a branch that no lost log
/// can have had: past the time in microseconds, by a random part in case the clock has been set back.
pub fn unused_branch() -> Branch {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64 + u64::from(branch_offset())
}

pub(super) fn branch_offset() -> u32 {
    rand::random_range(0..BRANCH_SPREAD)
}

#[derive(Clone, Default, PartialEq)]
pub(super) struct Belief {
    /// Its log has all that its peers had when it started, and when its last doubt was cleared.
    pub caught_up: bool,
    pub open: Doubts,
    /// A leader commits these before it serves.
    pub cleared: Clearings,
    /// How many doubts it has heard raised. Any disk may have changed before each.
    pub raised: u64,
    /// Some voter has found no other history in the archive. Until then, no record is written there.
    pub archive_matches: bool,
    /// Why this voter last failed to find that.
    pub archive_doubt: Option<String>,
    /// By name, what the operator has read from the disks of chain nodes that cannot run.
    pub heard_for: BTreeMap<String, Progress>,
    /// What its reason names, if a vouch can excuse that.
    pub awaited: Vec<Awaited>,
    waits_for: Option<String>,
    /// What the log is known to have lost. It stays until the voter stops.
    loss: Option<String>,
}

impl Belief {
    pub fn is_sure(&self) -> bool {
        self.caught_up && self.open.is_empty() && self.loss.is_none()
    }

    /// Why the voter is not sure.
    pub fn hindrance(&self) -> Option<String> {
        let said = self.loss.as_ref().or(self.waits_for.as_ref());
        (!self.is_sure()).then(|| said.map_or("it is catching up with the other voters", |said| said).into())
    }
}

#[derive(Default)]
pub(super) struct Trust {
    belief: watch::Sender<Belief>,
    pub excuses: Excuses,
    /// By name, how far the followers had come that have looked for a leader since this voter was last sure.
    followers: Mutex<BTreeMap<String, Cursor>>,
    /// By name, what nodes have said of their disks in that time.
    told: Mutex<BTreeMap<String, Progress>>,
}

impl Trust {
    pub fn get(&self) -> watch::Ref<'_, Belief> {
        self.belief.borrow()
    }

    pub fn watch(&self) -> watch::Receiver<Belief> {
        self.belief.subscribe()
    }

    fn change(&self, change: impl FnOnce(&mut Belief)) {
        self.belief.send_if_modified(|belief| {
            let old = belief.clone();
            change(belief);
            if belief.is_sure() {
                (belief.awaited, belief.waits_for) = (Vec::new(), None);
                belief.heard_for.clear();
                self.followers.lock().clear();
                self.told.lock().clear();
            }
            *belief != old
        });
    }

    pub fn catch_up(&self) {
        self.change(|belief| belief.caught_up = true);
    }

    pub fn fall_behind(&self) {
        self.change(|belief| belief.caught_up = false);
    }

    pub fn doubt_archive(&self, cause: String) {
        self.change(|belief| belief.archive_doubt = Some(cause));
    }

    pub fn accept_archive(&self) {
        self.change(|belief| belief.archive_matches = true);
    }

    pub fn raise(&self, doubt: Doubt) {
        self.change(|belief| {
            let is_new = !belief.cleared.contains_key(&doubt.id) && belief.open.insert(doubt);
            belief.raised += u64::from(is_new);
        });
    }

    pub fn clear(&self, cleared: &Clearings) {
        self.change(|belief| {
            belief.open.retain(|doubt| !cleared.contains_key(&doubt.id));
            for (&doubt, &branch) in cleared {
                let least = belief.cleared.entry(doubt).or_default();
                *least = branch.max(*least);
            }
        });
    }

    pub fn hear_for(&self, name: String, progress: Progress) {
        self.change(|belief| _ = belief.heard_for.insert(name, progress));
    }

    pub fn wait_for(&self, awaited: Vec<Awaited>) {
        if !awaited.is_empty() {
            self.say(Awaited::reason(&awaited), awaited);
        }
    }

    /// Says why the doubt stays, whatever the operator excuses.
    pub fn hold(&self, reason: String) {
        self.say(reason, Vec::new());
    }

    fn say(&self, reason: String, awaited: Vec<Awaited>) {
        let reason = Some(reason);
        if self.get().waits_for != reason {
            tracing::warn!(reason, "this voter waits");
            self.change(|belief| (belief.waits_for, belief.awaited) = (reason, awaited));
        }
    }

    pub fn lose(&self, loss: String) {
        if self.get().loss.is_none() {
            tracing::error!(error = loss, "this voter no longer serves");
            self.change(|belief| belief.loss = Some(loss));
        }
    }

    /// A node has several clients, and may restart, so only its furthest word counts.
    pub fn hear(&self, follower: &str, cursor: Cursor) {
        if !self.get().is_sure() {
            let mut followers = self.followers.lock();
            let furthest = followers.entry(follower.into()).or_insert(cursor);
            *furthest = std::cmp::max_by_key(*furthest, cursor, |it| it.index);
        }
    }

    pub fn hear_progress(&self, name: &str, progress: Progress) {
        if !self.get().is_sure() {
            self.told.lock().insert(name.into(), progress);
        }
    }

    pub fn told(&self) -> BTreeMap<String, Progress> {
        self.told.lock().clone()
    }

    pub fn followers(&self) -> BTreeMap<String, Cursor> {
        self.followers.lock().clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_doubt_is_cleared_once_and_only_by_its_own_check() {
        let (trust, [old, new]) =
            (Trust::default(), [1, 2].map(|id| Doubt { id, emptied: false, branch: 0 }));
        trust.catch_up();
        trust.raise(old);
        trust.raise(new);
        trust.clear(&[(old.id, 0)].into());
        assert!(!trust.get().is_sure());
        trust.clear(&[(new.id, 0)].into());
        trust.raise(old);
        assert!(trust.get().is_sure(), "a late message reopened it");
        assert_eq!(trust.get().raised, 2);
    }
}
