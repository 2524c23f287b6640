//! Parquet's columns, and a file of rows that is read whole. There is no I/O here.
//!
//! Every table's first column is `block_number`. Hashes, addresses and amounts are big-endian bytes. The BLAKE3 hash of
//! the rest of such a file lies just before its footer, where other readers pass over it, so that no damage is parsed.

use alloy_primitives::{B256, FixedBytes};
use bytes::Bytes;
use flotilla_protocol::{ChainIds, codec};
use parquet::{
    basic::{Compression, Encoding},
    column::{
        page::{Page, PageMetadata, PageReader},
        reader::ColumnReaderImpl,
    },
    data_type::{ByteArray, DataType, FixedLenByteArrayType, Int64Type},
    errors::{ParquetError, Result},
    file::{
        metadata::{ParquetMetaDataReader, RowGroupMetaData},
        properties::{WriterProperties, WriterPropertiesBuilder},
        reader::{ChunkReader, Length},
        serialized_reader::SerializedPageReader,
        writer::{SerializedFileWriter, SerializedRowGroupWriter},
    },
    schema::{
        parser::parse_message_type,
        types::{SchemaDescriptor, Type},
    },
};
use serde::Serialize;
use std::sync::Arc;

const GROUP_ROWS: usize = 1 << 16;
const HASH_BYTES: usize = 32;

/// `None` is null.
pub type Fixed<const N: usize> = Option<FixedBytes<N>>;

/// The number of some rows, and their hash.
pub type Summary = (u64, B256);

pub trait Row: Serialize + Sized {
    const TABLE: &str;
    /// Those after `block_number`, in Parquet's notation.
    const COLUMNS: &str;

    /// Gives each of those columns in turn.
    fn write(rows: &[Self], ids: ChainIds, sink: &mut Sink) -> Result<()>;
    fn read(columns: &mut Columns, ids: ChainIds) -> Result<Vec<Self>>;
}

pub struct Sink<'a>(pub SerializedRowGroupWriter<'a, Vec<u8>>);

/// Each column has a value for every row.
pub struct Columns<'a> {
    group: &'a RowGroupMetaData,
    window: Arc<Window>,
    next: usize,
}

/// Some of a file's bytes, and where they begin.
struct Window(u64, Bytes);

/// A column's pages, but none on which the `parquet` crate's decoders would panic.
struct Pages {
    all: SerializedPageReader<Window>,
    has_dictionary: bool,
}

pub fn malformed(what: &str) -> ParquetError {
    ParquetError::General(what.into())
}

impl Window {
    fn place(&self, in_file: u64) -> Result<u64> {
        in_file.checked_sub(self.0).ok_or_else(|| malformed("a page is outside its row group"))
    }
}

impl Length for Window {
    fn len(&self) -> u64 {
        self.0 + self.1.len() as u64
    }
}

impl ChunkReader for Window {
    type T = <Bytes as ChunkReader>::T;

    fn get_read(&self, start: u64) -> Result<Self::T> {
        self.1.get_read(self.place(start)?)
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        self.1.get_bytes(self.place(start)?, length)
    }
}

impl Pages {
    fn is_sound(&self, page: &Page) -> bool {
        match page.encoding() {
            Encoding::PLAIN => true,
            Encoding::RLE_DICTIONARY => self.has_dictionary,
            Encoding::DELTA_BINARY_PACKED => {
                let header = postcard::take_from_bytes::<[u32; 3]>(page.buffer());
                header.is_ok_and(|([block, _, values], _)| {
                    (1..=GROUP_ROWS as u32).contains(&block) && values > 0 && values == page.num_values()
                })
            }
            _ => false,
        }
    }
}

impl Iterator for Pages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}

impl PageReader for Pages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        match self.all.get_next_page()? {
            Some(page) if !self.is_sound(&page) => Err(malformed("a page is not encoded as it must be")),
            page => Ok(page),
        }
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.all.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.all.skip_next_page()
    }
}

impl Sink<'_> {
    fn column<T: DataType>(&mut self, cells: impl Iterator<Item = Option<T::T>>) -> Result<()> {
        let mut levels = Vec::new();
        let values = Vec::from_iter(cells.inspect(|cell| levels.push(i16::from(cell.is_some()))).flatten());
        let mut column = self.0.next_column()?.expect("the schema has it");
        column.typed::<T>().write_batch(&values, Some(&levels), None)?;
        column.close()
    }

    pub fn numbers(&mut self, cells: impl Iterator<Item = u64>) -> Result<()> {
        self.column::<Int64Type>(cells.map(|number| Some(number.cast_signed())))
    }

    pub fn bytes<const N: usize>(&mut self, cells: impl Iterator<Item = Fixed<N>>) -> Result<()> {
        self.slices(cells)
    }

    /// The cells share one allocation.
    pub fn slices(&mut self, cells: impl Iterator<Item = Option<impl AsRef<[u8]>>>) -> Result<()> {
        let mut all = Vec::new();
        let mut add = |cell: &[u8]| {
            all.extend_from_slice(cell);
            cell.len()
        };
        let lengths = Vec::from_iter(cells.map(|cell| cell.map(|it| add(it.as_ref()))));
        let mut all = Bytes::from(all);
        let cell = |length: Option<usize>| length.map(|length| ByteArray::from(all.split_to(length)).into());
        self.column::<FixedLenByteArrayType>(lengths.into_iter().map(cell))
    }
}

impl<'a> Columns<'a> {
    /// `bytes` have the row group, and begin at `start` in its file.
    pub fn new(group: &'a RowGroupMetaData, start: u64, bytes: Bytes) -> Self {
        Self { group, window: Window(start, bytes).into(), next: 0 }
    }

    fn column<T: DataType, Cell>(
        &mut self,
        convert: impl Fn(T::T) -> Option<Cell>,
    ) -> Result<Vec<Option<Cell>>> {
        let column =
            self.group.columns().get(self.next).filter(|it| it.column_type() == T::get_physical_type());
        let column = column.ok_or_else(|| malformed("a column is missing, or of another type"))?;
        self.next += 1;
        let (rows, mut levels, mut values) = (self.group.num_rows() as usize, Vec::new(), Vec::new());
        let all = SerializedPageReader::new(self.window.clone(), column, rows, None)?;
        let pages = Pages { all, has_dictionary: column.dictionary_page_offset().is_some() };
        let mut reader = ColumnReaderImpl::<T>::new(column.column_descr_ptr(), Box::new(pages));
        if reader.read_records(rows, Some(&mut levels), None, &mut values)?.0 != rows {
            return Err(malformed("a column is cut short"));
        }
        // A required column has no levels.
        levels.resize(rows, 1);
        let mut values = values.into_iter().map(convert);
        Ok(levels.into_iter().map(|level| (level > 0).then(|| values.next().flatten()).flatten()).collect())
    }

    pub fn numbers(&mut self) -> Result<Vec<u64>> {
        let cells = self.column::<Int64Type, _>(|number| Some(number.cast_unsigned()))?;
        cells.into_iter().collect::<Option<_>>().ok_or_else(|| malformed("a number is null"))
    }

    pub fn bytes<const N: usize>(&mut self) -> Result<Vec<Fixed<N>>> {
        self.slices(|cell| cell.try_into().ok())
    }

    pub fn slices<Cell>(&mut self, convert: impl Fn(&[u8]) -> Option<Cell>) -> Result<Vec<Option<Cell>>> {
        self.column::<FixedLenByteArrayType, _>(|cell| convert(cell.data()))
    }
}

/// A file ends with its footer, that one's length, and a magic word.
pub fn footer_start(file: &[u8]) -> Option<usize> {
    let (rest, end) = file.split_last_chunk::<8>()?;
    rest.len().checked_sub(u32::from_le_bytes(*end.first_chunk()?) as usize)
}

/// `columns` are those after `block_number`.
pub fn schema(table: &str, columns: &str) -> Result<Type> {
    parse_message_type(&format!("message {table} {{ required int64 block_number; {columns} }}"))
}

pub fn writer(
    table: &str,
    columns: &str,
    properties: impl FnOnce(&SchemaDescriptor) -> WriterPropertiesBuilder,
) -> Result<SerializedFileWriter<Vec<u8>>> {
    let schema = SchemaDescriptor::new(self::schema(table, columns)?.into());
    let properties = properties(&schema).set_compression(Compression::ZSTD(Default::default()));
    SerializedFileWriter::new(Vec::new(), schema.root_schema_ptr(), properties.build().into())
}

pub fn encode<R: Row>(block: u64, rows: &[R], ids: ChainIds) -> Result<Vec<u8>> {
    let mut writer = writer(R::TABLE, R::COLUMNS, |_| WriterProperties::builder())?;
    for rows in rows.chunks(GROUP_ROWS) {
        let mut sink = Sink(writer.next_row_group()?);
        sink.numbers(rows.iter().map(|_| block))?;
        R::write(rows, ids, &mut sink)?;
        sink.0.close()?;
    }
    let mut file = writer.into_inner()?;
    let (footer, hash) = (footer_start(&file).expect("it has one"), codec::hash_bytes(&file));
    file.splice(footer..footer, hash);
    Ok(file)
}

/// Gives the [digest](codec::digest) of so many rows, without holding them all.
struct RowHasher(blake3::Hasher);

impl RowHasher {
    fn new(count: u64) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&codec::encode(&("rows", count)));
        Self(hasher)
    }

    fn add(&mut self, rows: &[impl Row]) {
        let add = |bytes, row| postcard::to_io(row, bytes).expect("rows serialise");
        self.0.update(&rows.iter().fold(Vec::new(), add));
    }

    fn finish(self) -> B256 {
        B256::new(self.0.finalize().into())
    }
}

pub fn summary(rows: &[impl Row]) -> Summary {
    let mut hasher = RowHasher::new(rows.len() as u64);
    rows.chunks(GROUP_ROWS).for_each(|rows| hasher.add(rows));
    (rows.len() as u64, hasher.finish())
}

/// Unless the file is damaged.
fn footer_of(file: &[u8]) -> Option<&[u8]> {
    let (start, footer) = file.split_at(footer_start(file)?);
    let (start, hash) = start.split_last_chunk::<HASH_BYTES>()?;
    (blake3::Hasher::new().update(start).update(footer).finalize() == *hash)
        .then(|| &footer[..footer.len() - 8])
}

/// Gives `each` a row group at a time. `None` if the file is damaged, or they turn out to be other rows.
pub fn decode<R: Row>(
    file: &Bytes,
    (count, hash): Summary,
    ids: ChainIds,
    mut each: impl FnMut(&[R]) -> crate::Result<()>,
) -> crate::Result<Option<()>> {
    let Some(footer) = footer_of(file) else { return Ok(None) };
    let (metadata, mut hasher, mut left) =
        (ParquetMetaDataReader::decode_metadata(footer)?, RowHasher::new(count), count);
    for group in metadata.row_groups() {
        if !(0..=left.min(GROUP_ROWS as u64) as i64).contains(&group.num_rows()) {
            return Ok(None);
        }
        let rows = R::read(&mut Columns { next: 1, ..Columns::new(group, 0, file.clone()) }, ids)?;
        hasher.add(&rows);
        left -= rows.len() as u64;
        each(&rows)?;
    }
    Ok((hasher.finish() == hash).then_some(()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloy_primitives::{Address, B256, U256};
    use flotilla_gateway::Payment;
    use flotilla_protocol::Chain;
    use parquet::file::reader::{FileReader, SerializedFileReader};

    fn payments(count: u32) -> Vec<Payment> {
        let payment = |index: u32| Payment {
            chain: Chain::new(1 + (index % 64) as u8).unwrap(),
            transaction: B256::from(U256::from(index / 2)),
            index,
            token: index.is_multiple_of(3).then_some(Address::with_last_byte(index as u8)),
            from: Address::repeat_byte(1),
            to: Address::with_last_byte(!index as u8),
            value: U256::MAX - U256::from(index),
        };
        (0..count).map(payment).collect()
    }

    fn read(file: &[u8], rows: &[Payment]) -> Option<Vec<Payment>> {
        let mut all = Vec::new();
        let each = |rows: &[Payment]| {
            assert!(rows.len() <= GROUP_ROWS);
            all.extend(rows);
            Ok(())
        };
        decode(&Bytes::copy_from_slice(file), summary(rows), ChainIds::TEST, each).unwrap().map(|()| all)
    }

    #[test]
    fn rows_come_back_from_a_file_that_any_reader_opens() {
        for count in [0, 1, GROUP_ROWS as u32 + 5] {
            let file = encode(7, &payments(count), ChainIds::TEST).unwrap();
            assert_eq!(read(&file, &payments(count)), Some(payments(count)));
            assert_eq!(read(&file, &payments(count + 1)), None);
            assert_eq!(summary(&payments(count)).1, codec::digest("rows", &payments(count)));
            let plain = SerializedFileReader::new(Bytes::from(file)).unwrap();
            assert_eq!(plain.get_row_iter(None).unwrap().map(Result::unwrap).count(), count as usize);
        }
    }

    #[test]
    fn every_damaged_byte_and_every_cut_is_seen() {
        let file = encode(7, &payments(4), ChainIds::TEST).unwrap();
        for place in 0..file.len() {
            let mut damaged = file.clone();
            damaged[place] ^= 1;
            for bytes in [&damaged[..], &file[..place]] {
                assert_eq!(read(bytes, &payments(4)), None);
            }
        }
    }
}
