//! A part, read only as far as indexing it and following its writes takes.
//!
//! A gateway follows every transaction of the network but answers for few, and a full decode allocates for each
//! log, topic and call. An outline checks those without keeping them, and decodes an entry only when asked.

use crate::{
    Chain, Changes, EncodedPart, Entry, EntryKind, Results, Totals, TxContext,
    codec::DecodeError,
    packing::{Left, Reader, Table, decompress},
};
use alloy_primitives::{B256, TxHash};

const USUAL_TX_BYTES: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outline {
    pub chain: Chain,
    pub frame: u32,
    /// Without its reads, unless those were asked for.
    pub changes: Changes,
    pub entries: Vec<EntryOutline>,
    pub dropped: Vec<TxHash>,
    table: Table,
    packed: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EntryOutline {
    /// The transaction's place in its frame.
    pub rank: u32,
    pub context: TxContext,
    pub totals: Totals,
    /// `None` in a guest's entry.
    pub revisions: Option<u16>,
    left: Left,
}

impl Outline {
    /// The part's size once it is decompressed.
    pub fn packed_bytes(&self) -> usize {
        self.packed.len()
    }

    pub fn empty(chain: Chain, frame: u32) -> Self {
        Self {
            chain,
            frame,
            changes: Changes::default(),
            entries: Vec::new(),
            dropped: Vec::new(),
            table: Table::empty(chain, frame),
            packed: Vec::new(),
        }
    }

    /// Decodes one of this outline's own entries.
    pub fn decode(&self, entry: &EntryOutline) -> Result<Entry, DecodeError> {
        let (decoded, mut rest) = self.decode_up_to_calls(entry)?;
        Ok(Entry { calls: rest.calls()?, ..decoded })
    }

    /// Leaves the entry's calls empty. A receipt at home needs none of them.
    pub fn decode_without_calls(&self, entry: &EntryOutline) -> Result<Entry, DecodeError> {
        Ok(self.decode_up_to_calls(entry)?.0)
    }

    /// Only the entry's output and logs. `scratch` may hold anything.
    pub fn results(&self, entry: &EntryOutline, scratch: &mut Vec<B256>) -> Result<Results, DecodeError> {
        Ok(self.table.reader(self.last(entry.left.output)).results(self.last(entry.left.logs), scratch)?)
    }

    fn last(&self, bytes: u32) -> &[u8] {
        &self.packed[self.packed.len() - bytes as usize..]
    }

    fn decode_up_to_calls(&self, entry: &EntryOutline) -> Result<(Entry, Reader<'_, '_>), DecodeError> {
        let mut reader = self.table.reader(self.last(entry.left.entry));
        let (decoded, _) =
            reader.entry_up_to_calls(&mut Vec::with_capacity(USUAL_TX_BYTES), entry.context.hash)?;
        Ok((decoded, reader))
    }
}

impl EncodedPart {
    /// The number of its frame, without reading its entries.
    pub fn frame(&self) -> Result<u32, DecodeError> {
        Ok(Table::read(&decompress(&self.0)?)?.0.frame)
    }

    /// Accepts exactly the parts that [`Self::decode`] does.
    pub fn outline(&self) -> Result<Outline, DecodeError> {
        self.outline_keeping(false)
    }

    pub fn outline_with_reads(&self) -> Result<Outline, DecodeError> {
        self.outline_keeping(true)
    }

    fn outline_keeping(&self, keep_reads: bool) -> Result<Outline, DecodeError> {
        let packed = decompress(&self.0)?;
        let (table, rest) = Table::read(&packed)?;
        let mut reader = table.reader(rest);
        let reads = if keep_reads { reader.reads() } else { reader.skim(|reader| reader.reads()) };
        let changes = Changes { reads: reads?, writes: reader.writes()? };
        let outline = |entry: Entry, logs: usize, left: Left| {
            let revisions = match entry.kind {
                EntryKind::Home { revisions, .. } => Some(revisions),
                EntryKind::Guest => None,
            };
            let totals = Totals { logs: logs as u64, ..entry.totals() };
            EntryOutline { rank: entry.rank, context: entry.context, totals, revisions, left }
        };
        let entries = reader.skim(|reader| reader.entries(outline, |entry| &mut entry.context))?;
        let dropped = reader.dropped()?;
        reader.finish()?;
        let (chain, frame) = (table.chain, table.frame);
        Ok(Outline { chain, frame, changes, entries, dropped, table, packed })
    }
}
