//! Sorted rows as a Parquet file that is read in pieces. There is no I/O here.
//!
//! A search reads the footer, rules out row groups by their statistics and then by their Bloom filters, and reads the
//! rest. The `parquet` crate writes no checksums, so a [`Seal`] lies just before the footer, where other readers pass
//! over it. No piece is parsed before it has matched its hash there.

use crate::{
    rows::{Sorted, Spot},
    table::{Columns, Sink, footer_start, malformed, schema, writer},
};
use alloy_primitives::B256;
use bytes::Bytes;
use flotilla_exports::envelope;
use flotilla_protocol::{Chain, Params, Slot, codec};
use parquet::{
    basic::{Encoding, Type},
    bloom_filter::Sbbf,
    errors::Result,
    file::{
        metadata::{ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData},
        properties::{EnabledStatistics, WriterProperties, WriterPropertiesBuilder},
        statistics::Statistics,
    },
    schema::types::SchemaDescriptor,
};
use serde::{Deserialize, Serialize};
use std::ops::{Range, RangeInclusive};

pub const GROUP_ROWS: usize = 1 << 12;
const KEY_COLUMN: usize = 2;
const FALSE_POSITIVES: f64 = 0.01;

/// The least and greatest of each part of some rows' [`Spot`]s.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bounds {
    pub slots: RangeInclusive<Slot>,
    pub chains: RangeInclusive<Chain>,
    pub keys: RangeInclusive<B256>,
    pub details: RangeInclusive<u32>,
}

/// What a run says of one of its files, which has some rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct File {
    pub bounds: Bounds,
    pub groups: u32,
    /// The hash of its rows. Another release may write them as other bytes.
    pub rows: B256,
    /// Where its seal and footer are, unless one did.
    pub tail: Range<u64>,
    /// The hash of those bytes. It is stored in [the signature](crate::signature).
    #[serde(skip)]
    pub tail_hash: Option<B256>,
}

/// It is stored in an [envelope], and followed by that one's length.
#[derive(Serialize, Deserialize)]
struct Seal {
    rows: B256,
    footer: B256,
    /// For each row group, the hashes of its columns and of its filter.
    groups: Vec<[B256; 2]>,
}

#[derive(Clone)]
pub struct Piece {
    pub range: Range<u64>,
    pub hash: B256,
}

pub struct Group {
    pub bounds: Bounds,
    pub columns: Piece,
    pub filter: Piece,
}

pub struct Footer {
    metadata: ParquetMetaData,
    pub groups: Vec<Group>,
}

pub struct Filter(Sbbf);

impl Piece {
    /// From some of its file's bytes, which begin at `start`.
    pub fn cut(&self, start: u64, bytes: &Bytes) -> Option<Bytes> {
        let range = self.range.start.checked_sub(start)? as usize..(self.range.end - start) as usize;
        (range.end <= bytes.len()).then(|| bytes.slice(range))
    }

    pub fn check(&self, bytes: &[u8]) -> Option<()> {
        (codec::hash_bytes(bytes) == self.hash).then_some(())
    }
}

impl Filter {
    /// `None` if it is damaged.
    pub fn decode(piece: &Piece, bytes: &[u8]) -> Result<Option<Self>> {
        piece.check(bytes).map(|()| Sbbf::from_bytes(bytes).map(Self)).transpose()
    }

    pub fn may_have<R: Sorted>(&self, key: &B256) -> bool {
        self.0.num_blocks() == 0 || self.0.check(&key[32 - R::KEY_BYTES..])
    }
}

fn columns<R: Sorted>() -> String {
    format!("required int64 chain_id; {}", R::COLUMNS)
}

/// Where a row group's columns are, and its filter.
fn ranges(group: &RowGroupMetaData) -> Option<[Range<u64>; 2]> {
    let range = |start: i64, length: i64| {
        let (start, length) = (u64::try_from(start).ok()?, u32::try_from(length).ok()?);
        Some(start..start + u64::from(length))
    };
    let each = group.columns().iter().map(|column| {
        range(column.data_page_offset(), column.compressed_size())
            .filter(|_| column.dictionary_page_offset().is_none())
    });
    let (each, key) = (each.collect::<Option<Vec<_>>>()?, group.columns().get(KEY_COLUMN)?);
    let columns = each.first()?.start..each.last()?.end;
    let filter = range(key.bloom_filter_offset()?, key.bloom_filter_length()?.into())?;
    each.windows(2).all(|pair| pair[0].end == pair[1].start).then_some([columns, filter])
}

fn word(key: &[u8]) -> Option<B256> {
    (key.len() <= 32).then(|| B256::left_padding_from(key))
}

impl Bounds {
    fn of_group(group: &RowGroupMetaData, params: &Params) -> Option<Self> {
        let statistics = |column: usize| group.columns().get(column)?.statistics();
        let numbers = |column| match statistics(column)? {
            Statistics::Int64(it) => Some([it.min_opt()?, it.max_opt()?].map(|end| end.cast_unsigned())),
            _ => None,
        };
        let keys = statistics(KEY_COLUMN)?;
        let [first_slot, last_slot] = numbers(0)?.map(|number| params.first_block.slot(number));
        let [first_chain, last_chain] = numbers(1)?.map(|id| Chain::from_id(id, params.chain_ids));
        let [least, greatest] = numbers(KEY_COLUMN + 1)?.map(|detail| u32::try_from(detail).ok());
        Some(Self {
            slots: first_slot?..=last_slot?,
            chains: first_chain?..=last_chain?,
            keys: word(keys.min_bytes_opt()?)?..=word(keys.max_bytes_opt()?)?,
            details: least?..=greatest?,
        })
    }

    fn joined(self, other: Self) -> Self {
        fn join<T: Ord + Copy>(a: RangeInclusive<T>, b: RangeInclusive<T>) -> RangeInclusive<T> {
            *a.start().min(b.start())..=*a.end().max(b.end())
        }
        Self {
            slots: join(self.slots, other.slots),
            chains: join(self.chains, other.chains),
            keys: join(self.keys, other.keys),
            details: join(self.details, other.details),
        }
    }
}

/// With no seal yet.
pub fn plain<R: Sorted>(rows: &[R], params: &Params) -> Result<Vec<u8>> {
    assert!(rows.is_sorted(), "searches count on the order");
    let mut writer = writer(R::TABLE, &columns::<R>(), properties)?;
    for rows in rows.chunks(GROUP_ROWS) {
        let (mut sink, spots) = (Sink(writer.next_row_group()?), Vec::from_iter(rows.iter().map(R::spot)));
        sink.numbers(spots.iter().map(|it| params.first_block.number(it.slot)))?;
        sink.numbers(spots.iter().map(|it| it.chain.id(params.chain_ids)))?;
        sink.slices(spots.iter().map(|it| Some(&it.key[32 - R::KEY_BYTES..])))?;
        sink.numbers(spots.iter().map(|it| it.detail.into()))?;
        R::write(rows, &mut sink)?;
        sink.0.close()?;
    }
    writer.into_inner()
}

/// The rows must be in order. It gives no [`File`] for none.
pub fn encode<R: Sorted>(rows: &[R], params: &Params) -> Result<(Vec<u8>, Option<File>)> {
    let hash = codec::digest(R::TABLE, rows);
    let (file, tail) = sealed(plain(rows, params)?, hash)?;
    let footer = Footer::decode::<R>(&file, hash, params)?.expect("it was just sealed");
    let groups = footer.groups.len() as u32;
    let bounds = footer.groups.into_iter().map(|group| group.bounds).reduce(Bounds::joined);
    let tail_hash = Some(codec::hash_bytes(&file[tail.start as usize..]));
    Ok((file, bounds.map(|bounds| File { bounds, groups, rows: hash, tail, tail_hash })))
}

fn properties(schema: &SchemaDescriptor) -> WriterPropertiesBuilder {
    let key = schema.column(KEY_COLUMN).path().clone();
    let all = WriterProperties::builder()
        .set_dictionary_enabled(false)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_offset_index_disabled(true)
        .set_column_bloom_filter_fpp(key.clone(), FALSE_POSITIVES)
        .set_column_bloom_filter_max_ndv(key, GROUP_ROWS as u64);
    schema.columns().iter().fold(all, |all, column| {
        let is_number = column.physical_type() == Type::INT64;
        let encoding = if is_number { Encoding::DELTA_BINARY_PACKED } else { Encoding::PLAIN };
        all.set_column_encoding(column.path().clone(), encoding)
    })
}

/// Gives a plain Parquet file its seal, and says where its tail then is.
pub fn sealed(mut file: Vec<u8>, rows: B256) -> Result<(Vec<u8>, Range<u64>)> {
    let start = footer_start(&file).ok_or_else(|| malformed("it has no footer"))?;
    let metadata = ParquetMetaDataReader::decode_metadata(&file[start..file.len() - 8])?;
    let hash = |range: Range<u64>| file.get(range.start as usize..range.end as usize).map(codec::hash_bytes);
    let hashes = |group| ranges(group).and_then(|[columns, filter]| Some([hash(columns)?, hash(filter)?]));
    let groups = metadata.row_groups().iter().map(hashes).collect::<Option<_>>();
    let groups = groups.ok_or_else(|| malformed("a row group is out of place"))?;
    let mut seal = envelope::wrap(&Seal { rows, footer: codec::hash_bytes(&file[start..]), groups });
    seal.extend((seal.len() as u32).to_le_bytes());
    file.splice(start..start, seal);
    let end = file.len() as u64;
    Ok((file, start as u64..end))
}

/// The seal and the footer with which some bytes end, if both are whole.
fn split_tail(bytes: &[u8]) -> Option<(Seal, &[u8])> {
    let (before, footer) = bytes.split_at(footer_start(bytes)?);
    let (before, length) = before.split_last_chunk::<4>()?;
    let seal = &before[before.len().checked_sub(u32::from_le_bytes(*length) as usize)?..];
    let seal: Seal = envelope::unwrap(seal)?.ok()?;
    (codec::hash_bytes(footer) == seal.footer).then(|| (seal, &footer[..footer.len() - 8]))
}

impl Footer {
    /// From a file's tail, or any more of its end. `None` if that is damaged, or of other rows.
    pub fn decode<R: Sorted>(end: &[u8], rows: B256, params: &Params) -> Result<Option<Self>> {
        let Some((seal, footer)) = split_tail(end).filter(|(seal, _)| seal.rows == rows) else {
            return Ok(None);
        };
        let metadata = ParquetMetaDataReader::decode_metadata(footer)?;
        if *metadata.file_metadata().schema() != schema(R::TABLE, &columns::<R>())? {
            return Err(malformed("it has other columns"));
        }
        let group = |(nth, group): (usize, &RowGroupMetaData)| {
            let ([columns, filter], hashes) = (ranges(group)?, seal.groups.get(nth)?);
            (1..=GROUP_ROWS as i64).contains(&group.num_rows()).then_some(Group {
                bounds: Bounds::of_group(group, params)?,
                columns: Piece { range: columns, hash: hashes[0] },
                filter: Piece { range: filter, hash: hashes[1] },
            })
        };
        let groups = metadata.row_groups().iter().enumerate().map(group).collect::<Option<_>>();
        Ok(Some(Self { groups: groups.ok_or_else(|| malformed("a row group is not described"))?, metadata }))
    }

    /// Whether its file has just the rows with this hash, and no statistics or filter hides one. Anyone can make a seal.
    pub fn shows<R: Sorted>(&self, file: &Bytes, hash: B256, params: &Params) -> Result<bool> {
        let mut all = Vec::new();
        for (nth, Group { bounds, columns, filter }) in self.groups.iter().enumerate() {
            let Some((columns, bits)) = columns.cut(0, file).zip(filter.cut(0, file)) else {
                return Ok(false);
            };
            let Some((rows, filter)) =
                self.rows::<R>(nth, columns, params)?.zip(Filter::decode(filter, &bits)?)
            else {
                return Ok(false);
            };
            let is_shown = |Spot { slot, chain, key, detail }| {
                bounds.slots.contains(&slot)
                    && bounds.chains.contains(&chain)
                    && bounds.keys.contains(&key)
                    && bounds.details.contains(&detail)
                    && filter.may_have::<R>(&key)
            };
            if !rows.iter().map(R::spot).all(is_shown) {
                return Ok(false);
            }
            all.extend(rows);
        }
        Ok(codec::digest(R::TABLE, &all) == hash)
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.metadata.memory_size() + size_of_val(&self.groups[..])
    }

    /// One row group, from its [columns](Group::columns). `None` if they are damaged.
    pub fn rows<R: Sorted>(&self, nth: usize, bytes: Bytes, params: &Params) -> Result<Option<Vec<R>>> {
        let piece = &self.groups[nth].columns;
        let Some(()) = piece.check(&bytes) else { return Ok(None) };
        let mut columns = Columns::new(self.metadata.row_group(nth), piece.range.start, bytes);
        let (blocks, chains) = (columns.numbers()?, columns.numbers()?);
        let (keys, details) = (columns.slices(word)?, columns.numbers()?);
        let spot = |row: usize| {
            Some(Spot {
                slot: params.first_block.slot(blocks[row])?,
                chain: Chain::from_id(chains[row], params.chain_ids)?,
                key: keys[row]?,
                detail: details[row].try_into().ok()?,
            })
        };
        let spots = (0..blocks.len()).map(spot).collect::<Option<_>>();
        R::read(spots.ok_or_else(|| malformed("a row is in no block"))?, &mut columns).map(Some)
    }
}
