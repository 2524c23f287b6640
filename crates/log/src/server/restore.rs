//! What `flotilla restore` does to a stopped log node's data directory.

use super::{Error, Halt, raft::Wal};
use crate::{
    disk::FileDisk,
    ledger::{Ledger, SlotInfo, Status},
};
use flotilla_protocol::cluster::Cluster;
use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

/// The folder that holds all of a log node's data.
pub fn folder(data_dir: &Path) -> PathBuf {
    data_dir.join("log")
}

async fn open(cluster: &Cluster, data_dir: &Path, ledger: &Ledger) -> Result<Wal, Error> {
    let disk = Arc::new(FileDisk::open(&folder(data_dir)).await?);
    Wal::open(disk, crate::voters(cluster).count() as u64, ledger, Halt(tokio::sync::mpsc::channel(1).0))
        .await
}

/// Where the log stood by this voter's disk, counting entries that may not have been committed.
pub async fn status_on_disk(cluster: &Cluster, data_dir: &Path) -> Result<Status, Error> {
    let ledger = open(cluster, data_dir, &crate::genesis(cluster)).await?.replay()?;
    if *ledger.params() != cluster.params {
        return Err(Error::OtherCluster);
    }
    Ok(ledger.status(String::new()))
}

/// Gives a voter that has no [`folder`] a log that ends at `newest`, in one synced write.
pub async fn write_voter(cluster: &Cluster, data_dir: &Path, newest: SlotInfo) -> Result<(), Error> {
    open(cluster, data_dir, &crate::genesis(cluster).restored(newest)).await.map(drop)
}
