//! A voter's care for what the log's own scrub knows nothing of: imported state, and the records that readers need.

use crate::{cluster_dir::ClusterDir, imported};
use anyhow::Result;
use flotilla_archive::Archive;
use flotilla_import::Store;
use flotilla_log::LogClient;
use flotilla_protocol::cluster::Cluster;
use std::time::Duration;
use tokio::{task::spawn_blocking, time::sleep};

/// A pass reads this much a second from each archive, in at most this many objects.
const PASS_RATE: u64 = 8 << 20;
const PASS_OBJECTS: u32 = 32;
/// In an outage every object fails.
const NAMED_IN_A_PASS: usize = 10;
const PASS_PAUSE: Duration = Duration::from_secs(10);
/// Each check lists every shard's snapshots.
const NEEDS_INTERVAL: Duration = Duration::from_secs(600);

/// Copies each imported object to every archive, and reads them all again without end.
pub async fn keep_imports(dir: ClusterDir, cluster: Cluster) {
    let mut objects = Vec::new();
    loop {
        if let Err(error) = pass(&dir, &cluster, &mut objects).await {
            tracing::error!("cannot keep the imported state in the archive: {error:#}");
            report_unmended(1);
        }
        sleep(PASS_PAUSE).await;
    }
}

fn report_unmended(count: usize) {
    metrics::gauge!("flotilla_log_archive_unmended_imports").set(count as f64);
}

async fn pass(dir: &ClusterDir, cluster: &Cluster, objects: &mut Vec<flotilla_import::Object>) -> Result<()> {
    let store = imported::store_of(cluster)?;
    if objects.is_empty() {
        let (dir, store) = (dir.clone(), store.clone());
        *objects = spawn_blocking(move || list(&dir, &store)).await??;
        // So that voters share the first copying.
        let first = rand::random_range(0..=objects.len());
        objects.rotate_left(first);
    }
    let mut unmended = 0;
    for object in objects {
        let bytes = match store.mend(object).await {
            Ok((bytes, writes)) => {
                metrics::counter!("flotilla_log_archive_mended_total").increment(writes);
                bytes
            }
            Err(error) => {
                unmended += 1;
                if unmended <= NAMED_IN_A_PASS {
                    tracing::error!(%error, "an archive lacks imported state");
                }
                report_unmended(unmended);
                0
            }
        };
        let second = Duration::from_secs(1);
        sleep(second.mul_f64(bytes as f64 / PASS_RATE as f64).max(second / PASS_OBJECTS)).await;
    }
    report_unmended(unmended);
    Ok(())
}

fn list(dir: &ClusterDir, store: &Store) -> Result<Vec<flotilla_import::Object>> {
    let mut objects = Vec::new();
    for (chain, imported) in dir.genesis()?.imported {
        objects.extend(store.objects(chain, imported.manifest)?);
    }
    Ok(objects)
}

/// Says when the oldest record that a restore or a hold needs has left every archive.
pub async fn watch_needed_records(log: LogClient, archive: Archive) {
    loop {
        let check = async {
            let shards = log.placement().await?.holders.iter().flat_map(|it| it.shards.clone()).collect();
            anyhow::Ok(flotilla_chain::gone_records(&archive, &shards, log.status().await?.archived).await?)
        };
        match check.await {
            Ok(gone) => {
                metrics::gauge!("flotilla_log_archive_needed_records_gone").set(gone.len() as f64);
                for (reader, slot) in gone {
                    tracing::error!(slot, "no archive has a record that is needed for {reader}; put it back");
                }
                sleep(NEEDS_INTERVAL).await;
            }
            Err(error) => {
                tracing::debug!("cannot tell whether the needed records are there: {error:#}");
                sleep(NEEDS_INTERVAL / 10).await;
            }
        }
    }
}
