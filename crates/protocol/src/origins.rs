//! Which gateways each of a frame's transactions came from.
//!
//! Clients take each hash for a payment, so of several gateways that hold the same bytes, only one may give it. The log
//! commits the builder's choice with the frame, so all gateways agree on it whatever becomes of the builder.
//! It is in no hash, and the log keeps it only among its recent events.
//!
//! It also has the builder's digest of each gateway's receipts, by which one that only sends checks its extract.

use crate::{
    Chain, EntryKind, Extract, HomeEntry, LogView, Totals, TxContext,
    meter::{self, Work},
    packing::EntrySource,
};
use alloy_primitives::B128;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_128;

/// Names one run of one gateway.
pub type Session = u64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origins {
    sessions: Vec<Session>,
    /// For each rank in the frame, a place in `sessions`.
    places: Vec<u16>,
    /// The later copies, by ascending rank.
    copies: Vec<(u32, Session)>,
    /// The XOR of each session's [`ReceiptDigest`]s, so that parts can be digested in any order.
    digests: BTreeMap<Session, B128>,
    /// The XOR of the start of every hash in the frame.
    hashes: u64,
}

/// As releases before 0.6.0 stored it, with no digests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginsV5 {
    sessions: Vec<Session>,
    places: Vec<u16>,
    copies: Vec<(u32, Session)>,
}

impl From<OriginsV5> for Origins {
    fn from(OriginsV5 { sessions, places, copies }: OriginsV5) -> Self {
        Self { sessions, places, copies, ..Self::default() }
    }
}

/// Stands for all that an extract says of one transaction. It is a checksum: voters may have bugs, but do not lie.
#[derive(Clone, Copy, Debug)]
pub struct ReceiptDigest {
    rank: u32,
    hash_start: [u8; 8],
    digest: B128,
}

/// Makes the digests of entries at home, one after another.
#[derive(Default)]
pub(crate) struct Digester(Vec<u8>);

impl Digester {
    pub fn start(&mut self, output: &[u8]) {
        self.0.clear();
        self.bytes(output);
    }

    pub fn log(&mut self, LogView { address, topics, data }: LogView) {
        self.0.extend_from_slice(address.as_slice());
        self.0.extend((topics.len() as u32).to_le_bytes());
        topics.iter().for_each(|topic| self.0.extend_from_slice(&topic.0));
        self.bytes(data);
    }

    fn bytes(&mut self, bytes: &[u8]) {
        self.0.extend((bytes.len() as u32).to_le_bytes());
        self.0.extend_from_slice(bytes);
    }

    /// `before` is the totals of the earlier entries in its part. All that this adds has a fixed length.
    pub fn finish(&mut self, chain: Chain, before: Totals, entry: &EntrySource) -> ReceiptDigest {
        let (home, rank) = (entry.home.expect("a guest has no receipt"), entry.rank);
        let TxContext { hash, signer, home: from, declared, gas_price, success } = *entry.context;
        let Totals { listed, home: homes, logs, gas_used } = before;
        let small = [chain.number(), from.number(), success.into(), 0];
        let numbers = [listed, homes, logs, gas_used, home.gas_used, declared.bits()].map(u64::to_le_bytes);
        self.0.extend_from_slice(numbers.as_flattened());
        self.0.extend_from_slice(
            [small, rank.to_le_bytes(), u32::from(home.revisions).to_le_bytes()].as_flattened(),
        );
        self.0.extend_from_slice(&hash.0);
        self.0.extend_from_slice(signer.as_slice());
        self.0.extend(gas_price.to_le_bytes());
        meter::count(Work::HashedBytes, self.0.len());
        let digest = xxh3_128(&self.0).into();
        ReceiptDigest { rank, hash_start: *hash.first_chunk().expect("a hash is longer"), digest }
    }
}

impl Origins {
    /// Adds some of the frame's receipts, once it has all ranks.
    pub fn add_digests(&mut self, receipts: &[ReceiptDigest]) {
        let mut digests = std::mem::take(&mut self.digests);
        for receipt in receipts {
            self.hashes ^= u64::from_le_bytes(receipt.hash_start);
            self.all_of(receipt.rank)
                .for_each(|session| *digests.entry(session).or_default() ^= receipt.digest);
        }
        self.digests = digests;
    }

    /// Whether the extract has just what the builder published for this session. A frame that comes without origins
    /// has no receipts for anyone, and no digest of its hashes.
    pub fn agree_with(&self, Extract { header, entries, executed }: &Extract, session: Session) -> bool {
        let (mut ranks, mut digest, mut digester) = (Vec::new(), B128::ZERO, Digester::default());
        for HomeEntry { chain, before, entry } in entries {
            let EntryKind::Home { output, .. } = &entry.kind else { return false };
            digester.start(output);
            entry.logs.iter().for_each(|log| digester.log(LogView::of(log)));
            let receipt = digester.finish(*chain, *before, &EntrySource::of(entry));
            ranks.push(receipt.rank);
            digest ^= receipt.digest;
        }
        ranks.sort_unstable();
        let hashes = executed.iter().fold(0, |all, start| all ^ u64::from_le_bytes(*start));
        self.ranks_of(session).eq(ranks)
            && digest == self.digests.get(&session).copied().unwrap_or_default()
            && executed.len() as u64 == header.transactions()
            && (self.is_empty() || hashes == self.hashes)
    }

    /// Adds the next rank, given who submitted it first and who after that.
    pub fn push(&mut self, first: Session, later: &[Session]) {
        let place = self.sessions.iter().position(|known| *known == first).unwrap_or_else(|| {
            self.sessions.push(first);
            self.sessions.len() - 1
        });
        self.copies.extend(later.iter().map(|session| (self.places.len() as u32, *session)));
        self.places.push(place.try_into().expect("a frame has fewer transactions"));
    }

    /// Who submitted it first. `None` for a transaction that no gateway did, as in a redo.
    pub fn of(&self, rank: u32) -> Option<Session> {
        self.sessions.get(usize::from(*self.places.get(rank as usize)?)).copied()
    }

    /// All who wait for its receipt.
    pub fn all_of(&self, rank: u32) -> impl Iterator<Item = Session> {
        let later = self.copies[self.copies.partition_point(|(of, _)| *of < rank)..].iter();
        self.of(rank)
            .into_iter()
            .chain(later.map_while(move |(of, session)| (*of == rank).then_some(*session)))
    }

    /// In ascending order.
    pub fn ranks_of(&self, session: Session) -> impl Iterator<Item = u32> {
        (0..self.places.len() as u32).filter(move |rank| self.all_of(*rank).any(|named| named == session))
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty() && self.hashes == 0
    }
}
