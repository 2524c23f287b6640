use flotilla_protocol::{
    Chain, EncodedPart, FrameHeader, Params, PartInfo, Record, RecordHeader, SlotInfo, Tip, Totals,
};

pub fn params() -> Params {
    Params { chains: 1, ..Params::default() }
}

/// Slot 1, with one part of these bytes.
pub fn record(bytes: Vec<u8>) -> (SlotInfo, Record) {
    let mut tip = Tip::open(RecordHeader::genesis(&params()).child(0, 0), 1);
    let (chain, part) = (Chain::new(1).unwrap(), EncodedPart(bytes.into()));
    let totals = Totals { listed: 1, home: 1, logs: 0, gas_used: 21_000 };
    let parts = vec![PartInfo { chain, hash: part.hash(), bytes: part.0.len() as u32, totals }];
    tip.extend(&FrameHeader { epoch: 1, position: tip.position(), redo_cursor: 0, parts }).unwrap();
    let record = Record { header: tip.seal(0).into(), blocks: [(chain, vec![part])].into() };
    (SlotInfo { header: record.header.clone(), roots: None, is_final: true }, record)
}
