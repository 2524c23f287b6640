//! The witnesses of a run of slots, made one part of the state at a time.

use super::{Passed, Past, despite_damage, part::Part, parts::Parts, spool::Spool};
use crate::Result;
use alloy_primitives::B256;
use bytes::Bytes;
use flotilla_protocol::{Chain, Shard, Slot};
use flotilla_trie::{Access, combine, witness};
use flotilla_verifier::RootPair;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, io, ops::RangeInclusive};

/// Witnesses and keys take up to about this many times the room of their records.
const SCRATCH_PER_RECORD_BYTE: u64 = 16;

/// And a part holds its keys and their writes, in about this many times the room.
const MEMORY_PER_RECORD_BYTE: u64 = 4;

/// One part's accesses in one slot.
type Listed<'a> = (Slot, Vec<(B256, Option<&'a [u8]>)>);

pub(crate) struct Rebuilt {
    first: Slot,
    /// Each part with its witness, in a bin for each slot. An attempt that failed may have left some too.
    spool: Spool,
    /// How finely each chain was cut.
    bits: BTreeMap<Chain, u8>,
}

fn put(bytes: &mut Vec<u8>, item: &impl Serialize) {
    postcard::to_io(item, bytes).expect("a vector takes any item");
}

fn items<'a, T: Deserialize<'a>>(pieces: &'a [Vec<u8>]) -> io::Result<Vec<T>> {
    let mut items = Vec::new();
    for mut rest in pieces.iter().map(Vec::as_slice) {
        while !rest.is_empty() {
            let item;
            (item, rest) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
            items.push(item);
        }
    }
    Ok(items)
}

impl Past {
    /// The last of these slots for whose witnesses the scratch directory has room, or else the first.
    pub(crate) fn last_that_fits(&self, mut slots: RangeInclusive<Slot>) -> Result<Slot> {
        let disk = rustix::fs::statvfs(&self.scratch).map_err(io::Error::from)?;
        let (mut room, mut last) = (disk.f_bavail * disk.f_frsize / SCRATCH_PER_RECORD_BYTE, *slots.start());
        while !slots.is_empty() {
            for info in self.infos(slots.by_ref())? {
                let Some(left) = room.checked_sub(info.header.bytes(self.params.all_chains())) else {
                    return Ok(last);
                };
                (room, last) = (left, info.header.slot());
            }
        }
        Ok(last)
    }

    /// `ends` has each chain's roots before the first slot and after the last.
    pub(crate) fn witnesses(&self, slots: RangeInclusive<Slot>, ends: &[RootPair]) -> Result<Rebuilt> {
        let (first, spool) = (*slots.start(), Spool::new(&self.scratch, slots.clone().count())?);
        let (mut unread, mut bytes) = (slots.clone(), vec![0u64; ends.len()]);
        while !unread.is_empty() {
            for info in self.infos(unread.by_ref())? {
                bytes
                    .iter_mut()
                    .zip(&info.header.blocks)
                    .for_each(|(sum, block)| *sum = sum.saturating_add(block.bytes));
            }
        }
        let rebuild = |(chain, &ends): (Chain, &RootPair)| {
            let whole = Shard { chain, bits: 0, index: 0 };
            let more = bytes[chain.index()].saturating_mul(MEMORY_PER_RECORD_BYTE);
            let attempt = |passed: &Passed| {
                self.with_parts(whole, first - 1, more, passed, |parts| {
                    self.witness_parts(parts, slots.clone(), ends, &spool)
                })
            };
            Ok((chain, despite_damage(&mut Passed::new(), attempt)?))
        };
        let bits = self.params.all_chains().iter().zip(ends).map(rebuild).collect::<Result<_>>()?;
        Ok(Rebuilt { first, spool, bits })
    }

    fn witness_parts(
        &self,
        parts: &Parts,
        slots: RangeInclusive<Slot>,
        ends: RootPair,
        out: &Spool,
    ) -> Result<u8> {
        let (layout, Shard { chain, bits, .. }) = (&parts.layout.0, parts.layout.0[0].0);
        let blocks = Spool::new(&self.scratch, layout.len())?;
        self.for_each_block(chain, slots.clone(), |slot, accesses| {
            for (place, (part, _)) in
                layout.iter().enumerate().filter(|(_, (part, _))| !accesses.of(*part).is_empty())
            {
                let listed: Listed =
                    (slot, accesses.of(*part).iter().map(|it| (it.path, it.write.as_deref())).collect());
                blocks.add(place, |bytes| put(bytes, &listed))?;
            }
            Ok(())
        })?;
        let replay = |place: usize, mut part: Part| {
            let (before, pieces) = (part.root(), blocks.read(place)?);
            let mut blocks = items::<Listed>(&pieces)?.into_iter().peekable();
            for (bin, slot) in slots.clone().enumerate() {
                let listed =
                    blocks.next_if(|(next, _)| *next == slot).into_iter().flat_map(|(_, listed)| listed);
                let accesses =
                    Vec::from_iter(listed.map(|(path, write)| Access { path, write: write.map(Into::into) }));
                let witness = Bytes::from(witness(bits, &[part.apply(&accesses)], &accesses));
                out.add(bin, |bytes| put(bytes, &(layout[place].0, witness)))?;
            }
            Ok((before, part.root()))
        };
        let roots = parts.map(|snapshot, part| self.leaves(snapshot, part), replay)?;
        let (before, after): (Vec<_>, Vec<_>) = roots.into_iter().unzip();
        let found = RootPair { before: combine(&before), after: combine(&after) };
        if found == ends { Ok(bits) } else { Err(parts.layout.wrong_root()) }
    }
}

impl Rebuilt {
    /// Each chain's witnesses, by shard.
    pub fn of(&self, slot: Slot) -> Result<BTreeMap<Chain, Vec<Bytes>>> {
        let mut newest = BTreeMap::new();
        for (part, witness) in items::<(Shard, Bytes)>(&self.spool.read((slot - self.first) as usize)?)? {
            newest.insert(part, witness);
        }
        let of_chain =
            |(&chain, &bits)| (chain, Shard::all(chain, bits).map(|part| newest[&part].clone()).collect());
        Ok(self.bits.iter().map(of_chain).collect())
    }
}
