//! Puts a record together from what is left of it, and cuts it into frames again. There is no I/O here.

use flotilla_chain::{Unheaded, describe, rehead};
use flotilla_log::ledger::{FrameRef, Listing};
use flotilla_protocol::{
    Chain, ChainSet, EncodedPart, Frame, FrameHash, FrameHeader, Params, PartInfo, Record, RecordHash,
    RecordHeader, Slot, SlotInfo, Tip, cluster::Cluster,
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
    pub frames: BTreeMap<FrameHash, Arc<Frame>>,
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

    /// Keeps only what the archive's record of the slot does not make needless: other records, and abandoned frames.
    pub fn leave_out(&mut self, archived: &RecordHeader) {
        let mut records = self
            .headers
            .iter()
            .map(|info| info.header.hash())
            .chain(self.unheaded.iter().map(|it| it.record));
        if records.all(|record| record == archived.hash()) {
            self.frames.retain(|_, frame| frame.header.position.branch != archived.env.branch);
            *self = Self { frames: std::mem::take(&mut self.frames), ..Self::default() };
        }
    }

    /// The headers that chain nodes of earlier releases did not keep, unless another disk says as much.
    pub fn rehead<'a>(
        &self,
        params: &Params,
        parents: impl Iterator<Item = &'a Arc<RecordHeader>> + Clone,
        longest_stop_days: u16,
    ) -> Vec<SlotInfo> {
        let mut by_record = BTreeMap::<_, Vec<_>>::new();
        self.unheaded.iter().for_each(|piece| by_record.entry(piece.record).or_default().push(piece));
        let make = |(record, pieces): (RecordHash, Vec<&Unheaded>)| {
            let is_final = pieces.iter().any(|piece| piece.is_final);
            let is_known =
                self.headers.iter().any(|it| it.header.hash() == record && it.is_final >= is_final);
            parents
                .clone()
                .filter(|_| !is_known)
                .find_map(|parent| rehead(params, parent, &pieces, longest_stop_days))
        };
        by_record.into_iter().filter_map(make).collect()
    }

    /// Its frames alone, by slot.
    pub fn into_slots(self) -> BTreeMap<Slot, Self> {
        let mut slots = BTreeMap::<_, Self>::new();
        for (hash, frame) in self.frames {
            slots.entry(frame.header.position.slot).or_default().frames.insert(hash, frame);
        }
        slots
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

/// A record as the log keeps it until it is archived.
pub struct Framed {
    pub listing: Listing,
    pub remains: Remains,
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
        let (mut listed, mut remains) = (Vec::new(), Remains::default());
        for index in 0..info.header.frames {
            let (parts, body) = by_frame.remove(&index).unwrap_or_default();
            let header = FrameHeader { epoch: 0, position: tip.position(), redo_cursor: 0, parts };
            tip.extend(&header).ok()?;
            listed.push(FrameRef::new(header.hash(), &header, Vec::new()));
            remains.frames.insert(header.hash(), Frame { header, body }.into());
        }
        remains.headers.push(info.clone());
        (tip.record().blocks == info.header.blocks)
            .then(|| Self { listing: Listing { info, frames: listed.into() }, remains })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_log::testing::made_up_frame;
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
