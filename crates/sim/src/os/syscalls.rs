//! Decodes system calls. Those that are not simulated, mostly on files, go to the real kernel.

use super::{
    Answer, Kernel, Nanos, START_UNIX_SECONDS, cpu,
    descriptors::{self, FIRST_DESCRIPTOR, Kind, blocking},
    disk,
    interpose::{Arguments, real},
    kernel, scheduler,
};
use flotilla_protocol::meter::{self, Work};
use libc::*;
use rand::Rng;
use std::{
    ffi::CStr,
    net::SocketAddrV4,
    slice::{from_raw_parts, from_raw_parts_mut},
};

const SECOND: Nanos = 1_000_000_000;
/// So that programs can subtract from the monotonic clock.
const UPTIME: Nanos = 100_000 * SECOND;
/// Less computing than this is paid for later, which saves switches.
const LEAST_DEBT: Nanos = 20_000;
/// What a look at the clock and a yield cost on any host, so that a loop which spins on them ends.
const CLOCK_READ: Nanos = 25;
const YIELD: Nanos = 2_000;

/// # Safety
/// The arguments must suit the system call.
#[allow(non_upper_case_globals, reason = "the C library's names")]
pub unsafe fn simulate(number: c_long, arguments: Arguments) -> Answer {
    let [a, b, c, d, ..] = arguments;
    match number {
        SYS_clock_gettime => unsafe { *(b as *mut timespec) = read_clock(a as clockid_t) },
        SYS_getrandom => {
            kernel(|kernel| kernel.random.fill_bytes(unsafe { from_raw_parts_mut(a as *mut u8, b) }));
            return Ok(b);
        }
        SYS_sched_yield => {
            kernel(|kernel| kernel.threads[kernel.current].debt += YIELD);
            cpu::settle(YIELD);
        }
        SYS_clock_nanosleep => {
            enter();
            scheduler::sleep_until(unsafe { deadline(c, b as c_int == TIMER_ABSTIME) }.ok_or(EFAULT)?);
        }
        SYS_futex => {
            enter();
            return match b as c_int & !FUTEX_PRIVATE_FLAG {
                FUTEX_WAKE => Ok(kernel(|kernel| kernel.futex_wake(a, c as u32 as usize))),
                FUTEX_WAIT | FUTEX_WAIT_BITSET if unsafe { *(a as *const u32) } != c as u32 => Err(EAGAIN),
                FUTEX_WAIT => scheduler::futex_wait(a, unsafe { deadline(d, false) }),
                FUTEX_WAIT_BITSET => scheduler::futex_wait(a, unsafe { deadline(d, true) }),
                operation => panic!("futex operation {operation} is not simulated"),
            };
        }
        SYS_socket if a as c_int != AF_INET => return Err(EAFNOSUPPORT),
        SYS_socket => return Ok(kernel(|kernel| kernel.open_socket(b as c_int & SOCK_NONBLOCK != 0))),
        SYS_eventfd2 => return Ok(kernel(|kernel| kernel.open(Kind::Event))),
        SYS_epoll_create1 => return Ok(kernel(|kernel| kernel.open(Kind::Epoll(Default::default())))),
        SYS_poll => return descriptors::poll(unsafe { from_raw_parts_mut(a as *mut pollfd, b) }, millis(c)),
        SYS_fsync | SYS_fdatasync => {
            meter::count(Work::Syncs, 1);
            return disk::sync(a as c_int);
        }
        SYS_pwrite64 => {
            disk::overwrite(a as c_int, d as u64, c as u64);
            return unsafe { real(number, arguments) };
        }
        SYS_statx => {
            unsafe { real(number, arguments) }?;
            // The real times do not repeat, and the simulation's own links and cuts would change them.
            let status = unsafe { &mut *(arguments[4] as *mut statx) };
            for time in [&mut status.stx_btime, &mut status.stx_ctime, &mut status.stx_mtime] {
                (time.tv_sec, time.tv_nsec) = (START_UNIX_SECONDS as i64, 0);
            }
        }
        SYS_sched_getaffinity => {
            let mask = unsafe { from_raw_parts_mut(c as *mut u8, b) };
            (0..kernel(|kernel| kernel.hardware().cores)).for_each(|core| mask[core / 8] |= 1 << (core % 8));
        }
        SYS_open if describes_the_machine(unsafe { CStr::from_ptr(a as *const c_char) }) => {
            return Err(ENOENT);
        }
        SYS_open => {
            let file = unsafe { real(number, arguments) }?;
            kernel(|kernel| kernel.disks.opened(file as c_int, kernel.current_process()));
            return Ok(file);
        }
        _ if (FIRST_DESCRIPTOR..2 * FIRST_DESCRIPTOR).contains(&(a as c_int)) => {
            enter();
            return unsafe { on_descriptor(number, arguments) };
        }
        SYS_close => {
            kernel(|kernel| kernel.disks.closed(a as c_int));
            return unsafe { real(number, arguments) };
        }
        _ => return unsafe { real(number, arguments) },
    }
    Ok(0)
}

#[allow(non_upper_case_globals, reason = "the C library's names")]
unsafe fn on_descriptor(number: c_long, [descriptor, b, c, d, ..]: Arguments) -> Answer {
    let descriptor = descriptor as c_int;
    let id = kernel(|kernel| kernel.table.object_of(descriptor)).ok_or(EBADF)?;
    let done = |act: &mut dyn FnMut(&mut Kernel)| {
        kernel(act);
        Ok(0)
    };
    unsafe {
        match number {
            SYS_read | SYS_recvfrom => {
                let (buffer, peek) = (from_raw_parts_mut(b as *mut u8, c), d as c_int & MSG_PEEK != 0);
                blocking(id, |kernel| kernel.receive(id, buffer, peek))
            }
            SYS_write | SYS_sendto => {
                blocking(id, |kernel| kernel.write(id, from_raw_parts(b as *const u8, c)))
            }
            SYS_writev => {
                let pieces = from_raw_parts(b as *const iovec, c as u32 as usize).iter();
                let pieces = pieces.map(|piece| from_raw_parts(piece.iov_base.cast::<u8>(), piece.iov_len));
                let bytes = pieces.collect::<Vec<_>>().concat();
                blocking(id, |kernel| kernel.write(id, &bytes))
            }
            SYS_bind => done(&mut |kernel| kernel.socket(id).local.set_port(address_at(b).port())),
            SYS_listen => done(&mut |kernel| kernel.listen(id)),
            SYS_accept4 => blocking(id, |kernel| {
                let (accepted, peer) = kernel.accept(id, d as c_int & SOCK_NONBLOCK != 0)?;
                put_address(peer, b, c);
                Ok(accepted)
            }),
            SYS_connect => {
                kernel(|kernel| kernel.connect(id, address_at(b)))?;
                let connected = blocking(id, |kernel| kernel.socket(id).connected());
                connected.map_err(|errno| if errno == EAGAIN { EINPROGRESS } else { errno })
            }
            SYS_getsockname => done(&mut |kernel| put_address(kernel.socket(id).local, b, c)),
            SYS_getpeername => done(&mut |kernel| put_address(kernel.socket(id).remote, b, c)),
            SYS_getsockopt => done(&mut |kernel| {
                let is_error = (b as c_int, c as c_int) == (SOL_SOCKET, SO_ERROR);
                *(d as *mut c_int) = kernel.socket(id).error.filter(|_| is_error).unwrap_or(0);
            }),
            SYS_setsockopt if (b as c_int, c as c_int) == (SOL_SOCKET, SO_RCVTIMEO) => done(&mut |kernel| {
                let timeval { tv_sec, tv_usec } = *(d as *const timeval);
                let timeout = tv_sec as Nanos * SECOND + tv_usec as Nanos * 1000;
                kernel.table.objects[id].timeout = (timeout > 0).then_some(timeout);
            }),
            SYS_setsockopt => Ok(0),
            SYS_shutdown => done(&mut |kernel| kernel.shut_down(id, b as c_int)),
            SYS_ioctl if b as u32 == FIONBIO as u32 => {
                done(&mut |kernel| kernel.table.objects[id].is_blocking = *(c as *const c_int) == 0)
            }
            SYS_fcntl if b as c_int == F_DUPFD_CLOEXEC => Ok(kernel(|kernel| kernel.describe(id))),
            SYS_fcntl if matches!(b as c_int, F_GETFD | F_SETFD) => Ok(0),
            SYS_close => done(&mut |kernel| kernel.close(descriptor)),
            SYS_epoll_ctl => done(&mut |kernel| {
                let interest = (b as c_int != EPOLL_CTL_DEL).then(|| *(d as *const epoll_event));
                kernel.watch(id, c as c_int, interest);
            }),
            SYS_epoll_wait => {
                let events = from_raw_parts_mut(b as *mut epoll_event, c as u32 as usize);
                Ok(descriptors::retry(&[id], millis(d), |kernel| kernel.take_ready(id, events)).unwrap_or(0))
            }
            _ => panic!("system call {number} ({b}) is not simulated"),
        }
    }
}

/// Reading such a file, as the table of mounts, would take a time that depends on the real machine.
fn describes_the_machine(path: &CStr) -> bool {
    let is_under = |folder: &str| path.to_bytes().starts_with(folder.as_bytes());
    // A backtrace needs the executable.
    ["/proc/", "/sys/", "/etc/"].into_iter().any(is_under) && !std::thread::panicking()
}

/// What a thread has computed takes its time before the call takes effect.
fn enter() {
    cpu::charge(cpu::SYSCALL_WORK);
    cpu::settle(LEAST_DEBT);
}

/// It seldom switches threads, since callers hold locks that all hosts share, such as `parking_lot`'s own.
fn read_clock(clock: clockid_t) -> timespec {
    cpu::settle(cpu::MOST_DEBT_ON_A_CLOCK);
    let time = kernel(|kernel| {
        kernel.threads[kernel.current].debt += CLOCK_READ;
        let elapsed = kernel.now + kernel.debt();
        match clock {
            CLOCK_REALTIME | CLOCK_REALTIME_COARSE => (START_UNIX_SECONDS * SECOND + elapsed)
                .saturating_add_signed(kernel.hardware().clock_error_ms * 1_000_000),
            CLOCK_THREAD_CPUTIME_ID => kernel.threads[kernel.current].paid + kernel.debt(),
            CLOCK_PROCESS_CPUTIME_ID => {
                let process = kernel.threads[kernel.current].process;
                kernel
                    .threads
                    .iter()
                    .filter(|thread| thread.process == process)
                    .map(|thread| thread.paid)
                    .sum()
            }
            _ => UPTIME + elapsed,
        }
    });
    timespec { tv_sec: (time / SECOND) as time_t, tv_nsec: (time % SECOND) as c_long }
}

unsafe fn deadline(time: usize, is_absolute: bool) -> Option<Nanos> {
    let time = unsafe { (time as *const timespec).as_ref() }?;
    let nanos = (time.tv_sec as Nanos).saturating_mul(SECOND).saturating_add(time.tv_nsec as Nanos);
    Some(if is_absolute {
        nanos.saturating_sub(UPTIME)
    } else {
        kernel(|kernel| kernel.now).saturating_add(nanos)
    })
}

/// A timeout in milliseconds, where a negative one is none.
fn millis(timeout: usize) -> Option<Nanos> {
    Nanos::try_from(timeout as c_int).ok().map(|millis| millis * 1_000_000)
}

unsafe fn address_at(address: usize) -> SocketAddrV4 {
    let address = unsafe { *(address as *const sockaddr_in) };
    SocketAddrV4::new(u32::from_be(address.sin_addr.s_addr).into(), u16::from_be(address.sin_port))
}

unsafe fn put_address(address: SocketAddrV4, place: usize, length: usize) {
    let (sin_port, sin_addr) = (address.port().to_be(), in_addr { s_addr: address.ip().to_bits().to_be() });
    unsafe {
        *(place as *mut sockaddr_in) =
            sockaddr_in { sin_family: AF_INET as _, sin_port, sin_addr, sin_zero: [0; 8] };
        *(length as *mut socklen_t) = size_of::<sockaddr_in>() as socklen_t;
    }
}
