//! What computing costs in simulated time.
//!
//! Real time would not repeat, so work is counted: one unit for an allocation, more for a large one, for a system
//! call and for bytes sent. A host's speed turns units into time, for which its threads share its cores. Computing
//! that allocates nothing, such as a loop in the EVM, is free.

use super::{Host, Kernel, Nanos, heap, kernel, scheduler};
use flotilla_protocol::meter::{self, Counts, Work};
use libc::c_void;
use std::{
    alloc::{GlobalAlloc, Layout, System},
    hint::black_box,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

pub const SYSCALL_WORK: u64 = 8;
const BYTES_PER_UNIT: usize = 512;
/// Larger allocations are mostly reserves that are never touched.
const MOST_BYTES_CHARGED: usize = 32 << 10;
/// A thread gives up its core after this long.
const TIME_SLICE: Nanos = 1_000_000;
/// A thread that owes this much waits before it reads a clock.
pub const MOST_DEBT_ON_A_CLOCK: Nanos = 4 * TIME_SLICE;

/// What the running thread has done since it was last asked.
static WORK: AtomicU64 = AtomicU64::new(0);

pub fn charge(units: u64) {
    WORK.store(WORK.load(Relaxed) + units, Relaxed);
}

pub fn charge_bytes(bytes: usize) {
    charge(1 + (bytes.min(MOST_BYTES_CHARGED) / BYTES_PER_UNIT) as u64);
}

fn charge_allocation(bytes: usize) {
    meter::count(Work::Allocations, 1);
    charge_bytes(bytes);
}

/// What a host has done while the meter was on.
pub fn work_of(host: Host) -> Counts {
    kernel(|kernel| kernel.machines[host.0].work)
}

/// Counts copies, which take no time. The C library's checked form is the same code under another name.
macro_rules! counted {
    ($name:ident, $checked:ident) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(to: *mut c_void, from: *const c_void, bytes: usize) -> *mut c_void {
            unsafe extern "C" {
                fn $checked(to: *mut c_void, from: *const c_void, bytes: usize, room: usize) -> *mut c_void;
            }
            meter::count(Work::CopiedBytes, bytes);
            // SAFETY: the caller's promises are the same. With a known room, the compiler would call this function.
            unsafe { $checked(to, from, bytes, black_box(usize::MAX)) }
        }
    };
}

counted!(memcpy, __memcpy_chk);
counted!(memmove, __memmove_chk);

/// What `act` allocates costs no time, and nothing that it does is counted. It must not switch threads.
pub fn unmetered<T>(act: impl FnOnce() -> T) -> T {
    let (before, was_on) = (WORK.load(Relaxed), meter::switch(false));
    let outcome = act();
    meter::switch(was_on);
    WORK.store(before, Relaxed);
    outcome
}

struct Metered;

#[global_allocator]
static ALLOCATOR: Metered = Metered;

// SAFETY: each block goes back to the allocator that gave it.
unsafe impl GlobalAlloc for Metered {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        charge_allocation(layout.size());
        if heap::has_started() { heap::take(layout, false) } else { unsafe { System.alloc(layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        charge_allocation(layout.size());
        if heap::has_started() { heap::take(layout, true) } else { unsafe { System.alloc_zeroed(layout) } }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        charge_allocation(size);
        if !heap::has_started() {
            return unsafe { System.realloc(pointer, layout, size) };
        }
        let wanted = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        if heap::holds(pointer) && heap::block_bytes(wanted) == heap::block_bytes(layout) {
            return pointer;
        }
        let moved = heap::take(wanted, false);
        if !moved.is_null() {
            unsafe {
                moved.copy_from_nonoverlapping(pointer, size.min(layout.size()));
                self.dealloc(pointer, layout);
            }
        }
        moved
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe {
            if heap::holds(pointer) { heap::free(pointer, layout) } else { System.dealloc(pointer, layout) }
        }
    }
}

impl Host {
    /// Sets the time of a unit of work, and gives the old one. Work that is under way goes on at the new speed.
    pub fn replace_work_ns(self, new: Nanos) -> Nanos {
        let old = self.adjust(|hardware| std::mem::replace(&mut hardware.work_ns, new));
        kernel(|kernel| {
            let process = kernel.machines[self.0].process;
            for thread in kernel.threads.iter_mut().filter(|thread| thread.process == process) {
                // Its clocks must not go back.
                let unseen = thread.debt.saturating_sub(MOST_DEBT_ON_A_CLOCK);
                thread.debt = thread.debt - unseen + unseen * new / old;
            }
        });
        old
    }
}

impl Kernel {
    /// Gives the running thread's host what has been counted since the last switch.
    pub(super) fn book_work(&mut self) {
        let host = self.current_host();
        let counts = meter::take().into_iter().flatten();
        self.machines[host.0].work.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
    }

    /// The time for which the running thread has computed and not yet waited.
    pub(super) fn debt(&mut self) -> Nanos {
        let added = WORK.load(Relaxed) * self.hardware().work_ns;
        let host = self.current_host();
        self.machines[host.0].effort += 1 + WORK.load(Relaxed);
        WORK.store(0, Relaxed);
        let thread = &mut self.threads[self.current];
        thread.debt += added;
        thread.debt
    }
}

/// Lets the time pass that the running thread owes, unless that is under `least`.
pub fn settle(least: Nanos) {
    let pay_slice = |kernel: &mut Kernel| {
        let slice = Some(kernel.debt()).filter(|debt| *debt >= least)?.min(TIME_SLICE);
        kernel.threads[kernel.current].debt -= slice;
        kernel.threads[kernel.current].paid += slice;
        let host = kernel.current_host();
        let core = kernel.machines[host.0].cores_free.iter_mut().min()?;
        *core = kernel.now.max(*core) + slice;
        Some(*core)
    };
    while let Some(end) = kernel(pay_slice) {
        scheduler::sleep_until(end);
    }
}
