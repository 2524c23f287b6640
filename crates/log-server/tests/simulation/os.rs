//! Replaces the C library's entropy and wall clock on a run's thread, as `flotilla-sim` does in its process.
//!
//! `rand::rng()` and the keys of hash maps are drawn once for each thread, so a run needs a new one.

#![allow(unsafe_code, reason = "it stands in for the C library")]

use flotilla_net::WallClock;
use libc::{CLOCK_REALTIME, SYS_clock_gettime, SYS_getrandom, c_int, c_uint, clockid_t, syscall, timespec};
use rand::{Rng, SeedableRng, rngs::Xoshiro256PlusPlus};
use std::{cell::RefCell, slice::from_raw_parts_mut};
use tokio::time::Instant;

thread_local! {
    static ENTROPY: RefCell<Option<Xoshiro256PlusPlus>> = const { RefCell::new(None) };
    static CLOCK: RefCell<Option<WallClock>> = const { RefCell::new(None) };
}

/// Call it before anything else on this thread.
pub fn seed_entropy(seed: u64) {
    // The dice have the stream of `seed` itself.
    ENTROPY.set(Some(Xoshiro256PlusPlus::seed_from_u64(!seed)));
}

/// From now on, this thread's wall clock keeps pace with its paused runtime.
pub fn simulate_wall_clock() {
    CLOCK.set(Some(WallClock::simulated(Instant::now())));
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, length: usize, flags: c_uint) -> isize {
    ENTROPY.with_borrow_mut(|entropy| match entropy {
        // SAFETY: the caller gives a buffer of this length. An empty one may be null.
        Some(entropy) if length > 0 => {
            entropy.fill_bytes(unsafe { from_raw_parts_mut(buffer, length) });
            length as isize
        }
        _ => unsafe { syscall(SYS_getrandom, buffer, length, flags) as isize },
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    let simulated = || CLOCK.try_with(|clock| clock.borrow().as_ref().map(WallClock::now)).ok().flatten();
    // SAFETY: the caller gives room for a time.
    match (clock == CLOCK_REALTIME).then(simulated).flatten() {
        Some(now) => {
            unsafe {
                time.write(timespec { tv_sec: now.as_secs() as _, tv_nsec: now.subsec_nanos().into() })
            };
            0
        }
        None => unsafe { syscall(SYS_clock_gettime, clock, time) as c_int },
    }
}
