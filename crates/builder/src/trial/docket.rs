//! Which transactions are suspect, and the copies of them that wait for a trial. No I/O.

use super::notice::Noticed;
use crate::pending::{Pending, declared_keys};
use alloy_primitives::TxHash;
use flotilla_protocol::{Epoch, Transaction};
use flotilla_view::ChainKey;
use foldhash::{HashMap, HashSet};
use std::{
    collections::{VecDeque, hash_map::Entry},
    sync::Arc,
};

/// The most convicted transactions that are remembered.
const MAX_CONVICTED: usize = 4096;
/// The most keys that are remembered from unfinished trials.
const MAX_LEADS: usize = 1 << 20;

#[derive(Default)]
pub struct Docket {
    /// The newest that a gateway has named.
    pub epoch: Epoch,
    /// Any copy of these is held, whichever gateway sends it. Each stays until it passes a trial.
    suspects: HashSet<TxHash>,
    /// So are these, which other builders told of.
    pub noticed: Noticed,
    pub convicted: HashSet<TxHash>,
    /// Copies join here as they do in the pool, so one cannot be refused while another goes on to execute.
    held: HashMap<TxHash, Pending>,
    /// Those of them that no child has been given yet, oldest first.
    untried: VecDeque<TxHash>,
    /// The keys that a suspect's last trial had asked for, if that did not end. Those that were tried together share them.
    leads: HashMap<TxHash, usize>,
    lead_keys: Vec<HashSet<ChainKey>>,
}

impl Docket {
    pub fn suspect(&mut self, epoch: Epoch, hashes: Vec<TxHash>) {
        self.advance(epoch);
        self.suspects.extend(hashes);
    }

    /// Takes the suspects out of a batch.
    pub fn separate(&self, batch: &mut Vec<Pending>) -> Vec<Pending> {
        let is_suspect = |hash| {
            self.suspects.contains(&hash) || self.noticed.contains(&hash) || self.convicted.contains(&hash)
        };
        batch.extract_if(.., |pending| is_suspect(pending.transaction.hash)).collect()
    }

    /// Likewise, and keeps them for their trial. That goes on if the lobby refuses them, for the sake of their resends.
    pub fn hold(&mut self, epoch: Epoch, batch: &mut Vec<Pending>) {
        self.advance(epoch);
        let mut suspects = self.separate(batch);
        suspects.retain(|pending| epoch == self.epoch && !pending.is_refused());
        for pending in suspects {
            match self.held.entry(pending.transaction.hash) {
                Entry::Occupied(mut first) => first.get_mut().join(pending),
                Entry::Vacant(place) => {
                    self.untried.push_back(*place.key());
                    place.insert(pending);
                }
            }
        }
    }

    pub fn has_untried(&self) -> bool {
        !self.untried.is_empty()
    }

    /// They stay held until they are [released](Self::release).
    pub fn take_untried(&mut self, most: usize) -> Vec<Arc<Transaction>> {
        let hashes = self.untried.drain(..most.min(self.untried.len()));
        hashes.filter_map(|hash| Some(self.held.get(&hash)?.transaction.clone())).collect()
    }

    /// The keys that these will probably need, so that a resend's trial goes on from where the last one stopped.
    pub fn hints(&self, suspects: &[Arc<Transaction>]) -> HashSet<ChainKey> {
        let leads = HashSet::from_iter(suspects.iter().filter_map(|it| self.leads.get(&it.hash)));
        let found = leads.into_iter().flat_map(|lead| &self.lead_keys[*lead]).copied();
        suspects.iter().flat_map(|suspect| declared_keys(suspect)).chain(found).collect()
    }

    /// Notes the keys that a trial had asked for when it gave up on these.
    pub fn adjourn(&mut self, suspects: &[Arc<Transaction>], keys: HashSet<ChainKey>) {
        if self.lead_keys.iter().map(HashSet::len).sum::<usize>() > MAX_LEADS {
            (self.leads, self.lead_keys) = Default::default();
        }
        self.leads.extend(suspects.iter().map(|it| (it.hash, self.lead_keys.len())));
        self.lead_keys.push(keys);
    }

    /// Gives back those of `ruled` that are still held.
    pub fn release(&mut self, ruled: &[Arc<Transaction>], are_innocent: bool) -> Vec<Pending> {
        if are_innocent {
            for transaction in ruled {
                self.suspects.remove(&transaction.hash);
                self.noticed.remove(&transaction.hash);
            }
        }
        ruled.iter().filter_map(|transaction| self.held.remove(&transaction.hash)).collect()
    }

    pub fn convict(&mut self, hash: TxHash) {
        if self.convicted.len() >= MAX_CONVICTED {
            self.convicted.clear();
        }
        self.convicted.insert(hash);
    }

    /// Gateways send what an earlier epoch held again.
    fn advance(&mut self, epoch: Epoch) {
        if epoch > self.epoch {
            let Self { convicted, noticed, .. } = std::mem::take(self);
            *self = Self { epoch, convicted, noticed, ..Self::default() };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::lobby::Lobby;
    use crate::testing::pending;
    use std::time::{Duration, Instant};

    #[test]
    fn a_trial_starts_with_the_keys_that_the_last_one_found() {
        let [walker, other] = [1, 2].map(|user| [pending(user, 0, 0, Instant::now()).transaction]);
        let (mut docket, found) =
            (Docket::default(), (walker[0].home, flotilla_protocol::Key::Code(TxHash::ZERO)));
        docket.adjourn(&walker, HashSet::from_iter([found]));
        assert!(docket.hints(&walker).contains(&found) && !docket.hints(&other).contains(&found));
    }

    #[test]
    fn copies_share_one_trial_and_one_refusal_and_a_refusal_clears_nobody() {
        let (mut docket, start) = (Docket::default(), Instant::now());
        let later = start + Duration::from_secs(1);
        let lobby = Lobby::with_deadline(later - start);
        let is_held = |docket: &mut Docket, session, now| {
            let mut batch = vec![pending(1, 0, session, now)];
            lobby.seat_all(&mut batch, now);
            docket.hold(2, &mut batch);
            batch.is_empty()
        };
        docket.suspect(2, vec![pending(1, 0, 0, start).transaction.hash]);
        assert!(is_held(&mut docket, 1, start));
        let on_trial = docket.take_untried(9);
        assert!(is_held(&mut docket, 2, later) && !docket.has_untried());
        assert!(matches!(&lobby.refuse_late(later)[..], [only] if only.sessions[..] == [1, 2]));

        assert!(is_held(&mut docket, 3, later));
        assert!(matches!(&docket.release(&on_trial, true)[..], [only] if only.sessions()[..] == [3]));
        assert!(docket.take_untried(9).is_empty() && !is_held(&mut docket, 4, later));
    }
}
