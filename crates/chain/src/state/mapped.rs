//! A file mapped into memory. If the disk cannot give one of its pages, the process ends with an error that names the
//! file, where it would die of SIGBUS.

#![expect(unsafe_code)]

use crate::error::{At, Result};
use memmap2::Mmap;
use std::{
    cell::Cell,
    fs::File,
    ops::Range,
    path::Path,
    ptr,
    sync::{
        Once,
        atomic::{
            AtomicBool,
            Ordering::{Relaxed, SeqCst},
            compiler_fence,
        },
    },
};

const PAGE_BYTES: usize = 4096;

thread_local! {
    /// The map that this thread is reading, or null.
    static READING: Cell<*const Mapped> = const { Cell::new(ptr::null()) };
}

pub struct Mapped {
    map: Mmap,
    /// A signal handler cannot allocate.
    last_words: String,
    /// Whether each page has been read through the map.
    visited: Vec<AtomicBool>,
}

impl Mapped {
    /// Nothing may write to the file.
    pub fn new(file: &File, path: &Path) -> Result<Self> {
        static HANDLER: Once = Once::new();
        // SAFETY: the handler makes only calls that are safe in one.
        HANDLER.call_once(|| {
            _ = unsafe { libc::signal(libc::SIGBUS, on_fault as *const () as libc::sighandler_t) }
        });
        let last_words =
            format!("error: cannot read {}: the disk failed, or the file was cut short\n", path.display());
        // SAFETY: the file does not change. Bytes are copied out before they are checked or used.
        let map = unsafe { Mmap::map(file) }.at(path)?;
        let visited = (0..map.len().div_ceil(PAGE_BYTES)).map(|_| false.into()).collect();
        Ok(Self { map, last_words, visited })
    }

    fn pages(&self, bytes: &Range<usize>) -> impl Iterator<Item = &AtomicBool> {
        self.visited[bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES)].iter()
    }

    /// Whether these bytes are in memory, unless the system has run short of it since they were read.
    pub fn has_read(&self, bytes: &Range<usize>) -> bool {
        self.pages(bytes).all(|page| page.load(Relaxed))
    }

    pub fn copy(&self, bytes: Range<usize>, to: &mut Vec<u8>) {
        self.read(|all| all[bytes.clone()].clone_into(to));
        self.pages(&bytes).for_each(|page| page.store(true, Relaxed));
    }

    pub fn read<T>(&self, read: impl FnOnce(&[u8]) -> T) -> T {
        struct Reset(*const Mapped);
        impl Drop for Reset {
            fn drop(&mut self) {
                compiler_fence(SeqCst);
                READING.set(self.0);
            }
        }
        let _reset = Reset(READING.replace(self));
        compiler_fence(SeqCst);
        read(&self.map)
    }
}

extern "C" fn on_fault(signal: libc::c_int) {
    // SAFETY: the pointer is set only while its map is borrowed, and these calls are async-signal-safe.
    unsafe {
        if let Some(Mapped { last_words, .. }) = READING.get().as_ref() {
            libc::write(libc::STDERR_FILENO, last_words.as_ptr().cast(), last_words.len());
            libc::_exit(1);
        }
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}
