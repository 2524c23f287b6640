//! Whether the shards in a voter's config may be newer than those in a log. A config has no version.
//!
//! A config is written after the log has changed. So once a log that serves has some version of the placement, a config
//! that is already in use is no newer. An empty file notes that, beside the log, so an old disk has only old notes.

use crate::disk::Disk;
use flotilla_protocol::{Placement, cluster::Cluster, codec};
use std::{io, sync::Arc};

pub(super) struct ConfigAge {
    disk: Arc<dyn Disk>,
    /// Of the file's name, which ends with the version.
    prefix: String,
}

impl ConfigAge {
    pub fn new(disk: Arc<dyn Disk>, cluster: &Cluster) -> Self {
        let holders = Placement::of(cluster).holders.into_iter().filter(|holder| !holder.shards.is_empty());
        let shards = Vec::from_iter(holders.map(|holder| (holder.name, holder.shards)));
        Self { disk, prefix: format!("config-{:x}-", codec::digest("shards", &shards)) }
    }

    /// A version of the placement that is known to be as new as the config's.
    pub async fn get(&self) -> io::Result<Option<u64>> {
        let files = self.disk.list().await?;
        Ok(files.iter().filter_map(|(file, _)| file.strip_prefix(&self.prefix)?.parse().ok()).max())
    }

    pub async fn set(&self, version: u64) -> io::Result<()> {
        self.disk.write(format!("{}{version}", self.prefix), 0, Vec::new()).await
    }
}
