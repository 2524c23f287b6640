//! Keeps some free memory that has already been touched.
//!
//! On some virtual machines the first touch of memory stalls a thread for 3 ms for each MiB, and a redo or a backlog
//! takes hundreds of MiB at once. The allocator never gives memory back, so an idle thread can pay that beforehand.

use std::{hint::black_box, io, thread, time::Duration};

const MOST_BYTES: usize = 1 << 30;
/// The headroom is at most one part in this many of the process's memory, so a node with little to do keeps little.
const SHARE: usize = 3;
const BLOCK_BYTES: usize = 16 << 20;
const PAGE_BYTES: usize = 4 << 10;
const PAUSE: Duration = Duration::from_secs(1);

/// Does nothing where there is no `/proc`.
pub fn keep() -> io::Result<()> {
    let top_up = || {
        let mut topped_up = 0;
        while let Some(resident) = resident_bytes() {
            if resident >= topped_up + BLOCK_BYTES {
                // On Linux this lowers only the calling thread's priority.
                _ = rustix::process::nice(19);
                touch((resident / SHARE).min(MOST_BYTES));
                topped_up = resident;
            }
            thread::sleep(PAUSE);
        }
    };
    thread::Builder::new().name("headroom".into()).spawn(top_up).map(drop)
}

/// The allocator gives out used memory first. Each block goes back to it as soon as it has been touched.
fn touch(bytes: usize) {
    let blocks = Vec::from_iter((0..bytes / BLOCK_BYTES).map(|_| Vec::<u8>::with_capacity(BLOCK_BYTES)));
    for mut block in blocks {
        block.spare_capacity_mut().iter_mut().step_by(PAGE_BYTES).for_each(|byte| _ = byte.write(0));
        black_box(block);
    }
}

fn resident_bytes() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?.trim().strip_suffix(" kB")?;
    Some(kib.parse::<usize>().ok()? << 10)
}
