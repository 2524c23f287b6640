//! The log on real sockets and disks.

mod abandoned;
mod ancestry;
mod archive;
mod backlog;
mod basics;
mod faults;
mod lineage;
mod mending;
mod revocations;
mod support;
mod time;
mod twins;
mod witnesses;
