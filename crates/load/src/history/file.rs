//! A history file: `FLOTHIST`, a version byte, then blocks.
//!
//! A block is a little-endian `u32` length and one checksummed zstd frame. The first holds the [`Header`]
//! and each later one a list of [`Item`]s, in the protocol's encoding.

use super::{Header, Item};
use flotilla_protocol::codec;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, Read, Write},
    path::{Path, PathBuf},
};

const MAGIC: &[u8; 8] = b"FLOTHIST";
const VERSION: u8 = 1;
const EXTENSION: &str = "history";
const MAX_BLOCK_BYTES: usize = 64 << 20;
const MAX_BLOCK_ITEMS: usize = 8192;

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

fn block<T: Serialize + ?Sized>(value: &T) -> io::Result<Vec<u8>> {
    let mut compressor = zstd::bulk::Compressor::new(1)?;
    compressor.include_checksum(true)?;
    let frame = compressor.compress(&codec::encode(value))?;
    Ok([(frame.len() as u32).to_le_bytes().as_slice(), &frame].concat())
}

/// Streams one file's items.
pub struct Reader {
    pub header: Header,
    path: PathBuf,
    file: BufReader<File>,
    block: std::vec::IntoIter<Item>,
    failed: bool,
}

impl Reader {
    pub fn open(path: &Path) -> Result<Self, HistoryError> {
        let open = || {
            let mut file = BufReader::new(File::open(path)?);
            let mut start = [0; MAGIC.len() + 1];
            file.read_exact(&mut start)?;
            match start.strip_prefix(MAGIC) {
                Some([VERSION]) => Ok((read_block(&mut file)?, file)),
                Some([version]) => Err(io::Error::other(format!(
                    "history version {version} is not supported; this release reads version {VERSION}"
                ))),
                _ => Err(io::Error::other("this is not a history file")),
            }
        };
        let (header, file) = open().map_err(at(path))?;
        Ok(Self { header, path: path.to_owned(), file, block: Vec::new().into_iter(), failed: false })
    }

    fn next_item(&mut self) -> io::Result<Option<Item>> {
        while self.block.len() == 0 && !self.failed && !self.file.fill_buf()?.is_empty() {
            self.block = read_block::<Vec<Item>>(&mut self.file)?.into_iter();
        }
        Ok(self.block.next())
    }
}

impl Iterator for Reader {
    type Item = Result<Item, HistoryError>;

    fn next(&mut self) -> Option<Self::Item> {
        let next = self.next_item();
        self.failed |= next.is_err();
        next.map_err(at(&self.path)).transpose()
    }
}

fn read_block<T: DeserializeOwned>(file: &mut impl Read) -> io::Result<T> {
    let mut length = [0; 4];
    file.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length) as usize;
    if length > MAX_BLOCK_BYTES {
        return Err(io::Error::other("a block is over the size limit"));
    }
    let mut frame = vec![0; length];
    file.read_exact(&mut frame)?;
    let mut plain = Vec::new();
    zstd::Decoder::with_buffer(frame.as_slice())?.take(MAX_BLOCK_BYTES as u64).read_to_end(&mut plain)?;
    codec::decode(&plain).map_err(io::Error::other)
}
