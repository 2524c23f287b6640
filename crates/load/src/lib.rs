//! Workloads, open-loop load, fault injection and client histories.

pub mod history;
