//! The room on each disk that a node writes to.

use flotilla_net::Node;
use flotilla_protocol::cluster::Role;
use std::{io, path::PathBuf, thread, time::Duration};
use url::Url;

const INTERVAL: Duration = Duration::from_secs(2);

/// Each disk has a thread of its own, because a network file system may hang.
pub fn watch(node: &Node) -> io::Result<()> {
    let archive = node.cluster.archive.as_deref().filter(|_| node.spec.role == Role::Log);
    let archive = archive
        .and_then(|url| Url::parse(url).ok().filter(|url| url.scheme() == "file")?.to_file_path().ok());
    for (disk, path) in [("data", Some(node.data_dir.clone())), ("archive", archive)] {
        if let Some(path) = path {
            thread::Builder::new().name("disks".into()).spawn(move || measure(disk, path))?;
        }
    }
    Ok(())
}

/// A disk that cannot be read counts as full.
fn measure(disk: &'static str, path: PathBuf) {
    loop {
        let volume = rustix::fs::statvfs(&path);
        let free = volume.as_ref().map_or(0, |volume| volume.f_bavail * volume.f_frsize);
        metrics::gauge!("flotilla_node_disk_free_bytes", "disk" => disk).set(free as f64);
        if let Ok(volume) = volume {
            metrics::gauge!("flotilla_node_disk_size_bytes", "disk" => disk)
                .set((volume.f_blocks * volume.f_frsize) as f64);
        }
        thread::sleep(INTERVAL);
    }
}
