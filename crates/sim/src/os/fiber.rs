//! Threads that take turns on one real thread. A switch costs no system call, however busy the machine is.

use libc::{c_int, c_void, dl_phdr_info, pthread_attr_t, pthread_t};
use std::{
    arch::{asm, naked_asm},
    mem,
    ops::Range,
    ptr,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

pub type Main = extern "C" fn(*mut c_void) -> *mut c_void;
type Create = unsafe extern "C" fn(*mut pthread_t, *const pthread_attr_t, Main, *mut c_void) -> c_int;

const PAGE: usize = 4096;
/// Mostly for its thread-local storage.
const DONOR_STACK_BYTES: usize = 256 << 10;
/// `rbp`, `rbx` and `r12` to `r15`.
const SAVED_REGISTERS: usize = 6;

/// Some hashers are seeded with a stack's address, and trees that are keyed by thread-local addresses allocate by their
/// order. So the real kernel chooses neither.
static NEXT_STACK: AtomicUsize = AtomicUsize::new(1 << 44);

pub struct Fiber {
    /// Also the base of its thread-local storage, which the `fs` register holds while it runs.
    pub handle: pthread_t,
    pub stack_bytes: usize,
    stack_top: usize,
    /// Boxed, since a switch writes it after the kernel has been let go.
    stack_pointer: Box<usize>,
}

/// Where a switch leaves and where it arrives.
pub struct Switch(*mut usize, usize, pthread_t);

impl Fiber {
    /// The thread that is running.
    pub fn adopt() -> Self {
        // SAFETY: it has no preconditions.
        let handle = unsafe { libc::pthread_self() };
        Self { handle, stack_bytes: 0, stack_top: 0, stack_pointer: Box::new(0) }
    }

    /// Its thread-local storage is that of a real thread, which sleeps for ever.
    pub fn new(stack_bytes: usize) -> Self {
        extern "C" fn sleep_for_ever(_: *mut c_void) -> *mut c_void {
            loop {
                // SAFETY: `pause` touches no memory, not even `errno`.
                unsafe { asm!("syscall", inout("rax") libc::SYS_pause => _, out("rcx") _, out("r11") _) };
            }
        }
        // SAFETY: the attributes are initialised before use, and the stack is new.
        unsafe {
            let (mut handle, mut attributes) = (0, mem::zeroed());
            libc::pthread_attr_init(&mut attributes);
            let stack = new_stack(DONOR_STACK_BYTES);
            libc::pthread_attr_setstack(&mut attributes, stack.start as *mut c_void, stack.len());
            assert_eq!(real_create()(&mut handle, &attributes, sleep_for_ever, ptr::null_mut()), 0);
            Self { handle, stack_bytes, stack_top: new_stack(stack_bytes).end, stack_pointer: Box::new(0) }
        }
    }

    /// The next switch to it enters `entry`, with fresh thread-local variables. Any old ones are leaked.
    pub fn reset(&mut self, entry: extern "C" fn() -> !) {
        // SAFETY: the fiber is not running, and the words lie in its stack. The zero ends backtraces.
        unsafe {
            (self.stack_top as *mut [usize; 2]).sub(1).write([entry as usize, 0]);
            libc::dl_iterate_phdr(Some(reset_thread_locals), self.handle as *mut c_void);
        }
        *self.stack_pointer = self.stack_top - (2 + SAVED_REGISTERS) * size_of::<usize>();
    }

    pub fn leave(&mut self) -> *mut usize {
        &raw mut *self.stack_pointer
    }

    pub fn enter(&self, from: *mut usize) -> Switch {
        Switch(from, *self.stack_pointer, self.handle)
    }
}

/// It has a guard page below it.
fn new_stack(bytes: usize) -> Range<usize> {
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | libc::MAP_STACK;
    let length = bytes.next_multiple_of(PAGE) + PAGE;
    let start = NEXT_STACK.fetch_add(length, Relaxed);
    // SAFETY: the mapping is new.
    unsafe {
        let mapped =
            libc::mmap(start as *mut c_void, length, libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0);
        assert!(mapped as usize == start && libc::mprotect(mapped, PAGE, libc::PROT_NONE) == 0);
    }
    start + PAGE..start + length
}

impl Switch {
    /// Returns when another fiber switches back.
    pub fn make(self) {
        #[unsafe(naked)]
        unsafe extern "C" fn switch(from: *mut usize, to: usize, thread_locals: pthread_t) {
            naked_asm!(
                "push rbp; push rbx; push r12; push r13; push r14; push r15",
                "mov [rdi], rsp",
                "mov rsp, rsi",
                "wrfsbase rdx",
                "pop r15; pop r14; pop r13; pop r12; pop rbx; pop rbp",
                "ret",
            )
        }
        // SAFETY: the target's stack was left by this function or by `reset`.
        unsafe { switch(self.0, self.1, self.2) }
    }
}

/// Copies in the executable's image of its thread-local variables. It is listed first, and they end at the handle.
unsafe extern "C" fn reset_thread_locals(
    executable: *mut dl_phdr_info,
    _: usize,
    handle: *mut c_void,
) -> c_int {
    // SAFETY: the loader's headers describe the image, and the x86-64 ABI places the block.
    unsafe {
        let dl_phdr_info { dlpi_addr, dlpi_phdr, dlpi_phnum, .. } = *executable;
        let headers = std::slice::from_raw_parts(dlpi_phdr, dlpi_phnum.into());
        if let Some(image) = headers.iter().find(|header| header.p_type == libc::PT_TLS) {
            let block = handle.cast::<u8>().sub(image.p_memsz.next_multiple_of(image.p_align) as usize);
            block.write_bytes(0, image.p_memsz as usize);
            block.copy_from((dlpi_addr + image.p_vaddr) as *const u8, image.p_filesz as usize);
        }
    }
    1
}

pub fn real_create() -> Create {
    // SAFETY: this is its signature.
    unsafe { mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"pthread_create".as_ptr())) }
}
