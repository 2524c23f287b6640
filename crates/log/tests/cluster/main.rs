//! The log on real sockets and disks.

mod basics;
mod support;
