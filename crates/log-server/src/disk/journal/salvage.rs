//! Reads what is left of a journal that is corrupt.

use super::{Files, Format, Journal, Label, MAGIC, PREFIX_BYTES, Place, Prefix, is_zeros};
use crate::{disk::Disk, server::Error};
use std::sync::Arc;
use tokio::sync::mpsc;

impl Journal {
    /// Changes nothing, and takes no writes. Returns every record whose prefix is whole. The data is checked when it is read.
    pub async fn salvage(
        disk: Arc<dyn Disk>,
        name: &'static str,
    ) -> Result<(Self, Vec<(Label, Place)>), Error> {
        let (files, mut records) = (Files { disk, name }, Vec::new());
        for (segment, length) in files.segments().await? {
            let bytes = files.read(segment, 0..length).await?;
            let format = match files.format(segment, length).await {
                Err(Error::Corrupt { .. }) => format_of_last(&bytes),
                format => format?,
            };
            let Some(format) = format else { continue };
            let mut offset = format.start();
            while let Some(rest) = bytes.get(offset as usize..) {
                offset = match Prefix::decode(rest, format, segment, offset) {
                    Some(Prefix { label, place, .. }) => {
                        records.push((label, place));
                        place.end()
                    }
                    None => offset + 1,
                };
            }
        }
        Ok((Self { files, queue: mpsc::channel(1).0 }, records))
    }
}

/// The format of a segment whose head is corrupt, from its last record. Users' data can hold what looks like
/// such a record, but only after the true one's prefix.
fn format_of_last(bytes: &[u8]) -> Option<Format> {
    (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(MAGIC)).find_map(|offset| {
        let (prefix, data) = bytes[offset..].split_at_checked(PREFIX_BYTES as usize)?;
        let (covered, checksum) = prefix.split_last_chunk()?;
        let format =
            Format { version: prefix[MAGIC.len()], salt: salt_of(covered, u32::from_le_bytes(*checksum)) };
        let Prefix { place, .. } = Prefix::decode(prefix, format, 0, 0)?;
        let (data, rest) = data.split_at_checked(place.length as usize)?;
        (is_zeros(rest) && place.checksum == crc32fast::hash(data)).then_some(format)
    })
}

/// Runs CRC-32 backwards, to the value that it started from.
fn salt_of(covered: &[u8], checksum: u32) -> u32 {
    const POLYNOMIAL: u32 = 0xedb8_8320;
    let unshift = |state: u32, _| if state >> 31 == 1 { (state ^ POLYNOMIAL) << 1 | 1 } else { state << 1 };
    !covered.iter().rev().fold(!checksum, |state, &byte| (0..8).fold(state, unshift) ^ u32::from(byte))
}
