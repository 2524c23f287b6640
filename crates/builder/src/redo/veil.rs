//! Hides the accounts that a redo has yet to give their code. No I/O.
//!
//! A call to an account with no code succeeds, and leaves its value there. So one that passed a revoked deployment, or
//! the opening of a proxy, would have a receipt for what it never did. A hidden account makes it wait, as a cold one does.

use super::Claims;
use flotilla_engine::{LeftOut, Outcome};
use flotilla_protocol::{Batch, Chain, Key, Overload, StateReader, Value};
use flotilla_view::{ChainKey, View};
use std::time::Duration;

pub struct Veil<'a> {
    pub view: &'a View,
    /// With the first place that is owed. Without them it hides nothing.
    pub redo: Option<(&'a Claims, u64)>,
}

impl Veil<'_> {
    /// If it hides any of these keys, the cursor by which it no longer will.
    pub fn hides_until(&self, keys: &[ChainKey]) -> Option<u64> {
        self.redo?;
        keys.iter().filter_map(|(chain, key)| self.until(*chain, key, &self.view.get(*chain, key)?)).max()
    }

    fn until(&self, chain: Chain, key: &Key, value: &Value) -> Option<u64> {
        let ((claims, cursor), Key::Account(address)) = (self.redo?, key) else { return None };
        value
            .as_account()
            .code_hash
            .is_none()
            .then(|| claims.code_by(chain, *address))?
            .filter(|until| cursor < *until)
    }

    /// Whether a batch that saw the hidden accounts did more with one than give it its code.
    pub fn is_breached_by(&self, batch: &Batch) -> bool {
        batch.changes.iter().any(|(&chain, changes)| {
            let hidden =
                |key: &Key| self.view.get(chain, key).filter(|value| self.until(chain, key, value).is_some());
            let is_misused = |(key, after): &(Key, Value)| {
                hidden(key).is_some_and(|before| {
                    let (before, after) = (before.as_account(), after.as_account());
                    after.code_hash.is_none() || after.balance != before.balance
                })
            };
            changes.reads.iter().any(|key| hidden(key).is_some()) || changes.writes.iter().any(is_misused)
        })
    }

    /// No fetch would help those that missed a hidden account. A redo tries what is refused like this again, in order.
    pub fn defer(&self, outcome: &mut Outcome) {
        for (_, verdict) in &mut outcome.left_out {
            if matches!(verdict, LeftOut::Missing(keys) if self.hides_until(keys).is_some()) {
                *verdict = LeftOut::Refused(Overload::RedoStalled.retry_in(Duration::ZERO));
            }
        }
    }
}

impl StateReader for Veil<'_> {
    #[inline]
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let value = self.view.get(chain, key);
        if self.redo.is_none() {
            value
        } else {
            value.filter(|value| self.until(chain, key, value).is_none())
        }
    }

    fn prefetch(&self, keys: &[ChainKey]) {
        self.view.prefetch(keys);
    }
}
