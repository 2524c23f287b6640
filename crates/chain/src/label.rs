//! Which network a store is of. Its records show that only as long as it has the first.
//!
//! The label is an empty file that is named after the genesis record, so it has no bytes that could be damaged.

use crate::{
    error::{At, Error, Result},
    files::{StoreDir, sync},
};
use flotilla_protocol::{Params, RecordHeader};
use std::{
    fs::{self, File},
    path::Path,
};

const PREFIX: &str = "network-";

fn label(params: &Params) -> String {
    format!("{PREFIX}{:x}", RecordHeader::genesis(params).hash())
}

/// Call it once the log has confirmed the store's history.
pub fn write(dir: &StoreDir, params: &Params) -> Result<()> {
    let path = dir.path().join(label(params));
    File::create(&path).at(&path).and_then(|_| sync(dir.path()))
}

/// Whether the store in this data directory is labelled, as it is from release 0.3.0 on. Fails if that is for other
/// networks only.
pub fn check_network(data_dir: &Path, params: &Params) -> Result<bool> {
    let dir = StoreDir::of(data_dir);
    let mut labels = Vec::new();
    for entry in fs::read_dir(dir.path()).at(dir.path())? {
        let name = entry.at(dir.path())?.file_name().to_string_lossy().into_owned();
        labels.extend(name.starts_with(PREFIX).then_some(name));
    }
    if labels.is_empty() || labels.contains(&label(params)) {
        Ok(!labels.is_empty())
    } else {
        Err(Error::OtherCluster)
    }
}
