//! How a reader of past state tells [`prune`](crate::prune) which slot it may still need.
//!
//! Each hold is an object, `holds/<reader>/<branch>-<final slot>-<held slot>`, which describes its reader. Log nodes write
//! it, so the reader needs no right to change the archive. The latest of a reader's counts, even if it holds an earlier slot.

use crate::prune::PruneError;
use flotilla_archive::Archive;
use flotilla_log::{LogClient, LogError};
use flotilla_protocol::{Slot, codec};
use std::collections::BTreeMap;

const HOLDS: &str = "holds";

/// Asks that the state after `slot`, and after any later one, can still be made from the archive.
pub async fn hold(log: &LogClient, reader: &str, slot: Slot) -> Result<(), LogError> {
    let (status, id) = (log.status().await?, format!("{:x}", codec::hash_bytes(reader.as_bytes())));
    let name = format!("{HOLDS}/{}/{}-{}-{slot}", &id[..16], status.branch, status.finalized);
    log.put_object(&name, reader.to_owned().into()).await
}

pub(crate) struct Hold {
    pub folder: String,
    pub reader: String,
    pub slot: Slot,
    /// The objects of the same reader's earlier holds.
    pub outdated: Vec<String>,
}

/// Each reader's latest. Every archive must answer.
pub(crate) async fn latest(archive: &Archive) -> Result<Vec<Hold>, PruneError> {
    let mut holds = Vec::new();
    for id in archive.all_in(HOLDS).await? {
        let (folder, mut dated) = (format!("{HOLDS}/{id}"), BTreeMap::new());
        for name in archive.all_in(&folder).await? {
            let object = format!("{folder}/{name}");
            let numbers: Option<Vec<u64>> = name.split('-').map(|number| number.parse().ok()).collect();
            let Some(&[branch, finalized, slot]) = numbers.as_deref() else {
                return Err(PruneError::UnknownHold(object));
            };
            dated.insert((branch, finalized, slot), object);
        }
        if let Some(((.., slot), object)) = dated.pop_last() {
            let reader = archive.get_object(&object, None).await?.unwrap_or_default();
            let (reader, outdated) = (String::from_utf8_lossy(&reader).into(), dated.into_values().collect());
            holds.push(Hold { folder: format!("shards/{folder}"), reader, slot, outdated });
        }
    }
    Ok(holds)
}
