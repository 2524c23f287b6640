//! Memory whose addresses depend on nothing but the order of allocations.
//!
//! The C library's depend on the executable's size and path, and on what that library has allocated for itself. Addresses
//! reach a run's timing through tables that are keyed by them, such as `parking_lot`'s.

use std::{
    alloc::Layout,
    ops::Range,
    ptr,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

const ADDRESSES: Range<usize> = 1 << 45..(1 << 45) + (1 << 39);
/// A block of this size gives its pages back when it is freed, and so is zero when it is used again.
const LARGE: usize = 4 << 20;

/// Where the memory that was never used begins. Zero until [`start`].
static UNUSED: AtomicUsize = AtomicUsize::new(0);
/// For each power of two, a list of free blocks, which are linked by their first words.
static FREE: [AtomicUsize; usize::BITS as usize] = [const { AtomicUsize::new(0) }; _];

/// From here on, only one real thread may allocate.
pub fn start() {
    let (access, flags) =
        (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE);
    // SAFETY: the mapping is new.
    let start = unsafe { libc::mmap(ADDRESSES.start as *mut _, ADDRESSES.len(), access, flags, -1, 0) };
    assert_eq!(start as usize, ADDRESSES.start, "cannot reserve the heap");
    UNUSED.store(ADDRESSES.start, Relaxed);
}

pub fn has_started() -> bool {
    UNUSED.load(Relaxed) != 0
}

pub fn holds(block: *mut u8) -> bool {
    ADDRESSES.contains(&block.addr())
}

/// Also the block's alignment.
pub fn block_bytes(layout: Layout) -> usize {
    layout.size().max(layout.align()).max(size_of::<usize>()).next_power_of_two()
}

pub fn take(layout: Layout, is_zeroed: bool) -> *mut u8 {
    let bytes = block_bytes(layout);
    let list = &FREE[bytes.ilog2() as usize];
    let block = list.load(Relaxed) as *mut u8;
    if block.is_null() {
        let start = UNUSED.load(Relaxed).next_multiple_of(bytes);
        let Some(end) = start.checked_add(bytes).filter(|end| *end <= ADDRESSES.end) else {
            return ptr::null_mut();
        };
        UNUSED.store(end, Relaxed);
        return start as *mut u8;
    }
    // SAFETY: the block is free, and is at least as large as a word and as the layout.
    unsafe {
        list.store(block.cast::<usize>().replace(0), Relaxed);
        if is_zeroed && bytes < LARGE {
            block.write_bytes(0, layout.size());
        }
    }
    block
}

/// # Safety
/// [`take`] gave the block for this layout, and nothing uses it any more.
pub unsafe fn free(block: *mut u8, layout: Layout) {
    let bytes = block_bytes(layout);
    let list = &FREE[bytes.ilog2() as usize];
    unsafe {
        if bytes >= LARGE && libc::madvise(block.cast(), bytes, libc::MADV_DONTNEED) != 0 {
            libc::abort();
        }
        block.cast::<usize>().write(list.load(Relaxed));
    }
    list.store(block as usize, Relaxed);
}
