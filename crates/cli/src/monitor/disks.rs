//! The room on each disk that a node writes to.

use flotilla_archive::Location;
use flotilla_net::Node;
use flotilla_protocol::cluster::Role;
use std::{io, path::PathBuf, thread, time::Duration};

const INTERVAL: Duration = Duration::from_secs(2);

/// Each disk has a thread of its own, because a network file system may hang.
pub fn watch(node: &Node) -> io::Result<()> {
    let archive = |place: usize| {
        let url = node.cluster.archives.get(place).filter(|_| node.spec.role == Role::Log)?;
        Location::parse(url).ok()?.directory().map(PathBuf::from)
    };
    for (disk, path) in
        [("data", Some(node.data_dir.clone())), ("archive", archive(0)), ("archive-2", archive(1))]
    {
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
