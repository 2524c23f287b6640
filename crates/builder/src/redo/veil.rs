//! Hides the accounts that a redo has yet to create, to delegate, or to create others from. No I/O.
//!
//! A call to an account with no code succeeds, and leaves its value there, and a factory gives its next address to
//! whoever comes first. So what passed such a change would have a receipt for what it never did, or another's account.
//! Each of them raises a nonce, so an account is hidden while its nonce is below one that an owed frame left it with.
//! That makes a transaction wait, as a cold account does.
//!
//! A delegated account's own sends raise its nonce too. New work may reach one that is owed nothing else, unless its code
//! would then use a nonce or coin that those sends need.

use super::{
    Claims, RedoQueue,
    chunk::Item,
    claims::{Change, Claim},
    pass::Creators,
    queue::Offer,
};
use flotilla_engine::{LeftOut, Outcome};
use flotilla_protocol::{Chain, Key, Overload, Refusal, StateReader, Transaction, Value};
use flotilla_view::{ChainKey, View};
use foldhash::{HashMap, HashSet};
use std::{ops::Range, time::Duration};

/// Hidden accounts, each with the first place that may change it and that a batch passed.
type Passed = HashMap<ChainKey, u64>;

/// Hiding an account can hold up the creation of another. After so many runs of one offer, all are hidden.
const MOST_RUNS: usize = 8;

#[derive(Clone, Copy)]
pub struct Veil<'a> {
    view: &'a View,
    /// With the first place that is owed. Without them it hides nothing.
    redo: Option<(&'a Claims, u64)>,
    scope: Scope<'a>,
}

/// Which of the accounts that are owed a nonce it hides.
#[derive(Clone, Copy)]
enum Scope<'a> {
    All,
    Only(&'a Passed),
    /// These, and those that are owed more than their own sends.
    ChangingAnd(&'a HashSet<ChainKey>),
}

impl<'a> Veil<'a> {
    pub fn new(view: &'a View, redo: Option<(&'a Claims, u64)>) -> Self {
        Self { view, redo, scope: Scope::All }
    }

    /// If it hides any of these keys, the cursor by which it no longer will.
    pub fn hides_until(&self, keys: &[ChainKey]) -> Option<u64> {
        keys.iter().filter_map(|key| Some(self.created_in(key)?.end)).max()
    }

    /// If it hides this account, the places that may yet change it.
    pub fn created_in(&self, key: &ChainKey) -> Option<Range<u64>> {
        let frames = self.owed(key).into_iter().flatten().map(|it| it.frame.clone());
        let all = frames.chain(self.sends_until(key).map(|until| 0..until));
        all.reduce(|all, it| all.start.min(it.start)..all.end.max(it.end))
    }

    fn hides(&self, key: &ChainKey) -> bool {
        self.owed(key).is_some_and(|mut owed| owed.next().is_some()) || self.sends_until(key).is_some()
    }

    /// Whether it hides an account for its own sends too. `None` if it does not hide it at all.
    fn counts_sends(&self, key: &ChainKey) -> Option<bool> {
        match self.scope {
            Scope::All => Some(true),
            Scope::Only(these) => these.contains_key(key).then_some(true),
            Scope::ChangingAnd(these) => Some(these.contains(key)),
        }
    }

    /// The changes for which it hides an account, in order.
    fn owed(&self, key: &ChainKey) -> Option<impl Iterator<Item = &'a Change>> {
        let ((claims, cursor), (chain, Key::Account(address))) = (self.redo?, key) else { return None };
        let (changes, counts_sends) = (claims.changes(*chain, *address)?, self.counts_sends(key)?);
        let nonce = self.view.get(*chain, &key.1)?.as_account().nonce;
        let coming = &changes[changes.partition_point(|it| it.frame.end <= cursor)..];
        Some(coming.iter().filter(move |it| nonce < if counts_sends { it.nonce } else { it.before_sends }))
    }

    /// If it hides an account with code for its own sends, the cursor by which those are dealt with. The frames do not
    /// show that code if only a competing transaction has given it.
    fn sends_until(&self, key: &ChainKey) -> Option<u64> {
        let ((claims, cursor), (chain, Key::Account(address))) = (self.redo?, key) else { return None };
        self.counts_sends(key).filter(|counts| *counts)?;
        let account = self.view.get(*chain, &key.1)?.as_account();
        let homes = account.code_hash.map(|_| claims.of_signer(*address))?;
        // A send from another home can spend this chain's coin too.
        let is_owed = |(home, claim): &&(Chain, Claim)| {
            Some(if home == chain { account.nonce } else { 0 }) <= claim.highest_nonce && cursor < claim.until
        };
        homes.filter(is_owed).map(|(_, claim)| claim.until).max()
    }

    /// Executes new transactions. If they take a nonce or coin from an account that is owed its sends, the result is
    /// discarded. That account joins `drawn_on`, and so stays hidden.
    pub fn pass(
        &self,
        drawn_on: &mut HashSet<ChainKey>,
        mut execute: impl FnMut(&Veil) -> Outcome,
    ) -> Outcome {
        let outcome = execute(&Veil { scope: Scope::ChangingAnd(drawn_on), ..*self });
        let mut is_harmless = true;
        for (chain, changes) in &outcome.batch.changes {
            for (key, value) in changes.writes.iter().filter(|(key, _)| self.hides(&(*chain, *key))) {
                let (before, after) =
                    (self.view.get(*chain, key).map(|it| it.as_account()), value.as_account());
                if !before.is_some_and(|it| after.nonce == it.nonce && after.balance >= it.balance) {
                    drawn_on.insert((*chain, *key));
                    is_harmless = false;
                }
            }
        }
        if is_harmless { outcome } else { execute(self) }
    }

    /// Executes a redo's own offer. Deployments must see their accounts, so it hides only those that a run reached too soon.
    pub fn execute(
        &self,
        queue: &RedoQueue,
        offer: &mut Offer,
        mut execute: impl FnMut(&Veil, &Offer) -> Outcome,
    ) -> Outcome {
        let mut outcome = execute(&Self::new(self.view, None), offer);
        if !offer.may_step_out {
            return outcome;
        }
        let mut hidden = Passed::default();
        for runs in 1..=MOST_RUNS {
            let early = self.reached_early(queue, &offer.offered(), &outcome);
            if early.is_empty() {
                break;
            }
            hidden.extend(early);
            let veil =
                Veil { scope: if runs < MOST_RUNS { Scope::Only(&hidden) } else { Scope::All }, ..*self };
            let before = std::mem::replace(&mut outcome, execute(&veil, offer)).left_out;
            let mut items = offer.offered();
            for (index, verdict) in &mut outcome.left_out {
                let LeftOut::Missing(keys) = verdict else { continue };
                let Some(key) = keys.iter().find(|key| veil.hides(key)) else { continue };
                if let Some(refusal) = items[*index].transaction.as_ref().and_then(|it| self.spent_nonce(it))
                {
                    *verdict = LeftOut::Refused(refusal);
                    continue;
                }
                items[*index].awaits = hidden.get(key).map(|place| (*key, *place));
                // No fetch would help with that account, but it may need other keys.
                *verdict = match before.binary_search_by_key(index, |it| it.0).map(|at| &before[at].1) {
                    Ok(cold @ LeftOut::Missing(_)) => cold.clone(),
                    _ => LeftOut::Refused(Overload::RedoStalled.retry_in(Duration::ZERO)),
                };
            }
        }
        outcome
    }

    /// The engine may report a missing key before it looks at the nonce, and no wait brings a nonce back.
    fn spent_nonce(&self, transaction: &Transaction) -> Option<Refusal> {
        let expected = self.view.get(transaction.home, &Key::Account(transaction.signer))?.as_account().nonce;
        (transaction.nonce() < expected).then(|| Refusal::NonceTooLow { expected, got: transaction.nonce() })
    }

    /// The accounts that a batch reached, though it passed a transaction that may have changed them. `items` are the offer's.
    fn reached_early(&self, queue: &RedoQueue, items: &[&mut Item], outcome: &Outcome) -> Passed {
        let is_included = |index: &usize| outcome.left_out.binary_search_by_key(index, |it| it.0).is_err();
        let Some(last) = (0..items.len()).rfind(is_included) else { return Passed::default() };
        let mut left_out = Creators::default();
        outcome.left_out.iter().for_each(|(index, _)| left_out.add(items[*index]));
        let first_passed = |key: ChainKey| {
            let (chain, Key::Account(address)) = Some(key).filter(|key| self.hides(key))? else {
                return None;
            };
            let passed = [&left_out, queue.creators()];
            let in_frame = |it: &Change| passed.iter().filter_map(|all| all.first(chain, &it.frame)).min();
            let creator = self.owed(&key).and_then(|mut owed| owed.find_map(in_frame));
            let sends = passed.iter().filter_map(|all| all.first_send(address));
            // A call that waits could take what is paid in meanwhile, which the account's later sends may need.
            let calls =
                passed.iter().filter_map(|all| all.first_call(chain, address, self.sends_until(&key)?));
            Some((key, sends.chain(calls).chain(creator).min().filter(|place| *place < items[last].place)?))
        };
        let reached =
            outcome.batch.changes.iter().flat_map(|(chain, it)| it.keys().map(|key| (*chain, *key)));
        reached.filter_map(first_passed).collect()
    }
}

impl StateReader for Veil<'_> {
    #[inline]
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        if self.redo.is_some() && self.hides(&(chain, *key)) {
            return None;
        }
        self.view.get(chain, key)
    }

    fn prefetch(&self, keys: &[ChainKey]) {
        self.view.prefetch(keys);
    }
}
