//! Keeps some free memory that has already been touched.
//!
//! On some virtual machines the first touch of memory stalls a thread for 3 ms for each MiB, and a redo or a backlog
//! takes hundreds of MiB at once. The allocator never gives memory back, so an idle thread can pay that beforehand.

use crate::memory::{self, Budget};
use std::{hint::black_box, io, thread, time::Duration};

const MOST_BYTES: u64 = 1 << 30;
/// The headroom is at most one part in this many of the process's memory, so a node with little to do keeps little.
const SHARE: u64 = 3;
const BLOCK_BYTES: u64 = 16 << 20;
const PAGE_BYTES: usize = 4 << 10;
const PAUSE: Duration = Duration::from_secs(1);

/// Does nothing where there is no `/proc`.
pub fn keep() -> io::Result<()> {
    let top_up = || {
        // On Linux this lowers only the calling thread's priority.
        _ = rustix::process::nice(19);
        let mut topped_up = 0;
        while let Some(resident) = memory::resident() {
            if resident >= topped_up + BLOCK_BYTES {
                touch(size(resident, &memory::budgets()));
                topped_up = resident;
            }
            thread::sleep(PAUSE);
        }
    };
    thread::Builder::new().name("headroom".into()).spawn(top_up).map(drop)
}

/// It never takes a machine or a container past half full, since other nodes there cannot use it.
fn size(resident: u64, budgets: &[Budget]) -> u64 {
    let spare = budgets.iter().map(|budget| (budget.limit / 2).saturating_sub(budget.used)).min();
    (resident / SHARE).min(MOST_BYTES).min(spare.unwrap_or(0))
}

/// The allocator gives out used memory first. Each block goes back to it as soon as it has been touched.
fn touch(bytes: u64) {
    let block = |_| Vec::<u8>::with_capacity(BLOCK_BYTES as usize);
    for mut block in Vec::from_iter((0..bytes / BLOCK_BYTES).map(block)) {
        block.spare_capacity_mut().iter_mut().step_by(PAGE_BYTES).for_each(|byte| _ = byte.write(0));
        black_box(block);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_a_bounded_share_of_the_process_and_leaves_a_tight_budget_alone() {
        let mib = |resident: u64, budgets: &[(u64, u64)]| {
            let budget = |&(limit, used): &(u64, u64)| Budget { limit: limit << 20, used: used << 20 };
            size(resident << 20, &Vec::from_iter(budgets.iter().map(budget))) >> 20
        };
        let machine = (32_768, 7_000);
        assert_eq!([mib(900, &[machine]), mib(6_000, &[machine])], [300, 1_024]);
        assert_eq!([mib(900, &[machine, (2_000, 900)]), mib(900, &[machine, (1_000, 900)])], [100, 0]);
        assert_eq!(mib(900, &[]), 0);
    }
}
