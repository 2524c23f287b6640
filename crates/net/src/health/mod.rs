//! One model of health.
//!
//! A node is [`Ready`] when all its conditions hold.
//!
//! A job that one node does at a time (building, or leading the log) has [needs](Need). Each node that could do it
//! knows its [`Delays`] for those, and a [`Contest`] moves the job to one that would do it far better.
//! A node that is [stopping](Ready::stop) gives its job away by the same contest.

mod contest;
mod cores;
mod meters;
mod ready;
mod stop;

pub use contest::{Contest, Delays, Need, TOLERANCE, UNSERVED};
pub use cores::Cores;
pub(crate) use meters::cpu_time;
pub use meters::{RoundTrip, Stalls};
pub use ready::{Condition, Ready};
pub use stop::STOP_LIMIT;

use std::time::Duration;

/// How long to ask a node last that a request has `waited` for in vain. Trying it again then takes little of the time.
pub fn shun_time(least: Duration, waited: Duration) -> Duration {
    least.max(8 * waited)
}

/// How often each of so many `nodes` may do what a few do at this interval, so that their total does not grow.
pub fn shared_interval(interval: Duration, nodes: usize) -> Duration {
    interval * nodes.div_ceil(8).max(1) as u32
}
