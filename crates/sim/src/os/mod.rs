//! A simulated operating system, underneath unchanged programs.
//!
//! This executable defines the C library's functions for threads, futexes, clocks, randomness, sockets and `fsync`
//! ([`interpose`]), so the standard library, Tokio and Rayon all end up here. Every thread is a [`fiber`] on one real
//! thread. It runs until it waits, and time then jumps to the next event ([`scheduler`]). So nothing but the seed
//! decides what happens. Files are real, and no real socket is ever opened.

#![allow(unsafe_code, reason = "it stands in for the C library and the kernel")]

mod cpu;
mod descriptors;
mod disk;
mod fiber;
mod heap;
mod image;
mod interpose;
mod names;
mod scheduler;
mod syscalls;
mod tcp;

pub use cpu::{unmetered, work_of};
pub use image::{Image, Restore};
pub use interpose::{exit, prepare_child};

use foldhash::SharedSeed;
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};
use scheduler::{Event, Process, Thread};
use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet, VecDeque},
    hash::{DefaultHasher, Hasher},
    net::Ipv4Addr,
    sync::Arc,
    time::Duration,
};

/// Nanoseconds of simulated time.
type Nanos = u64;
/// A system call's result, or its `errno`.
type Answer = Result<usize, i32>;

/// What the wall clock shows when a simulation begins.
const START_UNIX_SECONDS: u64 = 1_800_000_000;

/// A machine, which runs one process at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Host(usize);

/// How a machine behaves. Faults change it while it runs.
#[derive(Clone, Debug)]
pub struct Hardware {
    pub cores: usize,
    /// The time that one unit of [work](cpu) takes.
    pub work_ns: u64,
    /// One way. Each segment takes between one and two times this.
    pub latency: Duration,
    pub bytes_per_second: u64,
    /// The most that an `fsync` takes.
    pub sync: Duration,
    /// How far the wall clock is ahead.
    pub clock_error_ms: i64,
}

struct Machine {
    name: Arc<str>,
    hardware: Hardware,
    /// When each core, and the link, has finished what it was given.
    cores_free: Vec<Nanos>,
    link_free: Nanos,
    /// See [`take_effort`].
    effort: u64,
    work: flotilla_protocol::meter::Counts,
    process: usize,
    has_power: bool,
}

struct Kernel {
    now: Nanos,
    random: Xoshiro256PlusPlus,
    /// By time, and then by order of scheduling.
    events: BTreeMap<(Nanos, u64), Event>,
    scheduled: u64,
    /// The most that a thread takes to wake. It varies the order of threads.
    wake_ns: Nanos,
    machines: Vec<Machine>,
    processes: Vec<Process>,
    threads: Vec<Thread>,
    current: usize,
    spare_fibers: Vec<fiber::Fiber>,
    futexes: BTreeMap<usize, VecDeque<usize>>,
    table: descriptors::Table,
    /// Pairs of sender and receiver between which nothing passes.
    cuts: BTreeSet<(Host, Host)>,
    disks: disk::Disks,
    /// Until then, only the first host's threads run.
    standstill: Nanos,
    /// Of the time and content of everything sent.
    traffic: DefaultHasher,
}

struct Global(RefCell<Option<Kernel>>);

// SAFETY: it is set only by `boot`, after which all code runs on one real thread. Until then it is only read.
unsafe impl Sync for Global {}

static KERNEL: Global = Global(RefCell::new(None));

/// `act` must not switch threads.
fn kernel<T>(act: impl FnOnce(&mut Kernel) -> T) -> T {
    act(KERNEL.0.borrow_mut().as_mut().expect("the simulation has booted"))
}

/// From here on this process is simulated. The calling thread, which must be its only one, is on a new host. It
/// must hold no hash table, since their seed changes.
pub fn boot(seed: u64, wake: Duration, name: &str, hardware: Hardware) {
    seed_hashers(seed);
    heap::start();
    std::fs::create_dir(names::LINKS).expect("an empty directory");
    let mut booted = Kernel {
        now: 0,
        random: Xoshiro256PlusPlus::seed_from_u64(seed),
        events: BTreeMap::new(),
        scheduled: 0,
        wake_ns: wake.as_nanos() as Nanos,
        machines: Vec::new(),
        processes: Vec::new(),
        threads: vec![Thread::new(0, fiber::Fiber::adopt())],
        current: 0,
        spare_fibers: Vec::new(),
        futexes: BTreeMap::new(),
        table: descriptors::Table::default(),
        cuts: BTreeSet::new(),
        disks: disk::Disks::default(),
        standstill: 0,
        traffic: DefaultHasher::new(),
    };
    booted.add_host(name, hardware);
    *KERNEL.0.borrow_mut() = Some(booted);
    interpose::activate();
}

/// `foldhash` would seed itself from the addresses of a function and a static, which move with the path of the build.
fn seed_hashers(seed: u64) {
    let place = std::ptr::from_ref(SharedSeed::global_random()).expose_provenance();
    // SAFETY: it lies in an `UnsafeCell`, and no hasher is alive.
    unsafe {
        std::ptr::with_exposed_provenance_mut::<SharedSeed>(place).write_volatile(SharedSeed::from_u64(!seed))
    };
}

/// The time since [`boot`].
pub fn elapsed() -> Duration {
    Duration::from_nanos(kernel(|kernel| kernel.now))
}

/// Stops the threads of every host but the first, from their next switch on.
pub fn stand_still(lasting: Duration) {
    kernel(|kernel| kernel.standstill = kernel.now + lasting.as_nanos() as Nanos);
}

/// Switches threads if the running one should be standing still.
pub fn heed_standstill() {
    if kernel(|kernel| kernel.now < kernel.standstill) {
        scheduler::sleep_until(0);
    }
}

/// Commits to the time and content of every byte that any host has sent.
pub fn traffic_digest() -> u64 {
    kernel(|kernel| kernel.traffic.finish())
}

/// Each host's units of work and calls to the kernel since this was last asked, most first. Real time goes by these.
pub fn take_effort() -> Vec<(u64, Arc<str>)> {
    let take = |machine: &mut Machine| (std::mem::take(&mut machine.effort), machine.name.clone());
    let mut hosts: Vec<_> = kernel(|kernel| kernel.machines.iter_mut().map(take).collect());
    hosts.sort_by(|one, other| other.cmp(one));
    hosts
}

/// Holds up everything from the first host of each pair to the second, or lets it pass again.
pub fn set_cut(pairs: &[(Host, Host)], is_cut: bool) {
    kernel(|kernel| {
        for pair in pairs {
            _ = if is_cut { kernel.cuts.insert(*pair) } else { kernel.cuts.remove(pair) };
        }
    });
}

impl Kernel {
    fn add_host(&mut self, name: &str, hardware: Hardware) -> Host {
        let (host, process) = (Host(self.machines.len()), self.processes.len());
        self.processes.push(Process::new(host));
        let (name, cores_free) = (name.into(), vec![0; hardware.cores]);
        self.machines.push(Machine {
            name,
            hardware,
            cores_free,
            link_free: 0,
            effort: 0,
            work: Default::default(),
            process,
            has_power: true,
        });
        host
    }

    fn current_process(&self) -> usize {
        self.threads[self.current].process
    }

    fn current_host(&self) -> Host {
        self.processes[self.current_process()].host
    }

    fn hardware(&self) -> &Hardware {
        &self.machines[self.current_host().0].hardware
    }

    /// Ends the host's process where it stands, and leaves an empty one in its place.
    fn end_process(&mut self, host: Host) {
        let ended = std::mem::replace(&mut self.machines[host.0].process, self.processes.len());
        self.processes.push(Process::new(host));
        self.processes[ended].is_dead = true;
        self.close_sockets(ended);
        self.disks.close_all(ended);
    }
}

impl Host {
    pub fn add(name: &str, hardware: Hardware) -> Self {
        kernel(|kernel| kernel.add_host(name, hardware))
    }

    pub fn current() -> Self {
        kernel(|kernel| kernel.current_host())
    }

    pub fn name(self) -> Arc<str> {
        kernel(|kernel| kernel.machines[self.0].name.clone())
    }

    /// An address from the range for documentation, which only the simulation routes.
    pub fn ip(self) -> Ipv4Addr {
        Ipv4Addr::new(192, 0, 2, self.0 as u8 + 1)
    }

    /// Runs `main` on a new thread of this host's process. Its own threads stay on the host.
    pub fn spawn(self, main: impl FnOnce() + Send + 'static) {
        kernel(|kernel| kernel.machines[self.0].has_power = true);
        std::thread::spawn(main);
        kernel(|kernel| {
            kernel.threads.last_mut().expect("it has yet to run").process = kernel.machines[self.0].process;
        });
    }

    pub fn adjust<T>(self, change: impl FnOnce(&mut Hardware) -> T) -> T {
        kernel(|kernel| change(&mut kernel.machines[self.0].hardware))
    }

    /// As `SIGKILL` does: no destructor runs, and peers see their connections close.
    pub fn kill(self) {
        kernel(|kernel| kernel.end_process(self));
    }

    /// Like a kill, but peers hear nothing until the next [`spawn`](Self::spawn).
    pub fn cut_power(self) {
        kernel(|kernel| {
            kernel.machines[self.0].has_power = false;
            kernel.end_process(self);
        });
    }

    /// As `SIGSTOP` and `SIGCONT` do.
    pub fn set_paused(self, is_paused: bool) {
        kernel(|kernel| kernel.set_paused(kernel.machines[self.0].process, is_paused));
    }

    /// Resets this host's connections with `others`, losing what was on its way.
    pub fn reset_connections(self, others: &[Host]) {
        kernel(|kernel| kernel.reset_connections(self, others));
    }
}
