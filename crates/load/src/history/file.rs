//! A history file: `FLOTHIST`, a version byte, then blocks.
//!
//! A block is a little-endian `u32` length and one checksummed zstd frame. The first holds the [`Header`]
//! and each later one a list of [`Item`]s, in the protocol's encoding.

use super::{Header, Item};
use flotilla_protocol::{FirstBlock, codec};
use parking_lot::Mutex;
use rayon::prelude::*;
use serde::{Serialize, de::DeserializeOwned};
use std::{
    cell::RefCell,
    fs::{self, File},
    io::{self, BufRead, BufReader, Read, Write},
    path::{Path, PathBuf},
};
use zstd::bulk::{Compressor, Decompressor};

const MAGIC: &[u8; 8] = b"FLOTHIST";
const VERSION: u8 = 8;
/// Later versions only added kinds of item, and of plan.
const OLDEST_VERSION: u8 = 3;
/// The first that has [`Plan::Compete`](super::Plan::Compete).
const COMPETITORS_VERSION: u8 = 8;
const EXTENSION: &str = "history";
const MAX_BLOCK_BYTES: usize = 64 << 20;
const MAX_BLOCK_ITEMS: usize = 8192;
/// How much of a file is decoded at once, spread over the cores.
const BATCH_BYTES: usize = 4 << 20;

#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct HistoryError {
    pub path: PathBuf,
    pub cause: io::Error,
}

fn at(path: &Path) -> impl FnOnce(io::Error) -> HistoryError {
    move |cause| HistoryError { path: path.to_owned(), cause }
}

pub fn file_of(dir: &Path, generator: u16) -> PathBuf {
    dir.join(format!("generator-{generator}.{EXTENSION}"))
}

/// The files of the history at `path`, which is a directory or one file.
pub fn files(path: &Path) -> Result<Vec<PathBuf>, HistoryError> {
    if path.is_file() {
        return Ok(vec![path.to_owned()]);
    }
    let listed = fs::read_dir(path).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut files: Vec<PathBuf> = listed.map_err(at(path))?;
    files.retain(|file| file.extension().is_some_and(|extension| extension == EXTENSION));
    files.sort();
    if files.is_empty() {
        return Err(at(path)(io::Error::other("there is no .history file here")));
    }
    let origin = Reader::open(&files[0])?.header.origin_unix_us;
    for file in &files[1..] {
        if Reader::open(file)?.header.origin_unix_us != origin {
            return Err(at(file)(io::Error::other(format!(
                "it is from another run than {}",
                files[0].display()
            ))));
        }
    }
    Ok(files)
}

/// Appends to one generator's file. Threads may share it; they compress outside its lock.
pub struct Writer {
    path: PathBuf,
    file: Mutex<File>,
}

impl Writer {
    /// Starts the file of `header.generator` in `dir`, replacing any that is there.
    pub fn create(dir: &Path, header: &Header) -> Result<Self, HistoryError> {
        let path = file_of(dir, header.generator);
        let create = || {
            fs::create_dir_all(dir)?;
            let mut file = File::create(&path)?;
            file.write_all(&[MAGIC.as_slice(), &[VERSION], &block(header)?].concat())?;
            Ok(Mutex::new(file))
        };
        Ok(Self { file: create().map_err(at(&path))?, path })
    }

    /// Adds to a file that is already there, and gives its header.
    pub fn reopen(path: &Path) -> Result<(Self, Header), HistoryError> {
        let header = Reader::open(path)?.header;
        let file = File::options().append(true).open(path).map_err(at(path))?;
        Ok((Self { path: path.to_owned(), file: Mutex::new(file) }, header))
    }

    pub fn write(&self, items: &[Item]) -> Result<(), HistoryError> {
        let append = |items| block(items).and_then(|block| self.file.lock().write_all(&block));
        items.chunks(MAX_BLOCK_ITEMS).try_for_each(append).map_err(at(&self.path))
    }
}

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(1).expect("level 1 is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

fn block<T: Serialize + ?Sized>(value: &T) -> io::Result<Vec<u8>> {
    let frame = COMPRESSOR.with_borrow_mut(|zstd| {
        zstd.include_checksum(true)?;
        zstd.compress(&codec::encode(value))
    })?;
    Ok([(frame.len() as u32).to_le_bytes().as_slice(), &frame].concat())
}

/// Streams one file's items.
pub struct Reader {
    pub header: Header,
    /// Whether its version has [`Item::Heavy`].
    pub marks_heavy_sends: bool,
    pub marks_competitors: bool,
    path: PathBuf,
    file: BufReader<File>,
    first_block: FirstBlock,
}

impl Reader {
    pub fn open(path: &Path) -> Result<Self, HistoryError> {
        let open = || {
            let mut file = BufReader::new(File::open(path)?);
            let mut start = [0; MAGIC.len() + 1];
            file.read_exact(&mut start)?;
            match start.strip_prefix(MAGIC) {
                Some(&[version @ OLDEST_VERSION..=VERSION]) => {
                    Ok((decode_frame(&read_frame(&mut file)?)?, version, file))
                }
                Some([version]) => Err(io::Error::other(format!(
                    "history version {version} is not supported; this release reads {OLDEST_VERSION} to {VERSION}"
                ))),
                _ => Err(io::Error::other("this is not a history file")),
            }
        };
        let (header, version, file) = open().map_err(at(path))?;
        Ok(Self {
            header,
            marks_heavy_sends: version > OLDEST_VERSION,
            marks_competitors: version >= COMPETITORS_VERSION,
            path: path.to_owned(),
            file,
            first_block: FirstBlock(0),
        })
    }

    /// A history has the block numbers that clients saw. This gives the records' slots instead.
    pub fn in_slots(mut self, first_block: FirstBlock) -> Self {
        self.header.first_slot = first_block.nearest_slot(self.header.first_slot);
        Self { first_block, ..self }
    }

    /// Decodes the items and passes them through `prepare` on all cores, while `take` gets the results in order.
    pub fn stream<T: Send>(
        mut self,
        prepare: impl Fn(Item) -> Option<T> + Sync,
        mut take: impl FnMut(T) + Send,
    ) -> Result<(), HistoryError> {
        let mut ready: Vec<Vec<T>> = Vec::new();
        loop {
            let (next, ()) =
                rayon::join(|| self.batch(&prepare), || ready.drain(..).flatten().for_each(&mut take));
            ready = next.map_err(at(&self.path))?;
            if ready.is_empty() {
                return Ok(());
            }
        }
    }

    /// The whole file at once.
    pub fn items(self) -> Result<Vec<Item>, HistoryError> {
        let mut items = Vec::new();
        self.stream(Some, |item| items.push(item))?;
        Ok(items)
    }

    fn batch<T: Send>(&mut self, prepare: &(impl Fn(Item) -> Option<T> + Sync)) -> io::Result<Vec<Vec<T>>> {
        let (mut frames, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES && !self.file.fill_buf()?.is_empty() {
            let frame = read_frame(&mut self.file)?;
            bytes += size_of::<Vec<u8>>() + frame.len();
            frames.push(frame);
        }
        let prepare = |item: Item| prepare(item.in_slots(self.first_block));
        let decode =
            |frame: Vec<u8>| Ok(decode_frame::<Vec<Item>>(&frame)?.into_iter().filter_map(prepare).collect());
        frames.into_par_iter().map(decode).collect()
    }
}

fn read_frame(file: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut length = [0; 4];
    file.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length) as usize;
    if length > MAX_BLOCK_BYTES {
        return Err(io::Error::other("a block is over the size limit"));
    }
    let mut frame = vec![0; length];
    file.read_exact(&mut frame)?;
    Ok(frame)
}

fn decode_frame<T: DeserializeOwned>(frame: &[u8]) -> io::Result<T> {
    let size = match zstd::zstd_safe::get_frame_content_size(frame) {
        Ok(Some(size)) if size <= MAX_BLOCK_BYTES as u64 => size as usize,
        _ => return Err(io::Error::other("a block's size is missing or over the limit")),
    };
    let plain = DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(frame, size))?;
    codec::decode(&plain).map_err(io::Error::other)
}
