//! Copies of some records' headers, by which hashes lead across records that are missing.
//!
//! Each is the format's version, the encoded header, and the CRC-32 of both. Its name has the hash that the record's
//! descendants list, so each history has its own.

use crate::{Archive, ArchiveError, object_names};
use alloy_primitives::B256;
use flotilla_protocol::{
    RecordHeader, Slot,
    codec::{self, DecodeError},
};

const VERSION: u8 = 1;

fn name(slot: Slot, listed: B256) -> String {
    format!("anchors/{slot:012}-{listed:x}")
}

fn encode(header: &RecordHeader) -> Vec<u8> {
    let bytes = [vec![VERSION], codec::encode(header)].concat();
    [&bytes[..], &crc32fast::hash(&bytes).to_le_bytes()].concat()
}

/// Its version and what follows that, unless it is damaged.
fn contents(object: &[u8]) -> Option<(&u8, &[u8])> {
    let (bytes, checksum) = object.split_last_chunk::<4>()?;
    bytes.split_first().filter(|_| crc32fast::hash(bytes) == u32::from_le_bytes(*checksum))
}

impl Archive {
    /// Gives each archive the anchor, unless it has it. If it has a damaged one, this takes a spare name.
    pub async fn put_anchor(&self, header: &RecordHeader, listed: B256) -> Result<(), ArchiveError> {
        let (name, bytes) = (name(header.slot(), listed), encode(header));
        'copies: for copy in self.copies() {
            for name in object_names(&name) {
                match copy.get_object(&name, None).await {
                    Ok(None) => copy.put_object(&name, bytes.clone().into()).await?,
                    Ok(Some(found)) if contents(&found).is_some() => {}
                    Ok(Some(_)) | Err(ArchiveError::BadSector(_)) => continue,
                    Err(error) => return Err(error),
                }
                continue 'copies;
            }
            return Err(ArchiveError::DamagedObject(name));
        }
        Ok(())
    }

    /// The caller must check it against `listed`.
    pub async fn anchor(&self, slot: Slot, listed: B256) -> Result<Option<RecordHeader>, ArchiveError> {
        let object = name(slot, listed);
        let found = self.whole_object(&object, |found| contents(found).is_some()).await?;
        let header = found.as_deref().and_then(contents).map(|(&version, header)| match version {
            VERSION => codec::decode(header),
            other => Err(DecodeError::Version(other)),
        });
        header.transpose().map_err(|cause| ArchiveError::OtherFormat { object, cause })
    }
}
