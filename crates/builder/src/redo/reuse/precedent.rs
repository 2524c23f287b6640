//! What a run of abandoned frames did, in a form that is quick to plan with. Loaders make these side by side. No I/O.
//!
//! Ranks count through the whole run.

use super::{Conditions, Taped};
use flotilla_engine::{Fingerprint, Load, Tape, Use};
use flotilla_protocol::{Chain, ChainSet, Changes, Key, MAX_CHAINS, StateReader, StoredEntries, Value};
use flotilla_view::{ChainKey, View};
use foldhash::HashMap;
use std::{ops::Range, sync::Arc};

/// A place in [`Precedent::keys`].
pub type KeyId = u32;

pub struct OldFrame {
    pub transactions: u32,
    pub parts: Vec<(Chain, Changes, StoredEntries)>,
    /// `None` if none of its results may be reused.
    pub taped: Option<Arc<Taped>>,
}

#[derive(Debug, Default)]
pub struct Precedent {
    /// In the redo.
    pub places: Range<u64>,
    /// Those that the frames list come first, in order of chain and key.
    pub keys: Vec<OldKey>,
    /// How many of those each chain has, by its index.
    pub listed: Vec<usize>,
    pub ids: HashMap<Fingerprint, KeyId>,
    /// What frames wrote, each with the rank after its frame's last.
    versions: Vec<(u32, Value)>,
    pub listed_reads: Vec<(Fingerprint, ChainKey)>,
    /// `None` unless every frame has its tape.
    pub uses: Option<Uses>,
}

#[derive(Debug)]
pub struct OldKey {
    pub fingerprint: Fingerprint,
    /// `None` if only a tape names it.
    pub key: Option<ChainKey>,
    versions: Range<u32>,
}

/// Which transaction used which key.
#[derive(Debug)]
pub struct Uses {
    pub frames: Vec<(Range<u32>, Arc<Taped>)>,
    /// A credit is one only if no transaction has another use for its account, and is otherwise a write.
    uses: Vec<(KeyId, Use)>,
    /// Where each transaction's start, and where the last one's end.
    starts: Vec<u32>,
    /// The accounts that are only credited.
    pub credited: Vec<KeyId>,
    /// See [`flotilla_protocol::Reused::parts`].
    pub parts: Arc<[Vec<(u32, StoredEntries)>]>,
}

impl Precedent {
    pub fn new(places: Range<u64>, old: Vec<OldFrame>) -> Self {
        let mut this = Self { places, ..Self::default() };
        let mut listings = [const { Vec::new() }; MAX_CHAINS as usize];
        let mut parts = [const { Vec::new() }; MAX_CHAINS as usize];
        let (mut frames, mut end, mut keys) = (Vec::new(), 0, 0);
        for frame in old {
            let start = end;
            end += frame.transactions;
            frames.push(frame.taped.map(|taped| (start..end, taped)));
            for (chain, changes, stored) in frame.parts {
                keys += changes.reads.len() + changes.writes.len();
                listings[chain.index()].push((end, changes));
                parts[chain.index()].push((start, stored));
            }
        }
        // Tapes name a few more.
        this.ids.reserve(keys + keys / 8);
        this.keys.reserve(keys + keys / 8);
        this.versions.reserve(keys);
        ChainSet::first(MAX_CHAINS)
            .iter()
            .zip(listings)
            .for_each(|(chain, listed)| this.list(chain, &listed));
        let frames = Option::<Vec<_>>::from_iter(frames);
        let frames = frames.filter(|_| this.places.end - this.places.start == u64::from(end));
        Self { uses: frames.map(|frames| this.read_tapes(frames, parts.into())), ..this }
    }

    /// In order.
    pub fn versions(&self, id: KeyId) -> &[(u32, Value)] {
        let Range { start, end } = self.keys[id as usize].versions;
        &self.versions[start as usize..end as usize]
    }

    /// It covers all of the frames' entries and keys. `None` without tapes.
    pub fn load(&self, view: &View) -> Option<Load> {
        let sum = self.uses.as_ref()?.frames.iter().fold(Load::default(), |sum, (_, taped)| sum + taped.load);
        // Each frame has counted much the same code.
        let codes = (0..).zip(&self.keys).filter_map(|(id, old)| match (old.key?, self.versions(id)) {
            ((_, Key::Code(_)), [(_, code), ..]) => Some(Some(code.as_code())),
            ((chain, key @ Key::Code(_)), []) => Some(view.get(chain, &key).map(|code| code.as_code())),
            _ => None,
        });
        let distinct: Option<u64> = codes.map(|code| Some(code?.len() as u64)).sum();
        Some(Load { code_bytes: distinct.unwrap_or(sum.code_bytes), ..sum })
    }

    fn list(&mut self, chain: Chain, listings: &[(u32, Changes)]) {
        let mut listed = Vec::new();
        for (end, Changes { reads, writes }) in listings {
            listed.extend(reads.iter().map(|key| (key, *end, None)));
            listed.extend(writes.iter().map(|(key, value)| (key, *end, Some(value))));
        }
        listed.sort_by_key(|(key, ..)| *key);
        let known = self.keys.len();
        for same in listed.chunk_by(|one, next| one.0 == next.0) {
            let (key, first) = ((chain, *same[0].0), self.versions.len() as u32);
            self.versions.extend(same.iter().filter_map(|(_, end, value)| Some((*end, value.cloned()?))));
            let (fingerprint, versions) =
                (Fingerprint::new(chain, &key.1), first..self.versions.len() as u32);
            self.listed_reads.extend((versions.len() < same.len()).then_some((fingerprint, key)));
            self.ids.insert(fingerprint, self.keys.len() as KeyId);
            self.keys.push(OldKey { fingerprint, key: Some(key), versions });
        }
        self.listed.push(self.keys.len() - known);
    }

    fn id(&mut self, fingerprint: Fingerprint) -> KeyId {
        *self.ids.entry(fingerprint).or_insert_with(|| {
            self.keys.push(OldKey { fingerprint, key: None, versions: 0..0 });
            self.keys.len() as KeyId - 1
        })
    }

    fn read_tapes(
        &mut self,
        frames: Vec<(Range<u32>, Arc<Taped>)>,
        parts: Arc<[Vec<(u32, StoredEntries)>]>,
    ) -> Uses {
        let (mut uses, mut starts, mut credited) = (Vec::new(), vec![0], Vec::new());
        for tape in frames.iter().map(|(_, taped)| &taped.tape) {
            for rank in 0..tape.transactions() {
                uses.extend(tape.uses(rank).map(|(key, how)| (self.id(key), how)));
                starts.push(uses.len() as u32);
            }
            tape.codes.iter().for_each(|code| _ = self.id(*code));
        }
        let mut is_used = vec![false; self.keys.len()];
        uses.iter().for_each(|(id, how)| is_used[*id as usize] |= *how != Use::Credit);
        for (id, how) in uses.iter_mut().filter(|(_, how)| *how == Use::Credit) {
            if is_used[*id as usize] {
                *how = Use::Write;
            } else if !credited.contains(id) {
                credited.push(*id);
            }
        }
        Uses { frames, uses, starts, credited, parts }
    }
}

impl Uses {
    pub fn transactions(&self) -> usize {
        self.starts.len() - 1
    }

    pub fn of(&self, rank: u32) -> &[(KeyId, Use)] {
        &self.uses[self.starts[rank as usize] as usize..self.starts[rank as usize + 1] as usize]
    }

    /// Each transaction's tape, and its rank there.
    pub fn tapes(&self) -> impl Iterator<Item = (&Tape, usize)> {
        self.frames.iter().flat_map(|(ranks, taped)| (0..ranks.len()).map(|rank| (&taped.tape, rank)))
    }

    pub fn ran_under(&self, conditions: Conditions) -> bool {
        self.frames.iter().all(|(_, taped)| taped.conditions == conditions)
    }
}
