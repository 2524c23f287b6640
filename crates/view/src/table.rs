//! Every key in memory, in stripes that take a large batch of updates side by side.

use crate::{
    history::Stored,
    index::{Census, Index, STRIPES, stripe_of},
    layers::Stamp,
    stripe::{Stripe, Update},
};
use flotilla_protocol::{Chain, Key};
use rayon::{ThreadPool, ThreadPoolBuilder};
use std::io;

pub(crate) struct Table {
    pub stripes: Box<[Stripe; STRIPES]>,
    pub census: Census,
    helpers: Option<ThreadPool>,
}

impl Table {
    pub fn new(budget_bytes: usize) -> Self {
        let census = Census::new();
        let stripes = std::array::from_fn(|at| Stripe::new(Index::new(&census, at), budget_bytes / STRIPES));
        Self { stripes: Box::new(stripes), census, helpers: None }
    }

    pub fn start_helpers(&mut self) -> io::Result<()> {
        let helpers = ThreadPoolBuilder::new().num_threads(STRIPES).thread_name(|at| format!("view-{at}"));
        self.helpers = Some(helpers.build().map_err(io::Error::other)?);
        Ok(())
    }

    #[inline]
    pub fn get(&self, chain: Chain, key: &Key, stamp: Stamp) -> &Stored {
        self.stripes[stripe_of(key)].get(chain, key, stamp)
    }

    /// Brings the keys' entries into the cache, all at once.
    pub fn prefetch(&self, keys: &[(Chain, Key)]) {
        const FEW: usize = 16;
        for keys in keys.chunks(FEW) {
            let places = &mut [(&self.stripes[0], 0); FEW][..keys.len()];
            for (place, (chain, key)) in places.iter_mut().zip(keys) {
                *place = (&self.stripes[stripe_of(key)], self.census.hash(*chain, key));
            }
            Stripe::prefetch(places.iter().copied());
        }
    }

    /// Gives each stripe its share of `count` updates. From `worth_helpers` on, helpers do that while this thread runs
    /// `meanwhile`.
    pub fn update<'a, T>(
        &mut self,
        updates: impl Iterator<Item = Update<'a>> + Clone + Sync,
        (count, worth_helpers): (usize, usize),
        apply: impl Fn(&mut Stripe, &[Update]) + Sync,
        meanwhile: impl FnOnce() -> T,
    ) -> T {
        let share = || Vec::with_capacity(2 * count / STRIPES);
        if self.helpers.is_none() || count < worth_helpers {
            let mut shares: [_; STRIPES] = std::array::from_fn(|_| share());
            updates.for_each(|update| shares[stripe_of(update.1)].push(update));
            self.stripes.iter_mut().zip(shares).for_each(|(stripe, share)| apply(stripe, &share));
            return meanwhile();
        }
        let update = |at, stripe: &mut Stripe| {
            let mut own = share();
            updates.clone().filter(|(_, key, _)| stripe_of(key) == at).for_each(|update| own.push(update));
            apply(stripe, &own);
        };
        self.side_by_side(update, meanwhile)
    }

    /// Works on each stripe, on the helpers if there are any.
    pub fn side_by_side<T>(
        &mut self,
        work: impl Fn(usize, &mut Stripe) + Sync,
        meanwhile: impl FnOnce() -> T,
    ) -> T {
        let work = |(at, stripe): (usize, &mut Stripe)| work(at, stripe);
        let stripes = self.stripes.iter_mut().enumerate();
        let Some(helpers) = &self.helpers else {
            stripes.for_each(work);
            return meanwhile();
        };
        helpers.in_place_scope(|scope| {
            stripes.for_each(|stripe| scope.spawn(|_| work(stripe)));
            meanwhile()
        })
    }
}
