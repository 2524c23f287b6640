//! Moves a store from version 1, whose lists of addresses lack some parties, by replaying its own records.

use super::{Row, Store, get};
use crate::Error;
use flotilla_index::replay_listing;
use flotilla_protocol::{Chain, RecordHeader, Slot, codec};
use rayon::prelude::*;
use std::sync::Arc;

/// The newest slot that has been listed again.
const RELISTED: &str = "relisted";
/// A migration that is cut short loses this many slots of its work at most.
const SLOTS_AT_ONCE: Slot = 16;

impl Store {
    pub(crate) fn relist(&self, newest: Slot) -> Result<(), Error> {
        let mut done: Slot = get(&self.notes, RELISTED.as_bytes())?.unwrap_or(0);
        tracing::info!(
            from = done,
            to = newest,
            "completing the lists of addresses, which replays every stored slot once"
        );
        while done < newest {
            let slots = done + 1..=newest.min(done + SLOTS_AT_ONCE);
            done = *slots.end();
            let rows: Vec<_> =
                slots.into_par_iter().map(|slot| self.listed_in(slot)).collect::<Result<_, _>>()?;
            // A batch is not atomic across databases, so the note follows the rows.
            self.databases.commit(rows.into_iter().flatten())?;
            self.databases.commit([Row(&self.notes, RELISTED.into(), Some(codec::encode(&done).into()))])?;
        }
        self.databases.commit([self.scope_row(), Row(&self.notes, RELISTED.into(), None)])
    }

    fn listed_in(&self, slot: Slot) -> Result<Vec<Row<'_>>, Error> {
        let header = self.final_header(slot)?.ok_or(Error::Incomplete(slot))?.record;
        let blocks = self.scope.chains.iter().map(|chain| self.listed_on(chain, &header));
        Ok(blocks.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect())
    }

    fn listed_on(&self, chain: Chain, header: &Arc<RecordHeader>) -> Result<Vec<Row<'_>>, Error> {
        let replayed = self.replay(header, chain, |it| replay_listing(&self.scope.params, header, it))?;
        Ok(replayed.listings.iter().map(|(party, listing)| self.listing_row(*party, listing)).collect())
    }
}
