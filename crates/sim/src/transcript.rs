//! Every node's log lines, with the simulated time and the host, on standard error.

use super::os::{self, Host};
use std::fmt;
use tracing_subscriber::fmt::{format::Writer, time::FormatTime};

/// The same for every run, since writing a line takes simulated time.
const FILTER: &str = "warn,flotilla=info,openraft=off";

struct Stamp;

impl FormatTime for Stamp {
    fn format_time(&self, line: &mut Writer<'_>) -> fmt::Result {
        write!(line, "{:8.3} {:10}", os::elapsed().as_secs_f64(), Host::current().name())
    }
}

pub fn start() {
    let lines = tracing_subscriber::fmt().with_env_filter(FILTER).with_timer(Stamp).with_ansi(false);
    lines.with_target(false).with_writer(std::io::stderr).init();
}
