//! Reads what is left of a journal that is corrupt.

use super::{Files, Journal, Label, Place, Prefix};
use crate::{disk::Disk, server::Error};
use std::sync::Arc;
use tokio::sync::mpsc;

impl Journal {
    /// Changes nothing, and takes no writes. Returns every record whose prefix is whole, in the segments whose heads
    /// are. The data is checked when it is read.
    pub async fn salvage(
        disk: Arc<dyn Disk>,
        name: &'static str,
    ) -> Result<(Self, Vec<(Label, Place)>), Error> {
        let (files, mut records) = (Files { disk, name }, Vec::new());
        for (segment, length) in files.segments().await? {
            let format = match files.format(segment, length).await {
                Err(Error::Corrupt { .. }) => None,
                format => format?,
            };
            let Some(format) = format else { continue };
            let (bytes, mut offset) = (files.read(segment, 0..length).await?, format.start());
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
