//! Workloads, open-loop load, fault injection and client histories.
//!
//! A [`Workload`] names a [`Population`], which gives the genesis that a cluster starts from. [`Traffic`]
//! turns the two into signed transactions, with no I/O. [`run`] sends them to a cluster while [`faults`]
//! break it, and writes a [`history`], from which the [`report`] is worked out.

pub mod contracts;
pub mod faults;
pub mod history;
pub mod keys;
#[cfg(feature = "offline")]
pub mod offline;
pub mod population;
pub mod report;
pub mod run;
pub mod traffic;
pub mod workload;

pub use keys::dev_accounts;
pub use population::Population;
pub use traffic::Traffic;
pub use workload::Workload;
