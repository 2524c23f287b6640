//! The C library's functions that this executable replaces. Until a simulation boots, they do as the real ones do.

use super::{
    Answer,
    fiber::{Main, real_create},
    kernel, scheduler, syscalls,
};
use libc::{c_int, c_long, c_void, pthread_attr_t, pthread_t};
use std::{
    arch::asm,
    io, mem,
    os::unix::process::CommandExt,
    process::Command,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

pub type Arguments = [usize; 6];

/// A simulation that computes for longer than this is stuck.
const CPU_SECONDS: u64 = 300;

static IS_ACTIVE: AtomicBool = AtomicBool::new(false);

/// Some hash tables are seeded with addresses, so a simulation's process must not have random ones.
///
/// Faults end it even though their signals are ignored. That keeps the standard library from setting up its own handler,
/// which would look for a fiber's guard page on another thread's stack.
pub fn prepare_child(command: &mut Command) {
    let prepare = || {
        let limit = libc::rlimit { rlim_cur: CPU_SECONDS, rlim_max: CPU_SECONDS };
        // SAFETY: these are plain system calls, which may follow a `fork`.
        let failed = unsafe {
            libc::personality(libc::ADDR_NO_RANDOMIZE as _) < 0
                || libc::setrlimit(libc::RLIMIT_CPU, &limit) < 0
                || libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL as c_long) < 0
                || [libc::SIGSEGV, libc::SIGBUS]
                    .map(|fault| libc::signal(fault, libc::SIG_IGN))
                    .contains(&libc::SIG_ERR)
        };
        if failed { Err(io::Error::last_os_error()) } else { Ok(()) }
    };
    // SAFETY: see above.
    unsafe { command.pre_exec(prepare) };
}

pub(super) fn activate() {
    // Nodes lower the priority of some threads without the C library. That would slow the one real thread.
    let step = |code: u32, jf, k| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let mut ignore_setpriority = [
        step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
        step(libc::BPF_JMP | libc::BPF_JEQ, 1, libc::SYS_setpriority as u32),
        step(libc::BPF_RET, 0, libc::SECCOMP_RET_ERRNO),
        step(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
    ];
    let filter = libc::sock_fprog { len: 4, filter: ignore_setpriority.as_mut_ptr() };
    // SAFETY: the filter outlives the call. The number of arenas would otherwise depend on the machine.
    unsafe {
        assert_eq!(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1_usize, 0_usize, 0_usize, 0_usize), 0);
        assert_eq!(libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER as usize, &filter), 0);
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
    IS_ACTIVE.store(true, Relaxed);
}

/// Ends the real process at once.
pub fn exit(code: i32) -> ! {
    // SAFETY: it has no preconditions.
    unsafe { libc::_exit(code) }
}

/// # Safety
/// The arguments must suit the system call.
pub(super) unsafe fn real(number: c_long, [a, b, c, d, e, f]: Arguments) -> Answer {
    let result: isize;
    unsafe {
        asm!(
            "syscall", inout("rax") number as isize => result,
            in("rdi") a, in("rsi") b, in("rdx") c, in("r10") d, in("r8") e, in("r9") f,
            out("rcx") _, out("r11") _,
        );
    }
    if (-4095..0).contains(&result) { Err(-result as i32) } else { Ok(result as usize) }
}

unsafe fn call(number: c_long, arguments: Arguments) -> Answer {
    unsafe {
        if IS_ACTIVE.load(Relaxed) { syscalls::simulate(number, arguments) } else { real(number, arguments) }
    }
}

fn with_errno(answer: Answer) -> isize {
    // SAFETY: it is this thread's `errno`.
    answer
        .inspect_err(|errno| unsafe { *libc::__errno_location() = *errno })
        .map_or(-1, |value| value as isize)
}

/// Each is a thin wrapper of a system call. An `int` arrives in a register whose upper half means nothing.
macro_rules! wrappers {
    ($($name:ident($($argument:ident),*) = $number:ident,)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: usize),*) -> isize {
            let (given, mut arguments): (&[usize], _) = (&[$($argument),*], [0; 6]);
            arguments[..given.len()].copy_from_slice(given);
            with_errno(unsafe { call(libc::$number, arguments) })
        }
    )*};
}

wrappers! {
    accept4(a, b, c, d) = SYS_accept4,
    bind(a, b, c) = SYS_bind,
    clock_gettime(a, b) = SYS_clock_gettime,
    close(a) = SYS_close,
    connect(a, b, c) = SYS_connect,
    epoll_create1(a) = SYS_epoll_create1,
    epoll_ctl(a, b, c, d) = SYS_epoll_ctl,
    epoll_wait(a, b, c, d) = SYS_epoll_wait,
    eventfd(a, b) = SYS_eventfd2,
    fcntl(a, b, c) = SYS_fcntl,
    fdatasync(a) = SYS_fdatasync,
    fsync(a) = SYS_fsync,
    getpeername(a, b, c) = SYS_getpeername,
    getrandom(a, b, c) = SYS_getrandom,
    getsockname(a, b, c) = SYS_getsockname,
    getsockopt(a, b, c, d, e) = SYS_getsockopt,
    ioctl(a, b, c) = SYS_ioctl,
    listen(a, b) = SYS_listen,
    open64(a, b, c) = SYS_open,
    poll(a, b, c) = SYS_poll,
    pwrite64(a, b, c, d) = SYS_pwrite64,
    read(a, b, c) = SYS_read,
    recv(a, b, c, d) = SYS_recvfrom,
    sched_yield() = SYS_sched_yield,
    send(a, b, c, d) = SYS_sendto,
    setsockopt(a, b, c, d, e) = SYS_setsockopt,
    shutdown(a, b) = SYS_shutdown,
    socket(a, b, c) = SYS_socket,
    statx(a, b, c, d, e) = SYS_statx,
    write(a, b, c) = SYS_write,
    writev(a, b, c) = SYS_writev,
}

#[unsafe(no_mangle)]
unsafe extern "C" fn syscall(
    number: c_long,
    a: usize,
    b: usize,
    c: usize,
    d: usize,
    e: usize,
    f: usize,
) -> isize {
    with_errno(unsafe { call(number, [a, b, c, d, e, f]) })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sched_getaffinity(process: usize, bytes: usize, mask: *mut u8) -> c_int {
    // The kernel fills only as much as it has.
    unsafe { mask.write_bytes(0, bytes) };
    let answer = unsafe { call(libc::SYS_sched_getaffinity, [process, bytes, mask as usize, 0, 0, 0]) };
    with_errno(answer.map(|_| 0)) as c_int
}

/// Idle priority would slow the one real thread.
#[unsafe(no_mangle)]
extern "C" fn sched_setscheduler(_process: usize, _policy: usize, _parameters: usize) -> c_int {
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_nanosleep(clock: usize, flags: usize, time: usize, left: usize) -> c_int {
    unsafe { call(libc::SYS_clock_nanosleep, [clock, flags, time, left, 0, 0]) }.err().unwrap_or(0)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_create(
    handle: *mut pthread_t,
    attributes: *const pthread_attr_t,
    main: Main,
    argument: *mut c_void,
) -> c_int {
    if !IS_ACTIVE.load(Relaxed) {
        return unsafe { real_create()(handle, attributes, main, argument) };
    }
    let mut stack_bytes = 0;
    unsafe {
        libc::pthread_attr_getstacksize(attributes, &mut stack_bytes);
        *handle = kernel(|kernel| kernel.create_thread(stack_bytes, main, argument));
    }
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_join(handle: pthread_t, result: *mut *mut c_void) -> c_int {
    if !IS_ACTIVE.load(Relaxed) {
        type Join = unsafe extern "C" fn(pthread_t, *mut *mut c_void) -> c_int;
        let join = unsafe { libc::dlsym(libc::RTLD_NEXT, c"pthread_join".as_ptr()) };
        return unsafe { mem::transmute::<*mut c_void, Join>(join)(handle, result) };
    }
    scheduler::join(handle);
    0
}

/// Outside a simulation, a detached thread's stack is merely not freed.
#[unsafe(no_mangle)]
extern "C" fn pthread_detach(handle: pthread_t) -> c_int {
    if IS_ACTIVE.load(Relaxed) {
        kernel(|kernel| kernel.detach(handle));
    }
    0
}
