//! mimalloc, with a few of the blocks that each thread freed last kept in front of it.
//!
//! mimalloc hands out all of a page's other free blocks before one that was just freed. So a short-lived value lands in
//! memory that has left the processor's cache, and allocating it is a cache miss. See journal/cpu-by-role.md.

#![expect(unsafe_code)]

use mimalloc::MiMalloc;
use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr::null_mut,
};

/// Kept blocks have this alignment, and sizes that are multiples of it.
const STEP: usize = 16;
const LARGEST: usize = 4096;
/// A thread keeps this many blocks of each size at most, which is under 256 KiB in all.
const DEPTH: usize = 7;

pub struct Allocator;

/// The blocks of one size, the last freed on top.
struct Stack {
    count: Cell<usize>,
    blocks: [Cell<*mut u8>; DEPTH],
}

/// By size, in steps.
struct Kept([Stack; LARGEST / STEP + 1]);

thread_local! {
    static KEPT: Kept = const {
        Kept([const { Stack { count: Cell::new(0), blocks: [const { Cell::new(null_mut()) }; _] } }; _])
    };
}

impl Stack {
    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        let top = self.count.get().wrapping_sub(1);
        self.blocks.get(top).inspect(|_| self.count.set(top)).map(Cell::get)
    }

    #[inline]
    fn push(&self, block: *mut u8) -> Option<()> {
        self.blocks.get(self.count.get())?.set(block);
        self.count.update(|count| count + 1);
        Some(())
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        for (steps, stack) in self.0.iter().enumerate() {
            let layout = Layout::from_size_align(steps * STEP, STEP).expect("a small size");
            // SAFETY: each block in the stack came from mimalloc with this layout, and has no other owner.
            std::iter::from_fn(|| stack.pop()).for_each(|block| unsafe { MiMalloc.dealloc(block, layout) });
        }
    }
}

/// What mimalloc is asked for. Small sizes are rounded up as it rounds them, to four in each doubling.
#[inline]
fn rounded(layout: Layout) -> Layout {
    if !is_kept(layout) {
        return layout;
    }
    let spare = (layout.size().next_power_of_two() / 8).max(STEP) - 1;
    Layout::from_size_align((layout.size() + spare) & !spare, STEP).expect("a small size")
}

#[inline]
fn is_kept(layout: Layout) -> bool {
    layout.size() <= LARGEST && layout.align() <= STEP
}


/// `None` if no blocks of this rounded layout are kept, or the thread is ending.
#[inline]
fn with_stack<T>(layout: Layout, act: impl FnOnce(&Stack) -> Option<T>) -> Option<T> {
    is_kept(layout).then(|| KEPT.try_with(|kept| act(&kept.0[layout.size() / STEP])))?.ok()?
}

// SAFETY: mimalloc is always given the rounded layout, which covers the caller's. A stack has only blocks of its own
// rounded layout, that their callers have freed.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let layout = rounded(layout);
        with_stack(layout, Stack::pop).unwrap_or_else(|| unsafe { MiMalloc.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(rounded(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let layout = rounded(layout);
        with_stack(layout, |stack| stack.push(block))
            .unwrap_or_else(|| unsafe { MiMalloc.dealloc(block, layout) })
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        unsafe {
            let new = Layout::from_size_align_unchecked(size, old.align());
            if !is_kept(old) && !is_kept(new) {
                return MiMalloc.realloc(block, old, size);
            }
            if rounded(old) == rounded(new) {
                return block;
            }
            let moved = self.alloc(new);
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, size.min(old.size()));
                self.dealloc(block, old);
            }
            moved
        }
    }
}
