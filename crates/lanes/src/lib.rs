//! Flow control. No I/O.
//!
//! ```text
//!            ┌──────────────── each queue's Backlog ─────┐
//!            ▼                     │             │       │
//! sends ─► Windows ─► signatures ──┴─► forwarding ┴─► pool ─► log ─► follower ─► answers
//!            ▲                                                                      │
//!            └────────────────────────── the whole wait ────────────────────────────┘
//! ```
//!
//! Work waits at each queue in [`Lines`], which keep one contract's storm from delaying the rest. A gateway's [`Windows`]
//! bound the whole wait of each line, keep those queues short, and are the only thing that refuses new work for
//! want of time. Whatever they let in by mistake is refused at its [deadline](Patience::deadline). Verifiers have no
//! lines, so the builder keeps to their [`Pace`].

mod arrivals;
mod drain;
mod flight;
mod line;
mod lines;
mod pace;
mod precedence;
mod queue;
mod recent;
mod share;
mod tuning;
mod windows;

pub use drain::Drain;
pub use line::Turn;
pub use lines::{LONG_GAS, Lines};
pub use pace::Pace;
pub use queue::FairQueue;
pub use recent::Recent;
pub use tuning::{Patience, TIMELY_REFUSAL, Tuning};
pub use windows::{Path, Place, Windows};
