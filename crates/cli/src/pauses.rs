//! Notices when a whole node stands still, as when its host runs something else. No other timer can tell that from slow work.

use flotilla_protocol::cluster::Role;
use std::{
    io, thread,
    time::{Duration, Instant},
};

const NAP: Duration = Duration::from_millis(20);
/// Hundreds of chain nodes would spend half a core on waking. They may miss a pause shorter than this.
const CHAIN_NAP: Duration = Duration::from_millis(100);
/// Busy threads hold up one that has slept for far less than this.
const LEAST_PAUSE: Duration = Duration::from_millis(30);

/// Starts a thread that does nothing but sleep, and records how late it wakes.
pub fn watch(role: Role) -> io::Result<()> {
    let nap = if role == Role::Chain { CHAIN_NAP } else { NAP };
    let pauses = metrics::histogram!("flotilla_node_pause_seconds");
    let watch = move || {
        let mut woke = Instant::now();
        loop {
            thread::sleep(nap);
            let due = std::mem::replace(&mut woke, Instant::now()) + nap;
            if woke - due >= LEAST_PAUSE {
                pauses.record(woke - due);
            }
        }
    };
    thread::Builder::new().name("pauses".into()).spawn(watch).map(drop)
}
