//! Checks one record, and stores it if it is right.

use crate::{Error, Follower, proof::SUBTREE_BITS, state::ChainState};
use flotilla_gateway::FinalHeader;
use flotilla_index::{Replayed, replay_listing};
use flotilla_protocol::{Chain, ChainRoots, Record, RecordHeader, broken_link};
use flotilla_trie::prefix;
use flotilla_verifier::{Block, Fault, Invalid, RootPair};
use rayon::prelude::*;
use std::collections::BTreeSet;

#[derive(Debug, thiserror::Error)]
pub enum Wrong {
    #[error("it does not extend the record before it, so the gateway may be of another network or history")]
    Unlinked,
    #[error("it does not have one block for each chain")]
    Chains,
    #[error("it uses more gas than a slot may")]
    Gas,
    #[error("chain {0}: its published state roots are not those of the replay")]
    Roots(Chain),
    #[error(transparent)]
    Invalid(Invalid),
}

impl Follower {
    /// After an error the follower must be dropped.
    pub(crate) fn add(&mut self, record: &Record, published: &[RootPair]) -> Result<(), Error> {
        let (header, slot) = (&record.header, self.newest.slot() + 1);
        let wrong = |wrong| Error::WrongRecord(slot, Box::new(wrong));
        let invalid = |invalid| wrong(Wrong::Invalid(invalid));
        header.env.rules.check()?;
        self.check_header(header, published).map_err(wrong)?;

        let store = &self.store;
        let replay = |state: &mut ChainState| {
            let witnessed = state.apply(store, Block::decode(record, state.chain).map_err(invalid)?)?;
            let Replayed { links, listings, payments } =
                replay_listing(&store.scope.params, header, &witnessed).map_err(invalid)?;
            let RootPair { before, after } = published[state.chain.index()];
            if (before, after) != (witnessed.roots.before, witnessed.roots.after) {
                return Err(wrong(Wrong::Roots(state.chain)));
            }
            let writes = witnessed.block.accesses.all().iter().filter(|access| access.write.is_some());
            let written = BTreeSet::from_iter(writes.map(|access| prefix(&access.path, SUBTREE_BITS)));
            let mut rows = store.rows(slot, &witnessed.block)?;
            rows.extend(listings.iter().map(|(party, listing)| store.listing_row(*party, listing)));
            rows.extend(state.subtree_rows(store, slot, written));
            Ok(((state.chain, links), (rows, payments)))
        };
        let (links, (rows, payments)): (Vec<_>, (Vec<_>, Vec<_>)) =
            self.states.par_iter_mut().with_max_len(1).map(replay).collect::<Result<_, Error>>()?;
        // What another chain was told is left to whoever follows that one.
        let (chains, mut links) = (store.scope.chains, links);
        links.iter_mut().for_each(|(_, links)| links.0.retain(|peer, _| chains.contains(*peer)));
        if let Some((chain, peer)) =
            broken_link(&links.iter().map(|(chain, links)| (*chain, links)).collect())
        {
            return Err(invalid(Invalid { chain, fault: Fault::BrokenLink(peer) }));
        }

        let roots = published.iter().map(|&RootPair { before, after }| ChainRoots {
            before,
            after,
            shards: Vec::new(),
        });
        store.write(&FinalHeader { record: header.clone(), roots: Some(roots.collect()) }, rows)?;
        store.keep_payments(header, payments);
        self.newest = header.clone();
        Ok(())
    }

    fn check_header(&self, header: &RecordHeader, published: &[RootPair]) -> Result<(), Wrong> {
        let (params, env) = (&self.store.scope.params, &header.env);
        if !header.extends(&self.newest) {
            Err(Wrong::Unlinked)
        } else if [header.blocks.len(), published.len()] != [usize::from(params.chains); 2] {
            Err(Wrong::Chains)
        } else if header.gas_used() > params.settings_in(env).slot_gas_limit {
            Err(Wrong::Gas)
        } else {
            Ok(())
        }
    }
}
