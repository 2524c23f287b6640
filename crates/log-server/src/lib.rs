//! A node of the settlement log: its disks, Raft, and the routes that clients call.

pub mod disk;
pub mod server;
pub mod testing;

pub use server::{CLOCK_TOLERANCE, Error, run};
