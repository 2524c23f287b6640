//! Lookups by hash, log searches and addresses' lists, over the runs of one history. Every call blocks.
//!
//! Nothing is called absent unless every run that could have it was read.

use crate::{
    Error, Index, Result,
    cover::Cover,
    finder::{Blocks, Finder, Wanted},
    rows::{Party, Term, Transaction, sighting},
    run::{Point, Run},
};
use alloy_primitives::{Address, B256, TxHash};
use flotilla_gateway::{Candidates, Listing, LogSearch};
use flotilla_protocol::{
    Slot,
    rpc::shard::{Location, Sighting, Sought},
};
use flotilla_view::{SizedCache, sized_cache};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use std::{convert::Infallible, ops::RangeInclusive, pin::pin, sync::Arc};

const RUNS_AT_ONCE: usize = 32;
const CACHED_LOOKUPS_BYTES: u64 = 16 << 20;
/// A search for common words takes fewer slots at a time, until it reads no more row groups than this.
const GROUPS_AT_ONCE: usize = 64;
const FEWEST_SLOTS: u64 = 256;
/// A block costs about as much to read as this many row groups.
const GROUPS_IN_BLOCK: usize = 4;

pub struct Search {
    index: Arc<Index>,
    cover: Mutex<Option<Arc<Cover>>>,
    transactions: Finder<Transaction>,
    terms: Finder<Term>,
    parties: Finder<Party>,
    /// A lookup at `/any` asks each chain at once.
    lookups: SizedCache<(TxHash, Point), Arc<Lookup>>,
}

struct Lookup {
    /// In order.
    rows: Vec<Transaction>,
    /// Why there may be more.
    failure: Option<Arc<Error>>,
}

impl Search {
    pub fn new(index: Arc<Index>) -> Self {
        Self {
            cover: Mutex::default(),
            transactions: Finder::new(index.clone()),
            terms: Finder::new(index.clone()),
            parties: Finder::new(index.clone()),
            lookups: sized_cache(CACHED_LOOKUPS_BYTES),
            index,
        }
    }

    fn find_cover(&self, head: (Slot, Point), held: Option<&Cover>) -> Arc<Cover> {
        let known = held.map_or(&[][..], |cover| &cover.runs);
        self.index.runtime.block_on(Cover::find(&self.index, head, known)).into()
    }

    /// It may reach further, since a server's head only moves on along one history. Callers share one try.
    fn cover(&self, head: (Slot, Point)) -> Arc<Cover> {
        let mut held = self.cover.lock();
        let cover = held.clone().filter(|cover| cover.head.0 >= head.0);
        let cover = cover.unwrap_or_else(|| self.find_cover(head, held.as_deref()));
        held.insert(cover).clone()
    }

    /// Spares the next search from finding the runs, and looks again for any that were missing. No search waits for it.
    pub fn prepare(&self, head: (Slot, Point)) {
        let held = self.cover.lock().clone();
        if held.as_ref().is_none_or(|cover| cover.head != head || cover.gap.is_some()) {
            let cover = self.find_cover(head, held.as_deref());
            *self.cover.lock() = Some(cover);
        }
    }

    /// A server that is far behind may hold runs that have since been merged and deleted.
    fn noting<T>(&self, outcome: Result<T>) -> Result<T> {
        if outcome.as_ref().is_err_and(Error::is_loss) {
            *self.cover.lock() = None;
        }
        outcome
    }

    fn keyed<'a>(&self, keys: &'a [B256], slots: RangeInclusive<Slot>) -> Wanted<'a> {
        Wanted { keys, detail: None, slots, chains: self.index.params.all_chains(), among: None }
    }

    fn look_up(&self, cover: &Cover, hash: TxHash) -> Lookup {
        let keys = [hash];
        let wanted = &self.keyed(&keys, 0..=Slot::MAX);
        let in_run = |run| async move { self.transactions.find(run, wanted)?.try_concat().await };
        let found = stream::iter(cover.runs.iter().map(|run| &**run)).map(in_run).buffered(RUNS_AT_ONCE);
        let mut lookup = Lookup { rows: Vec::new(), failure: cover.gap.clone().map(|(_, cause)| cause) };
        for found in self.index.runtime.block_on(found.collect::<Vec<Result<_>>>()) {
            match found {
                Ok(rows) => lookup.rows.extend(rows),
                Err(error) => lookup.failure = self.noting::<()>(Err(error)).err().map(Arc::new),
            }
        }
        lookup.rows.sort_unstable();
        lookup
    }

    /// An entry that is found stands, whatever else could not be read. Its count of drops may then be short.
    pub fn locate(&self, head: (Slot, Point), sought: Sought) -> Result<Sighting> {
        let (Sought { chain, hash, through, drops_only }, cover) = (sought, self.cover(head));
        let key = (hash, cover.head.1);
        let look_up = || {
            let lookup = self.look_up(&cover, hash);
            let bytes = size_of_val(&lookup.rows[..]);
            Ok::<_, Infallible>((lookup.into(), bytes))
        };
        let Ok((lookup, _)) = self.lookups.get_or_insert_with(&key, look_up);
        let places = |is_dropped| {
            let rows = lookup.rows.iter().filter(move |it| (it.chain, it.is_dropped) == (chain, is_dropped));
            rows.map(|it| Location { slot: it.slot, frame: it.frame })
        };
        let entry = places(false).rfind(|it| it.slot <= through);
        if let Some(failure) = &lookup.failure {
            self.lookups.remove(&key);
            if drops_only || entry.is_none() {
                return Err(failure.clone().into());
            }
        }
        Ok(sighting(entry, places(true).collect(), through))
    }

    /// As [`History::listings`](flotilla_gateway::History::listings).
    pub fn listings(
        &self,
        head: (Slot, Point),
        address: Address,
        first: &Listing,
        most: usize,
    ) -> Result<Vec<Listing>> {
        let (cover, keys) = (self.cover(head), [address.into_word()]);
        let wanted = &self.keyed(&keys, 0..=first.slot);
        let first = Party::new(address, Listing { hash: B256::repeat_byte(u8::MAX), ..*first });
        let in_run = |run| async move {
            let (mut groups, mut page) = (pin!(self.parties.find(run, wanted)?), Vec::new());
            while page.len() < most
                && let Some(rows) = groups.try_next().await?
            {
                page.extend(rows.iter().rev().filter(|row| **row <= first).map(Party::listing));
            }
            Result::<_>::Ok(page)
        };
        let mut page = Vec::new();
        let read = async {
            let mut runs =
                stream::iter(cover.runs.iter().map(|run| &**run)).map(in_run).buffered(RUNS_AT_ONCE);
            while page.len() < most
                && let Some(more) = runs.try_next().await?
            {
                page.extend(more);
            }
            Ok(())
        };
        self.noting(self.index.runtime.block_on(read))?;
        if page.len() < most {
            cover.check_whole()?;
        }
        page.truncate(most);
        Ok(page)
    }

    /// As [`History::candidates`](flotilla_gateway::History::candidates).
    pub fn candidates(&self, head: (Slot, Point), search: &LogSearch) -> Result<Option<Candidates>> {
        let (cover, first, last) = (self.cover(head), *search.slots.start(), *search.slots.end());
        let is_covered = cover.gap.as_ref().is_none_or(|(gap, _)| *gap < first) && last <= cover.head.0;
        if !is_covered || search.words.iter().all(Vec::is_empty) {
            return Ok(None);
        }
        let runs = cover.runs.iter().rev().filter(|run| first <= run.span.last && run.span.first() <= last);
        let read = async {
            let mut found = Candidates { blocks: Vec::new(), through: last };
            let mut runs =
                stream::iter(runs).map(|run| self.candidates_in(run, search)).buffered(RUNS_AT_ONCE);
            while let Some((blocks, rest)) = runs.try_next().await? {
                found.blocks.extend(blocks);
                if let Some(&(rest, _)) = found.blocks.get(search.most) {
                    found.blocks.truncate(search.most);
                    return Ok(Candidates { through: rest - 1, ..found });
                } else if let Some(rest) = rest {
                    return Ok(Candidates { through: rest - 1, ..found });
                }
            }
            Ok(found)
        };
        self.noting(self.index.runtime.block_on(read)).map(Some)
    }

    /// Reads the blocks of the rarest position's words, and the others only for those. Also gives the first slot that it
    /// has left for later.
    async fn candidates_in(&self, run: &Run, search: &LogSearch) -> Result<(Blocks, Option<Slot>)> {
        let (first, end) =
            (run.span.first().max(*search.slots.start()), run.span.last.min(*search.slots.end()));
        let mut last = end;
        let positions = loop {
            let named = (0..).zip(&search.words).filter(|(_, words)| !words.is_empty());
            let costed = named.map(|(position, words)| async move {
                let wanted = Wanted {
                    detail: Some(position),
                    chains: search.chains,
                    ..self.keyed(words, first..=last)
                };
                self.terms.cost(run, &wanted).await.map(|cost| (cost, wanted))
            });
            let mut positions = try_join_all(costed).await?;
            positions.sort_by_key(|(cost, _)| *cost);
            // However few the slots, each word may have a row group for each chain.
            let (cost, rarest) = &positions[0];
            if *cost <= GROUPS_AT_ONCE + rarest.keys.len() + search.chains.len()
                || last - first < FEWEST_SLOTS
            {
                break positions;
            }
            last = first + (last - first) / 8;
        };
        let (mut found, slots) = (None::<Blocks>, (last - first + 1) as usize);
        for (_, wanted) in positions {
            let count = |blocks: &Blocks| blocks.values().map(|chains| chains.len()).sum();
            let left = found.as_ref().map_or(slots * search.chains.len(), count);
            let wanted = Wanted { among: found.as_ref(), ..wanted };
            if left == 0 || self.terms.cost(run, &wanted).await? > GROUPS_IN_BLOCK * left {
                continue;
            }
            let add = async |mut blocks: Blocks, rows: Vec<Term>| {
                rows.iter().for_each(|term| blocks.entry(term.slot).or_default().insert(term.chain));
                Ok(blocks)
            };
            let blocks = self.terms.find(run, &wanted)?.try_fold(Blocks::new(), add).await?;
            found = Some(blocks);
        }
        let blocks = found.unwrap_or_else(|| (first..=last).map(|slot| (slot, search.chains)).collect());
        Ok((blocks, (last < end).then_some(last + 1)))
    }
}
