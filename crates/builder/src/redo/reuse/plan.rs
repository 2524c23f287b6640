//! Which of a precedent's transactions must run again. No I/O.
//!
//! One stands if it uses no key on which the branches differ, and conflicts with no earlier one that runs again, on
//! either branch. So running all that stand, and then the others, gives the same results as the published order does.
//!
//! A frame has only the last value of each key. So of a frame's writers of one key, all stand or none does.

use super::precedent::{KeyId, Precedent, Uses};
use alloy_primitives::U256;
use flotilla_engine::{Fingerprint, Tape, Use};
use flotilla_protocol::{Account, Chain, Changes, Key, MAX_CHAINS, StateReader, Value};
use flotilla_view::{ChainKey, View};
use foldhash::{HashMap, HashSet};
use std::collections::BTreeMap;

/// A frame whose conflicts take more passes than this to follow runs again whole.
const PASSES: usize = 8;
const NEVER: u32 = u32::MAX;

pub struct Plan<'a> {
    old: &'a Precedent,
    uses: &'a Uses,
    /// By rank.
    pub stands: Vec<bool>,
    /// By key.
    conflicts: Vec<Conflicts>,
    /// What those that stand leave in the keys that reruns are known to use, and in the accounts that are only credited.
    overlay: HashMap<ChainKey, Value>,
}

#[derive(Clone, Copy)]
struct Conflicts {
    /// Before the first transaction.
    differs: bool,
    is_credited: bool,
    /// The ranks of the first reruns that use it, and that write it.
    used: u32,
    written: u32,
}

/// The state that reruns start from: the view, and the writes of those that stand.
pub struct Base<'a> {
    pub view: &'a View,
    pub overlay: Option<&'a HashMap<ChainKey, Value>>,
}

impl<'a> Plan<'a> {
    pub fn new(old: &'a Precedent, uses: &'a Uses, differing: &HashSet<Fingerprint>) -> Self {
        let differs = old.keys.iter().map(|key| differing.contains(&key.fingerprint));
        let mut conflicts = Vec::from_iter(differs.map(|differs| Conflicts {
            differs,
            is_credited: false,
            used: NEVER,
            written: NEVER,
        }));
        uses.credited.iter().for_each(|id| conflicts[*id as usize].is_credited = true);
        let stands = vec![true; uses.transactions()];
        let mut plan = Self { old, uses, stands, conflicts, overlay: HashMap::default() };
        for (ranks, taped) in &uses.frames {
            taped.tape.random.iter().for_each(|rank| plan.rerun(ranks.start + rank));
        }
        plan.follow_conflicts();
        plan
    }

    pub fn reruns(&self) -> impl Iterator<Item = usize> {
        (0..self.stands.len()).filter(|rank| !self.stands[*rank])
    }

    /// Takes in the keys that the reruns have really used, and says whether they saw the right values and all others still stand.
    /// `None` if one has used an account that was only credited.
    pub fn holds_after(&mut self, tape: &Tape) -> Option<bool> {
        let reruns =
            Vec::from_iter((0..).zip(self.uses.tapes()).filter(|(rank, _)| !self.stands[*rank as usize]));
        let (count, mut is_news, mut was_misled) = (reruns.len(), false, false);
        for (place, (rank, (old, old_rank))) in reruns.into_iter().enumerate() {
            if tape.uses(place).eq(old.uses(old_rank)) {
                continue;
            }
            for (id, how) in tape.uses(place).filter_map(|(key, how)| Some((*self.old.ids.get(&key)?, how))) {
                let Conflicts { used, is_credited, .. } = self.conflicts[id as usize];
                was_misled |= used == NEVER && !is_credited && self.standing(id).is_some();
                is_news |= match (self.conflicts[id as usize].is_credited, how) {
                    (true, Use::Read | Use::Write) => return None,
                    (false, Use::Credit) => self.conflicts[id as usize].note(Use::Write, rank),
                    _ => self.conflicts[id as usize].note(how, rank),
                };
            }
        }
        if is_news {
            self.follow_conflicts();
        }
        Some(!was_misled && self.reruns().count() == count)
    }

    fn rerun(&mut self, rank: u32) {
        self.stands[rank as usize] = false;
        self.uses.of(rank).iter().for_each(|(id, how)| _ = self.conflicts[*id as usize].note(*how, rank));
    }

    fn follow_conflicts(&mut self) {
        for (ranks, _) in &self.uses.frames {
            let is_settled = (0..PASSES).any(|_| {
                let mut is_settled = true;
                for rank in ranks.clone() {
                    let forbids =
                        |(id, how): &(KeyId, Use)| self.conflicts[*id as usize].forbid(*how, rank, ranks.end);
                    if self.stands[rank as usize] && self.uses.of(rank).iter().any(forbids) {
                        self.rerun(rank);
                        is_settled = false;
                    }
                }
                is_settled
            });
            if !is_settled {
                ranks.clone().for_each(|rank| self.rerun(rank));
            }
        }
    }

    /// `None` if the view lacks an account that is credited.
    pub fn base<'b>(&'b mut self, view: &'b View) -> Option<Base<'b>> {
        let (mut sums, uses) = (HashMap::<KeyId, U256>::default(), self.uses);
        let payers = (0..).zip(uses.tapes()).take_while(|_| !uses.credited.is_empty());
        for (rank, (tape, own)) in payers.filter(|(rank, _)| self.stands[*rank as usize]) {
            let credits = uses.of(rank).iter().filter(|(_, how)| *how == Use::Credit);
            credits.for_each(|(id, _)| *sums.entry(*id).or_default() += tape.tip(own));
        }
        let paid = |(id, sum): (KeyId, U256)| {
            let (chain, key) = self.old.keys[id as usize].key?;
            let account = view.get(chain, &key)?.as_account();
            Some((
                (chain, key),
                Value::account(Account { balance: account.balance.checked_add(sum)?, ..account }),
            ))
        };
        let used = (0..).zip(&self.conflicts).filter(|(_, conflicts)| conflicts.used != NEVER);
        let written =
            used.filter_map(|(id, _)| self.old.keys[id as usize].key.zip(Some(self.standing(id)?.0.clone())));
        self.overlay = written.map(Some).chain(sums.into_iter().map(paid)).collect::<Option<_>>()?;
        Some(Base { view, overlay: Some(&self.overlay) })
    }

    /// The last value that those which stand write to a key, and whether they had changed it before.
    #[inline]
    fn standing(&self, id: KeyId) -> Option<(&Value, bool)> {
        let (Conflicts { is_credited, written, .. }, versions) =
            (self.conflicts[id as usize], self.old.versions(id));
        if is_credited {
            return self.overlay.get(&self.old.keys[id as usize].key?).map(|value| (value, false));
        }
        versions.iter().rposition(|(end, _)| *end <= written).map(|last| (&versions[last].1, last > 0))
    }

    /// Gives the whole frame's changes, from those of the reruns, and brings `differing` up to date. It lists every key
    /// that the old frames used. `None` if the view lacks a key, and `differing` is then as it was.
    pub fn merge(
        &self,
        reruns: BTreeMap<Chain, Changes>,
        view: &View,
        differing: &mut HashSet<Fingerprint>,
    ) -> Option<BTreeMap<Chain, Changes>> {
        let room = |keys: &usize| Changes { reads: Vec::new(), writes: Vec::with_capacity(*keys) };
        let mut merged = Vec::from_iter(self.old.listed.iter().map(room));
        let (mut rewritten, mut new_keys) = (vec![None; self.old.keys.len()], Vec::new());
        for (chain, Changes { reads, writes }) in &reruns {
            let reads = reads.iter().map(|key| (key, None));
            for (key, value) in reads.chain(writes.iter().map(|(key, value)| (key, Some(value)))) {
                let fingerprint = Fingerprint::new(*chain, key);
                match self.old.ids.get(&fingerprint).filter(|id| self.old.keys[**id as usize].key.is_some()) {
                    Some(id) => rewritten[*id as usize] = value,
                    None => new_keys.push((fingerprint, (*chain, *key), value)),
                }
            }
        }
        let mut list = |(chain, key): ChainKey, value: Option<&Value>| {
            let Changes { reads, writes } = &mut merged[chain.index()];
            match value {
                Some(value) => writes.push((key, value.clone())),
                None => reads.push(key),
            }
        };
        let (mut agreeing, mut disagreeing) = (Vec::new(), Vec::new());
        for ((id, old), rewritten) in (0..).zip(&self.old.keys).zip(rewritten) {
            let Some(key) = old.key else { continue };
            let last = match (rewritten, self.standing(id)) {
                (Some(value), standing) => Some((value, standing.is_some())),
                (None, standing) => standing,
            };
            let (value, conflicts) = (last.map(|(value, _)| value), self.conflicts[id as usize]);
            if conflicts.written != NEVER || conflicts.is_credited {
                match self.old.versions(id).last().map(|(_, value)| value) {
                    before if before != value && !conflicts.differs => disagreeing.push(old.fingerprint),
                    before @ Some(_) if before == value && conflicts.differs => {
                        agreeing.push(old.fingerprint)
                    }
                    _ => {}
                }
            }
            // Code is written blind, so it counts as changed whatever the chain had.
            let twice = last.filter(|(_, is_twice)| *is_twice && !matches!(key.1, Key::Code(_)));
            let is_restored =
                if let Some((value, _)) = twice { view.get(key.0, &key.1)? == *value } else { false };
            list(key, value.filter(|_| !is_restored));
        }
        for (fingerprint, key, value) in new_keys {
            disagreeing.extend(value.map(|_| fingerprint));
            list(key, value);
        }
        agreeing.iter().for_each(|key| _ = differing.remove(key));
        differing.extend(disagreeing);
        for Changes { reads, writes } in &mut merged {
            reads.sort_unstable();
            writes.sort_by_key(|(key, _)| *key);
        }
        let chains = flotilla_protocol::ChainSet::first(MAX_CHAINS).iter();
        Some(chains.zip(merged).filter(|(_, changes)| !changes.is_empty()).collect())
    }

    /// The whole frame's tape, given that of the reruns.
    pub fn tape(&self, reruns: &Tape) -> Tape {
        let (mut tape, mut places) = (Tape::default(), 0..);
        for ((old, rank), stands) in self.uses.tapes().zip(&self.stands) {
            match stands {
                true => tape.push_from(old, rank),
                false => tape.push_from(reruns, places.next().expect("it has no end")),
            }
        }
        tape
    }
}

impl Conflicts {
    /// Says whether a rerun's use of the key is news.
    fn note(&mut self, how: Use, rank: u32) -> bool {
        let before = (self.used, self.written);
        match how {
            Use::Credit => {}
            Use::Read => self.used = self.used.min(rank),
            Use::Write => (self.used, self.written) = (self.used.min(rank), self.written.min(rank)),
        }
        before != (self.used, self.written)
    }

    /// Whether a transaction with this use cannot stand.
    #[inline]
    fn forbid(&self, how: Use, rank: u32, frame_end: u32) -> bool {
        match how {
            Use::Credit => false,
            Use::Read => self.differs || self.written < rank,
            Use::Write => self.differs || self.used < rank || self.written < frame_end,
        }
    }
}

impl StateReader for Base<'_> {
    #[inline]
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let standing = self.overlay.and_then(|overlay| overlay.get(&(chain, *key)));
        standing.cloned().or_else(|| self.view.get(chain, key))
    }

    fn prefetch(&self, keys: &[ChainKey]) {
        self.view.prefetch(keys);
    }
}
