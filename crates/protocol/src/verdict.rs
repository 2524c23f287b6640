//! Verdicts: a verifier's word that one chain's block replays, in a form that the log can join up.

use crate::{Chain, Part, RecordHash, Slot, codec};
use alloy_primitives::B256;
use serde::{Deserialize, Serialize};
use std::{borrow::Borrow, collections::BTreeMap};

/// Of one part's calls with one chain.
const USUAL_BYTES: usize = 1024;

/// One chain's block is right, provided that the other chains saw the same calls as it did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    pub slot: Slot,
    pub record: RecordHash,
    pub chain: Chain,
    pub roots: ChainRoots,
    pub links: Links,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainRoots {
    pub before: B256,
    pub after: B256,
    /// The subtree roots that combine into `after`, so that each shard can check itself alone.
    pub shards: Vec<B256>,
}

/// For each chain that a block exchanged calls with, a digest of those calls.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Links(pub BTreeMap<Chain, B256>);

impl Links {
    /// Commits to every call in some of one chain's parts, with its transaction and that one's place in the order.
    pub fn of(block: impl IntoIterator<Item: Borrow<Part>>) -> Self {
        let mut messages = BTreeMap::<Chain, Vec<u8>>::new();
        for part in block {
            let part: &Part = part.borrow();
            for entry in &part.entries {
                for call in &entry.calls {
                    let peer = if call.from_chain == part.chain { call.to_chain } else { call.from_chain };
                    let place = (part.frame, entry.rank, &entry.context);
                    let ends = (call.from_chain, call.to_chain, &call.request, &call.response);
                    let ticks = (call.entered, call.exited, call.undone);
                    let message = messages.entry(peer).or_insert_with(|| Vec::with_capacity(USUAL_BYTES));
                    codec::encode_into(&(place, ends, ticks), message);
                }
            }
        }
        Self::finish(messages)
    }

    /// A block's, from those of each of its parts in order. So its parts can be read in parallel.
    pub fn joined(of_parts: impl Iterator<Item = (Chain, B256)>) -> Self {
        let mut messages = BTreeMap::<Chain, Vec<u8>>::new();
        of_parts.for_each(|(peer, digest)| messages.entry(peer).or_default().extend(digest.0));
        Self::finish(messages)
    }

    fn finish(messages: BTreeMap<Chain, Vec<u8>>) -> Self {
        Self(messages.into_iter().map(|(peer, message)| (peer, codec::hash_bytes(&message))).collect())
    }
}

/// The first two chains that disagree about the calls between them, given every chain's links.
pub fn broken_link(links: &BTreeMap<Chain, &Links>) -> Option<(Chain, Chain)> {
    links.iter().find_map(|(&chain, own)| {
        let disagrees = |(peer, digest): &(&Chain, &B256)| {
            **peer == chain || links.get(peer).and_then(|theirs| theirs.0.get(&chain)) != Some(digest)
        };
        own.0.iter().find(disagrees).map(|(&peer, _)| (chain, peer))
    })
}
