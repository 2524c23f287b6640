//! What a gateway that only sends needs of a frame: its header, and the receipts of the transactions that it submitted.
//!
//! An extract is only ever cut from a body that matches its header, and never by the builder, whose digest it must
//! [agree with](Origins::agree_with). So one node's false receipt must be in the frame itself, where verifiers find it.

use crate::{
    Chain, EncodedPart, Entry, Frame, FrameHeader, Origins, Session, Totals,
    codec::{self, DecodeError},
    packing::{Table, compress, decompress},
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extract {
    pub header: FrameHeader,
    pub entries: Vec<HomeEntry>,
    /// The start of every hash in the frame, so that the gateway refuses no resend that another has served.
    pub executed: Vec<[u8; 8]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HomeEntry {
    /// That of its part.
    pub chain: Chain,
    /// The totals of the earlier entries in its part.
    pub before: Totals,
    /// Without its calls, and without its signed bytes, which the gateway has.
    pub entry: Entry,
}

impl Extract {
    pub fn empty(header: &FrameHeader) -> Self {
        Self { header: header.clone(), entries: Vec::new(), executed: Vec::new() }
    }

    /// One for each session, in one pass over the frame. A part that a faulty builder garbled counts as empty.
    pub fn cut(frame: &Frame, origins: &Origins, sessions: &[Session]) -> Vec<Self> {
        let (mut extracts, mut executed) = (vec![Self::empty(&frame.header); sessions.len()], Vec::new());
        let takers =
            |rank| origins.all_of(rank).flat_map(|named| sessions.iter().position(|it| *it == named));
        let parts = frame.header.parts.iter().zip(&frame.body).filter(|(info, _)| info.totals.home > 0);
        for (info, part) in parts {
            let entries = home_entries(part, (info.chain, frame.header.position.index), |rank| {
                takers(rank).next().is_some()
            })
            .unwrap_or_default();
            for home in entries {
                let mut takers = takers(home.entry.rank);
                executed.extend(home.entry.context.hash.first_chunk());
                let Some(first) = takers.next() else { continue };
                takers.for_each(|other| extracts[other].entries.push(home.clone()));
                extracts[first].entries.push(home);
            }
        }
        extracts.iter_mut().for_each(|extract| extract.executed.clone_from(&executed));
        extracts
    }

    pub fn encode(&self) -> bytes::Bytes {
        compress(&codec::encode(self)).into()
    }

    pub fn decode(encoded: &[u8]) -> Result<Self, DecodeError> {
        codec::decode(&decompress(encoded)?)
    }
}

fn home_entries(
    part: &EncodedPart,
    place: (Chain, u32),
    wanted: impl Fn(u32) -> bool,
) -> Result<Vec<HomeEntry>, DecodeError> {
    let packed = decompress(&part.0)?;
    let (table, rest) = Table::read(&packed)?;
    if (table.chain, table.frame) != place {
        return Err(DecodeError::malformed("a part is not where its frame has it"));
    }
    let mut reader = table.reader(rest);
    reader.skim(|reader| reader.changes())?;
    let entries = reader.home_entries(wanted)?;
    reader.skim(|reader| reader.dropped())?;
    reader.finish().map(|()| entries)
}
