//! Every key in memory, in stripes that take a large batch of updates side by side.

use crate::{
    history::Stored,
    index::{Census, Index, STRIPES, stripe_of},
    layers::Stamp,
    stripe::Stripe,
};
use flotilla_protocol::{Chain, Key};
use rayon::{ThreadPool, ThreadPoolBuilder};
use std::io;

/// What some 600 transactions write and fetch. Less is not worth the risk of waiting for a helper that has no core.
const PARALLEL_UPDATES: usize = 3_000;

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

    /// Works on each stripe. If that takes enough `updates`, helpers do it while this thread runs `meanwhile`.
    pub fn side_by_side<T>(
        &mut self,
        updates: usize,
        work: impl Fn(&mut Stripe) + Sync,
        meanwhile: impl FnOnce() -> T,
    ) -> T {
        let stripes = self.stripes.iter_mut().filter(|_| updates > 0);
        let Some(helpers) = self.helpers.as_ref().filter(|_| updates >= crate::knob::k(5, PARALLEL_UPDATES)) else {
            stripes.for_each(work);
            return meanwhile();
        };
        helpers.in_place_scope(|scope| {
            stripes.for_each(|stripe| scope.spawn(|_| work(stripe)));
            meanwhile()
        })
    }
}
