//! Puts a record together from what is left of it, and cuts it into frames again. There is no I/O here.

use crate::{
    COPIES,
    body::Body,
    ledger::{FrameRef, Listing, SlotInfo, StoreId},
};
use flotilla_protocol::{
    Chain, ChainSet, EncodedPart, Frame, FrameHash, FrameHeader, PartInfo, Record, RecordHash, RecordHeader,
    Shard, Tip, Totals, cluster::Cluster,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

type Blocks = BTreeMap<Chain, Vec<EncodedPart>>;

/// What some disks hold of one slot, on any branch. Blocks and frames count only if a header's hashes name them.
#[derive(Default, Serialize, Deserialize)]
pub struct Remains {
    pub headers: Vec<SlotInfo>,
    pub blocks: Vec<(Chain, Vec<EncodedPart>)>,
    pub unheaded: Vec<Unheaded>,
    pub(super) frames: BTreeMap<FrameHash, Arc<Frame>>,
}

/// What a chain node has of a record whose header it lacks.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Unheaded {
    pub record: RecordHash,
    pub is_final: bool,
    pub blocks: Vec<(Chain, Vec<EncodedPart>)>,
    pub witnesses: BTreeMap<Shard, Vec<u8>>,
}

impl Remains {
    pub fn is_empty(&self) -> bool {
        self.headers.is_empty()
            && self.blocks.is_empty()
            && self.unheaded.is_empty()
            && self.frames.is_empty()
    }

    pub fn merge(&mut self, other: Self) {
        fn add<T: PartialEq>(known: &mut Vec<T>, more: Vec<T>) {
            for item in more {
                if !known.contains(&item) {
                    known.push(item);
                }
            }
        }
        add(&mut self.headers, other.headers);
        add(&mut self.blocks, other.blocks);
        add(&mut self.unheaded, other.unheaded);
        self.frames.extend(other.frames);
    }

    /// The header that stood last on top of `parent`, or on any if that is not known. Reorgs and restores both raise
    /// the branch.
    pub fn header(&self, parent: Option<RecordHash>) -> Option<&SlotInfo> {
        let follows = |info: &&SlotInfo| parent.is_none_or(|parent| info.header.env.parent == parent);
        let rank = |info: &&SlotInfo| (info.header.env.branch, info.is_final, info.header.hash());
        self.headers.iter().filter(follows).max_by_key(rank)
    }

    /// The record, if every block is here.
    pub fn record(&self, header: &Arc<RecordHeader>) -> Option<Record> {
        let framed = Vec::from_iter(self.frames.values().filter_map(|last| self.blocks_up_to(last, header)));
        let block = |(chain, summary): (Chain, &flotilla_protocol::BlockSummary)| {
            let stored = self.blocks.iter().filter(|(of, _)| *of == chain).map(|(_, parts)| &parts[..]);
            let framed = framed.iter().filter_map(|blocks| Some(&blocks.get(&chain)?[..]));
            let parts =
                [&[][..]].into_iter().chain(stored).chain(framed).find(|parts| summary.commits_to(parts))?;
            Some((chain, parts.to_vec()))
        };
        let chains = ChainSet::first(header.blocks.len() as u8).iter();
        Some(Record {
            header: header.clone(),
            blocks: chains.zip(&header.blocks).map(block).collect::<Option<_>>()?,
        })
    }

    /// If `last` may be the record's last frame, the parts of those that lead to it. Nodes also keep frames that
    /// were never committed, so there can be several.
    fn blocks_up_to(&self, last: &Frame, header: &RecordHeader) -> Option<Blocks> {
        let position = last.header.position;
        if (position.branch, position.index.checked_add(1)?) != (header.env.branch, header.frames) {
            return None;
        }
        let previous =
            |frame: &&Frame| self.frames.get(&frame.header.position.previous).map(|frame| &**frame);
        let mut blocks = Blocks::new();
        for frame in Vec::from_iter(std::iter::successors(Some(last), previous)).into_iter().rev() {
            for (info, part) in frame.header.parts.iter().zip(&frame.body) {
                blocks.entry(info.chain).or_default().push(part.clone());
            }
        }
        Some(blocks)
    }
}

/// A part's frame, and what that frame's header says of it. `None` if it is malformed.
pub fn describe(chain: Chain, part: &EncodedPart) -> Option<(u32, PartInfo)> {
    let (outline, mut totals) = (part.outline().ok()?, Totals::default());
    outline.entries.iter().for_each(|entry| totals += entry.totals);
    Some((outline.frame, PartInfo { chain, hash: part.hash(), bytes: part.0.len() as u32, totals }))
}

/// Where readers look first for a restored frame. Every voter has it.
pub(super) fn holders(cluster: &Cluster, index: usize) -> Vec<StoreId> {
    let voters = crate::voters(cluster).count();
    (index..).take(COPIES.min(voters)).map(|id| (id % voters) as StoreId).collect()
}

/// A record as the log keeps it until it is archived.
pub struct Framed {
    pub listing: Listing,
    pub(super) bodies: Vec<Body>,
}

impl Framed {
    /// Each part says which frame it was in. The frames get new hashes, which no record's hash depends on. `None` if
    /// they do not make the record again, which only a record that verifiers would reject can cause.
    pub fn new(cluster: &Cluster, info: SlotInfo, record: Record) -> Option<Self> {
        let mut by_frame = BTreeMap::<u32, (Vec<PartInfo>, Vec<EncodedPart>)>::new();
        for (chain, parts) in record.blocks {
            for part in parts {
                let (frame, info) = describe(chain, &part)?;
                let (infos, body) = by_frame.entry(frame).or_default();
                infos.push(info);
                body.push(part);
            }
        }
        let mut tip = Tip::open(info.header.env.clone(), cluster.params.chains);
        let (mut frames, mut bodies) = (Vec::new(), Vec::new());
        for index in 0..info.header.frames {
            let (parts, body) = by_frame.remove(&index).unwrap_or_default();
            let header = FrameHeader { epoch: 0, position: tip.position(), redo_cursor: 0, parts };
            tip.extend(&header).ok()?;
            frames.push(FrameRef::new(header.hash(), &header, holders(cluster, index as usize)));
            bodies.push(Body::pack(&Frame { header, body }));
        }
        (*tip.record() == *info.header)
            .then(|| Self { listing: Listing { info, frames: frames.into() }, bodies })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::made_up_frame;
    use flotilla_protocol::Params;

    #[test]
    fn a_record_is_whole_with_all_its_frames_or_blocks_whatever_else_is_there() {
        let params = Params { chains: 2, ..Params::default() };
        let [one, two] = [1, 2].map(|number| Chain::new(number).unwrap());
        let mut tip = Tip::open(RecordHeader::genesis(&params).child(0, 0), params.chains);
        let first = made_up_frame(&mut tip, 1, 0, [(one, "a".into()), (two, "b".into())]);
        let uncommitted = made_up_frame(&mut tip.clone(), 1, 0, [(one, "x".into())]);
        let second = made_up_frame(&mut tip, 2, 0, [(one, "c".into())]);
        let header = Arc::new(tip.seal(0));
        let of = |frames: &[&Arc<Frame>]| Remains {
            frames: frames.iter().map(|&frame| (frame.header.hash(), frame.clone())).collect(),
            ..Remains::default()
        };
        let block = vec![first.body[0].clone(), second.body[0].clone()];
        let whole = Record {
            header: header.clone(),
            blocks: [(one, block.clone()), (two, vec![first.body[1].clone()])].into(),
        };

        assert_eq!(of(&[&first, &uncommitted, &second]).record(&header), Some(whole.clone()));
        assert_eq!(of(&[&uncommitted, &second]).record(&header), None);
        let mut remains = of(&[&first, &uncommitted]);
        assert_eq!(remains.record(&header), None);
        remains.merge(Remains {
            blocks: vec![(one, vec![first.body[0].clone()]), (one, block)],
            ..Remains::default()
        });
        assert_eq!(remains.record(&header), Some(whole));
    }
}
