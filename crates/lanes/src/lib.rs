//! Flow control. No I/O.
//!
//! ```text
//!            ┌───────────────────────── each stage's Backlog ─────────────────────────┐
//!            ▼                         │               │               │              │
//! sends ─► Windows ─► signatures ──────┴─► forwarding ─┴─► pool ───────┴─► follower ──┴─► answers
//! ```
//!
//! Work waits at each stage in [`Lines`], which keep one contract's storm from delaying the rest, and measure how long
//! each line is taking. A gateway's [`Windows`] follow those waits, and are the only thing that refuses new work for
//! want of time. Whatever they let in by mistake is refused at its [deadline](Patience::deadline). Verifiers have no
//! lines, so the builder keeps to their [`Pace`].

mod arrivals;
mod drain;
mod line;
mod lines;
mod pace;
mod queue;
mod recent;
mod surge;
mod tuning;
mod windows;

pub use drain::Drain;
pub use line::Turn;
pub use lines::{LONG_GAS, Lines};
pub use pace::Pace;
pub use queue::FairQueue;
pub use recent::Recent;
pub use tuning::{Patience, Tuning};
pub use windows::Windows;
