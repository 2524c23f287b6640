//! Transactions by hash.

use super::Mirror;
use crate::{
    block::{BlockRef, Placed},
    error::RpcError,
    ledger::{Ledger, Place},
    limits,
};
use alloy_primitives::TxHash;
use flotilla_protocol::{
    Chain, ChainSet, Slot,
    rpc::shard::{Location, Sought, StoredPart},
};
use futures::future::{join, join_all, ready, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

/// A part, with its block and the number of its frame.
type InFrame = (BlockRef, u32, StoredPart);

/// What the current branch has made of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Executed { slot: Slot, is_final: bool, chains: ChainSet, revisions: u16 },
    Revoked { chains: ChainSet, revisions: u16 },
    Dropped { home: Chain, revisions: u16 },
}

/// Whether a transaction has executed, or a redo may execute it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seen {
    No,
    /// It is worth a search.
    Perhaps,
    /// Something that knows did not answer.
    Unknown,
}

/// A transaction in a slot of the current branch.
#[derive(Clone, Copy)]
struct Found {
    home: Chain,
    /// Its slot, chains and revisions, unless it is only listed as dropped.
    entry: Option<(Slot, ChainSet, u16)>,
}

/// A transaction in the ledger, or else the slot through which to look elsewhere.
enum Search {
    Held(Vec<InFrame>),
    Stored { through: Option<Slot> },
}

impl Mirror {
    /// Whether a held slot executed the transaction, or this gateway lately showed it as final. This alone is cheap
    /// enough to ask of every send.
    pub fn is_known_executed(&self, hash: &TxHash) -> bool {
        self.ledger().is_ok_and(|ledger| ledger.executed(hash).is_some()) || self.was_shown_final(hash)
    }

    pub fn was_shown_final(&self, hash: &TxHash) -> bool {
        self.shown_final.contains_key(hash)
    }

    /// Whether a held slot executed it, or a redo may.
    pub fn may_hold(&self, hash: &TxHash) -> bool {
        self.ledger().is_ok_and(|ledger| ledger.executed(hash).is_some() || ledger.may_redo(hash))
    }

    /// Asks the chain nodes about the slots before those that are held, and all up to `finalized`.
    pub async fn seen_stored(
        &self,
        sends: &[(Chain, TxHash)],
        finalized: flotilla_protocol::Slot,
        deadline: tokio::time::Instant,
    ) -> Vec<Seen> {
        let (Some(view), Ok(stored)) = (self.source.view(), self.ledger().map(|it| it.stored_through()))
        else {
            return vec![Seen::Unknown; sends.len()];
        };
        let through = stored.max(finalized);
        if through == 0 {
            return vec![Seen::No; sends.len()];
        }
        let sought = sends.iter().map(|&(home, hash)| Sought::new(home, hash, through));
        let seen = |sighting: Option<flotilla_protocol::rpc::shard::Sighting>| match sighting
            .map(|it| it.location)
        {
            Some(Some(_)) => Seen::Perhaps,
            Some(None) => Seen::No,
            None => Seen::Unknown,
        };
        view.shards().locate_all(sought, deadline).await.into_iter().map(seen).collect()
    }

    /// Waits a while for a revoked transaction's new entry at home. `None` if it awaits no redo, or gets no entry in
    /// time, or has lost that one too.
    pub async fn revised_entry(&self, hash: TxHash) -> Option<Placed> {
        // The ledger's guard keeps the frame from passing between the question and the watch.
        let entry = self
            .ledger()
            .ok()
            .filter(|ledger| ledger.awaits_redo(&hash))
            .and_then(|_held| self.revised.watch(hash))?;
        let (caught_up, entry) = join(self.catch_up(), timeout(limits::REDO_WAIT, entry)).await;
        caught_up.ok().and(entry.ok())?.ok().filter(|entry| self.still_holds(entry))
    }

    /// This entry at home if it still stands in a held slot, or else the one that a redo soon gives in its place.
    pub async fn standing_entry(&self, mut entry: Placed) -> Result<Option<Placed>, RpcError> {
        loop {
            self.catch_up().await?;
            if self.still_holds(&entry) {
                return Ok(Some(entry));
            }
            let Some(revised) = self.revised_entry(entry.hash()).await else { return Ok(None) };
            entry = revised;
        }
    }

    /// Its entry at home, as of the log's committed position. It fails for one that is still to be redone.
    pub async fn settled_entry(&self, home: Chain, hash: TxHash) -> Result<Option<Placed>, RpcError> {
        self.catch_up().await?;
        if let Some(entry) = self.revised_entry(hash).await {
            return Ok(Some(entry));
        }
        self.unless_owed(home, hash, Ledger::may_redo).await
    }

    /// [`Self::transaction`], which fails instead of finding nothing for one that `is_owed` by a redo.
    pub async fn unless_owed(
        &self,
        chain: Chain,
        hash: TxHash,
        is_owed: fn(&Ledger, &TxHash) -> bool,
    ) -> Result<Option<Placed>, RpcError> {
        // Asked on both sides of the search, so that neither the redo nor another reorg can pass unseen.
        let is_owed = || self.ledger().map(|ledger| is_owed(&ledger, &hash));
        let (was_owed, found) = (is_owed()?, self.transaction(chain, hash).await?);
        if found.is_none() && (was_owed || is_owed()?) {
            return Err(RpcError::TransactionOwed);
        }
        Ok(found)
    }

    fn still_holds(&self, at_home: &Placed) -> bool {
        self.ledger().is_ok_and(|ledger| ledger.holds(at_home.block()))
    }

    /// The transaction as one chain's block lists it.
    pub async fn transaction(&self, chain: Chain, hash: TxHash) -> Result<Option<Placed>, RpcError> {
        let found = match self.search(&hash, |_| ChainSet::only(chain))? {
            Search::Held(parts) => self.entries_in(parts, &hash).await?.pop(),
            Search::Stored { through } => self.stored_transaction(chain, hash, through).await?,
        };
        Ok(found.filter(|transaction| transaction.entry().is_listed()))
    }

    async fn stored_transaction(
        &self,
        chain: Chain,
        hash: TxHash,
        through: Option<Slot>,
    ) -> Result<Option<Placed>, RpcError> {
        if let Some(location) = self.locations.get(&(chain, hash)) {
            self.shown_final.insert(hash, ());
            return self.stored_entry(chain, location, &hash).await;
        }
        let Some((_, location)) = self.locate(ChainSet::only(chain), hash, through).await? else {
            return Ok(None);
        };
        // One that is only listed there as dropped may yet execute elsewhere.
        let entry = self.stored_entry(chain, location, &hash).await?;
        Ok(entry.inspect(|_| self.locations.insert((chain, hash), location)))
    }

    /// The transaction on its home chain, whichever that is.
    pub async fn transaction_at_home(&self, hash: TxHash) -> Result<Option<Placed>, RpcError> {
        match self.search(&hash, |place| ChainSet::only(place.home))? {
            Search::Held(parts) => Ok(self.entries_in(parts, &hash).await?.pop()),
            Search::Stored { .. } => {
                let likely = self.ledger()?.losses(&hash).home;
                Ok(self.entries(likely, hash).await?.into_iter().find(Placed::is_home))
            }
        }
    }

    /// The transaction's entry on every chain that it touched, or none. `likely` is asked first.
    pub async fn entries(&self, likely: Option<Chain>, hash: TxHash) -> Result<Vec<Placed>, RpcError> {
        match self.search(&hash, |place| place.chains)? {
            Search::Held(parts) => self.entries_in(parts, &hash).await,
            Search::Stored { through } => match self.locate_anywhere(likely, hash, through).await? {
                Some((chain, location)) => self.stored_entries(chain, location, &hash).await,
                None => Ok(Vec::new()),
            },
        }
    }

    /// Whoever learns here of a drop can count on `flotilla_revisions` to report a resend.
    pub async fn fate(&self, likely: Option<Chain>, hash: TxHash) -> Result<Option<Fate>, RpcError> {
        match self.find_fate(likely, hash).await? {
            // It may have executed before the ledger knew to look out for it.
            Some(Fate::Dropped { home, .. }) if self.head.write().ledger.note_dropped(hash, home) => {}
            fate => return Ok(fate),
        }
        self.find_fate(likely, hash).await
    }

    /// As of one position of the log, so that a receipt is counted once however fast its count moves on.
    async fn find_fate(&self, likely: Option<Chain>, hash: TxHash) -> Result<Option<Fate>, RpcError> {
        let (held, losses, finalized, through, drops_through) = {
            let ledger = self.ledger()?;
            let held = ledger.executed(&hash).map(|(place, held)| Found {
                home: place.home,
                entry: Some((held.slot(), place.chains, place.revisions)),
            });
            let finalized = ledger.heights().finalized;
            (held, ledger.losses(&hash), finalized, ledger.search_through(&hash), ledger.drops_through())
        };
        let found = match held {
            None => self.stored(losses.home.or(likely), losses.home.is_some(), hash, through).await?,
            held => held,
        };
        let Some(home) = found.map(|found| found.home).or(losses.home) else { return Ok(None) };
        let stored_drops = match drops_through {
            Some(through) => self.source.locate(Sought::drops(home, hash, through)).await?.drops,
            None => 0,
        };
        let revisions = losses.receipts.saturating_add(stored_drops);
        Ok(Some(match found.and_then(|found| found.entry) {
            Some((slot, chains, in_entry)) => {
                let revisions = revisions.saturating_add(in_entry);
                if slot <= finalized {
                    self.shown_final.insert(hash, ());
                }
                Fate::Executed { slot, is_final: slot <= finalized, chains, revisions }
            }
            None if losses.revoked_on.is_empty() => Fate::Dropped { home, revisions },
            None => Fate::Revoked { chains: losses.revoked_on, revisions },
        }))
    }

    /// Looks on the `likely` chain first, and on no other if it `is_home`.
    async fn stored(
        &self,
        likely: Option<Chain>,
        is_home: bool,
        hash: TxHash,
        through: Option<Slot>,
    ) -> Result<Option<Found>, RpcError> {
        let located = match is_home {
            true => self.locate(likely.into_iter().collect(), hash, through).await?,
            false => self.locate_anywhere(likely, hash, through).await?,
        };
        let Some((chain, location)) = located.filter(|(_, location)| Some(location.slot) <= through) else {
            return Ok(None);
        };
        let entries = self.stored_entries(chain, location, &hash).await?;
        let chains = entries.iter().map(|entry| entry.block().chain).collect();
        let at_home = entries.iter().find_map(|entry| Some((entry.block().chain, entry.revisions()?)));
        Ok(Some(Found {
            home: at_home.map_or(chain, |(home, _)| home),
            entry: at_home.map(|(_, revisions)| (location.slot, chains, revisions)),
        }))
    }

    fn search(&self, hash: &TxHash, chains: impl Fn(Place) -> ChainSet) -> Result<Search, RpcError> {
        let ledger = self.ledger()?;
        let Some((place, held)) = ledger.executed(hash) else {
            return Ok(Search::Stored { through: ledger.search_through(hash) });
        };
        let part = |chain| Some((held.block(chain), place.frame, held.part(chain, place.frame)?.clone()));
        Ok(Search::Held(place.chains.intersection(chains(place)).iter().filter_map(part).collect()))
    }

    async fn locate_anywhere(
        &self,
        likely: Option<Chain>,
        hash: TxHash,
        through: Option<Slot>,
    ) -> Result<Option<(Chain, Location)>, RpcError> {
        let likely: ChainSet = likely.into_iter().collect();
        match self.locate(likely, hash, through).await? {
            None => self.locate(self.params.all_chains().difference(likely), hash, through).await,
            found => Ok(found),
        }
    }

    async fn locate(
        &self,
        chains: ChainSet,
        hash: TxHash,
        through: Option<Slot>,
    ) -> Result<Option<(Chain, Location)>, RpcError> {
        let Some(through) = through else { return Ok(None) };
        let asked =
            join_all(chains.iter().map(|chain| self.source.locate(Sought::new(chain, hash, through))));
        let asked = asked.await;
        let answers =
            chains.iter().zip(&asked).filter_map(|(chain, answer)| Some((chain, answer.as_ref().ok()?)));
        // A chain node may be ahead of this gateway, whose other answers would then contradict this one.
        let mut known =
            answers.filter_map(|(chain, sighting)| Some((chain, sighting.location?, sighting.is_unproved)));
        let finalized = self.ledger()?.heights().finalized;
        let Some((chain, location, is_unproved)) = known.find(|(_, location, _)| location.slot <= finalized)
        else {
            // It is unknown only if every chain says so.
            return asked.into_iter().find_map(Result::err).map_or(Ok(None), Err);
        };
        if is_unproved && self.stored_entry(chain, location, &hash).await?.is_none() {
            return Err(RpcError::unavailable("a chain node's transaction index is being rebuilt"));
        }
        self.shown_final.insert(hash, ());
        Ok(Some((chain, location)))
    }

    async fn stored_entry(
        &self,
        chain: Chain,
        at: Location,
        hash: &TxHash,
    ) -> Result<Option<Placed>, RpcError> {
        let block = self.final_header(at.slot).await?.block(chain);
        let source = self.source.clone();
        let fetch = async move {
            let mut parts = source.parts(chain, at.slot, Some(at.frame)).await?;
            parts.pop().ok_or_else(|| RpcError::unavailable("a chain node lacks part of a final block"))
        };
        self.parts.find((block, at.frame), fetch, hash).await
    }

    /// Follows the journal outwards from one chain, since an entry names only the chains next to it.
    async fn stored_entries(
        &self,
        start: Chain,
        at: Location,
        hash: &TxHash,
    ) -> Result<Vec<Placed>, RpcError> {
        let (mut entries, mut asked, mut next) = (Vec::new(), ChainSet::EMPTY, ChainSet::only(start));
        while !next.is_empty() {
            asked = asked.union(next);
            let found = try_join_all(next.iter().map(|chain| self.stored_entry(chain, at, hash))).await?;
            entries.extend(found.into_iter().flatten());
            let calls = entries.iter().flat_map(|transaction: &Placed| &transaction.entry().calls);
            next = calls
                .flat_map(|call| [call.from_chain, call.to_chain])
                .collect::<ChainSet>()
                .difference(asked);
        }
        Ok(entries)
    }

    async fn entries_in(&self, parts: Vec<InFrame>, hash: &TxHash) -> Result<Vec<Placed>, RpcError> {
        let mut entries = Vec::new();
        for (block, frame, stored) in parts {
            entries.extend(self.parts.find((block, frame), ready(Ok(stored)), hash).await?);
        }
        Ok(entries)
    }
}
