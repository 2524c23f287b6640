//! Whether the shards in a voter's config may be newer than those in a log. A config has no version.
//!
//! A config is written after the log has changed. So once a log that serves has some version of the placement, a config
//! that is already in use is no newer. An empty file notes that, beside the log, so an old disk has only old notes.
//! A voter also notes each placement that it applies, since it may be given that config and not restart until later.

use crate::disk::Disk;
use flotilla_protocol::{Holder, Placement, codec};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

pub(super) struct ConfigAge {
    disk: Arc<dyn Disk>,
    /// Of the files' names, which end with the version. The second is for the holders in the order of their names.
    prefixes: [String; 2],
}

fn prefix<'a>(holders: impl IntoIterator<Item = &'a Holder>) -> String {
    let holders = holders.into_iter().filter(|holder| !holder.shards.is_empty());
    let shards = Vec::from_iter(holders.map(|holder| (&holder.name, BTreeSet::from_iter(&holder.shards))));
    format!("config-{:x}-", codec::digest("shards", &shards))
}

fn sorted_prefix(placement: &Placement) -> String {
    prefix(BTreeMap::from_iter(placement.holders.iter().map(|holder| (&holder.name, holder))).into_values())
}

impl ConfigAge {
    pub fn new(disk: Arc<dyn Disk>, config: &Placement) -> Self {
        Self { disk, prefixes: [prefix(&config.holders), sorted_prefix(config)] }
    }

    /// A version of the placement that is known to be as new as the config's.
    pub async fn get(&self) -> io::Result<Option<u64>> {
        let version =
            |file: &str| self.prefixes.iter().find_map(|prefix| file.strip_prefix(prefix)?.parse().ok());
        Ok(self.disk.list().await?.iter().filter_map(|(file, _)| version(file)).max())
    }

    pub async fn set(&self, version: u64) -> io::Result<()> {
        self.write(&self.prefixes[0], version).await
    }

    pub async fn note(&self, applied: &Placement) -> io::Result<()> {
        self.write(&sorted_prefix(applied), applied.version).await
    }

    async fn write(&self, prefix: &str, version: u64) -> io::Result<()> {
        self.disk.write(format!("{prefix}{version}"), 0, Vec::new()).await
    }
}
