//! Every value that each key has held, for judging reads.
//!
//! Which keys clients read is known only once the load has ended. So a digest of every write goes to a
//! temporary file, from which the timelines of those keys are picked afterwards.

use super::Point;
use crate::{record::PublishedFrame, state::Origin};
use alloy_primitives::{U256, map::HashMap};
use flotilla_protocol::{Chain, Key, Value, codec};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::{
    fs::File,
    io::{self, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
};

type Digest = [u8; 8];

/// What a read can show of a value.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Held {
    /// Of the balance or the word.
    amount: Digest,
    pub nonce: u64,
}

pub struct Writes {
    file: File,
    /// Where each frame's writes are in the file.
    frames: Vec<Range<u64>>,
    /// Every value, and the point from which it held, of each key that a client read.
    timelines: HashMap<Digest, Vec<(Point, Held)>>,
}

impl Writes {
    pub fn new(scratch: &Path) -> io::Result<Self> {
        Ok(Self { file: tempfile::tempfile_in(scratch)?, frames: Vec::new(), timelines: HashMap::default() })
    }

    pub fn enter(&mut self, frames: &[PublishedFrame]) -> io::Result<()> {
        let encode = |frame: &PublishedFrame| {
            let digests = frame.writes.iter().flat_map(|(chain, writes)| {
                writes.iter().map(|(key, value)| (name(*chain, key), Held::new(key, value)))
            });
            codec::encode(&digests.collect::<Vec<_>>())
        };
        for bytes in frames.par_iter().map(encode).collect::<Vec<_>>() {
            let start = self.frames.last().map_or(0, |last| last.end);
            self.frames.push(start..start + bytes.len() as u64);
            self.file.write_all(&bytes)?;
        }
        Ok(())
    }

    /// Makes the timelines of these keys, once all writes are in.
    pub fn trace(&mut self, keys: impl Iterator<Item = (Chain, Key)>, origins: &[Origin]) -> io::Result<()> {
        for (chain, key) in keys {
            self.timelines.entry(name(chain, &key)).or_insert_with(|| {
                let value = origins.get(chain.index()).map(|origin| origin.get(&key)).unwrap_or_default();
                vec![(0, Held::new(&key, &value))]
            });
        }
        let pick = |place: &Range<u64>| {
            let mut bytes = vec![0; (place.end - place.start) as usize];
            self.file.read_exact_at(&mut bytes, place.start)?;
            let writes: Vec<(Digest, Held)> = codec::decode(&bytes).map_err(io::Error::other)?;
            Ok(writes.iter().filter(|(name, _)| self.timelines.contains_key(name)).copied().collect())
        };
        let picked: Vec<Vec<_>> = self.frames.par_iter().map(pick).collect::<io::Result<_>>()?;
        for (point, writes) in (1..).zip(picked) {
            for (name, held) in writes {
                self.timelines.entry(name).or_default().push((point, held));
            }
        }
        Ok(())
    }

    /// What a traced key held at each point.
    pub fn timeline(&self, chain: Chain, key: Key) -> impl Fn(Point) -> Held {
        let timeline = &self.timelines[&name(chain, &key)];
        move |point| timeline[timeline.partition_point(|(since, _)| *since <= point) - 1].1
    }
}

impl Held {
    fn new(key: &Key, value: &Value) -> Self {
        let account = value.as_account();
        let amount = if matches!(key, Key::Account(_)) { account.balance } else { value.as_word() };
        Self { amount: digest(amount.as_le_slice()), nonce: account.nonce }
    }

    /// A test for this balance or word.
    pub fn has_amount(amount: U256) -> impl Fn(Self) -> bool {
        let wanted = digest(amount.as_le_slice());
        move |held| held.amount == wanted
    }
}

fn name(chain: Chain, key: &Key) -> Digest {
    let mut name = *key.path().first_chunk::<8>().expect("a path has 32 bytes");
    name[0] ^= chain.number();
    name
}

fn digest(bytes: &[u8]) -> Digest {
    *codec::hash_bytes(bytes).first_chunk().expect("a hash has 32 bytes")
}
