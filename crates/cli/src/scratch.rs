//! Where a command keeps what does not fit in memory.

use std::{env, path::PathBuf};

/// /tmp is often memory.
pub fn or_default(given: Option<PathBuf>) -> PathBuf {
    given.or(env::var_os("TMPDIR").map(PathBuf::from)).unwrap_or("/var/tmp".into())
}
