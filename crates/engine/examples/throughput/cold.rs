//! Frames as a builder makes them: within a time limit, and with only the keys that a scout has named or a call has missed.

use crate::{Pass, market::Market};
use flotilla_engine::{Engine, LeftOut, Limits};
use flotilla_protocol::{Chain, Key, StateReader, Transaction, Value};
use foldhash::HashMap;
use std::{hint::black_box, sync::Arc, time::Duration};

const LIMITS: Limits = Limits { time: Duration::from_millis(10), ..Limits::NONE };

#[derive(Default)]
struct Cache(HashMap<(Chain, Key), Value>);

impl Cache {
    fn fetch(&mut self, market: &Market, keys: impl IntoIterator<Item = (Chain, Key)>) {
        let fetch = |(chain, key)| ((chain, key), market.state().get(chain, &key).unwrap());
        self.0.extend(keys.into_iter().map(fetch));
    }
}

impl StateReader for Cache {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.0.get(&(chain, *key)).cloned()
    }

    fn prefetch(&self, keys: &[(Chain, Key)]) {
        black_box(keys.iter().filter(|key| self.0.contains_key(key)).count());
    }
}

/// Offers `frame` transactions at a time until all are included, and checks each batch against serial execution.
pub fn run(
    pass: &mut Pass,
    market: &mut Market,
    mut transactions: impl Iterator<Item = Arc<Transaction>>,
    frame: usize,
) {
    let (mut cache, mut scout) = (Cache::default(), pass.engine.scout());
    let (mut serial, mut offer) = (Engine::serial(market.params.clone()), Vec::new());
    let (mut offered, mut misses, mut fetched, mut ahead) = (0, 0, 0, 0);
    loop {
        let (waiting, mut keys) = (offer.len(), Vec::new());
        offer.extend(transactions.by_ref().take(frame - waiting));
        if offer.is_empty() {
            return println!(
                "    cold: {offered} offered, {misses} missed {fetched} keys, {ahead} read ahead"
            );
        }
        offered += offer.len();
        scout.keys(offer[waiting..].iter().map(|transaction| &**transaction), usize::MAX, &mut keys);
        cache.fetch(market, keys);
        let outcome = pass.time(|engine| engine.execute(&cache, &market.slot, &offer, LIMITS));
        let included = Vec::from_iter(outcome.batch.transactions.iter().map(|it| it.transaction.clone()));
        let expected = serial.execute(&market.state(), &market.slot, &included, Limits::NONE);
        assert!(outcome.batch == expected.batch, "the engines differ");
        pass.apply(market, &outcome.batch);
        for (chain, changes) in &outcome.batch.changes {
            cache.fetch(market, changes.writes.iter().map(|(key, _)| (*chain, *key)));
        }
        offer = outcome.left_out.iter().map(|(index, _)| offer[*index].clone()).collect();
        ahead += outcome.wanted.len();
        cache.fetch(market, outcome.wanted);
        for (_, why) in outcome.left_out {
            assert!(why.will_return(), "{why:?}");
            if let LeftOut::Missing(keys) = why {
                (misses, fetched) = (misses + 1, fetched + keys.len());
                cache.fetch(market, keys);
            }
        }
    }
}
