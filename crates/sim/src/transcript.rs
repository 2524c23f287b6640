//! Every node's log lines, with the simulated time and the host, on standard error.

use super::os::{self, Host};
use flotilla_load::history::{HistoryError, Item, Reader};
use std::{collections::BTreeSet, fmt, path::Path};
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

/// Writes what clients were told of each transaction that an example of a violation names.
pub fn show_sends(history: &Path, example: &str) -> Result<(), HistoryError> {
    let mut named = BTreeSet::new();
    for item in Reader::open(history)?.items()? {
        let is_named = match &item {
            Item::Sent(sent) => example.contains(&sent.hash.to_string()) && named.insert(sent.id),
            Item::Answer(answer) => named.contains(&answer.id),
            Item::Resend(resend) | Item::Copy(resend) => named.contains(&resend.id),
            _ => false,
        };
        if is_named {
            eprintln!("{item:?}");
        }
    }
    Ok(())
}
