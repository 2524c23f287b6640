//! What shows that a voter has forgotten nothing.

use serde::{Deserialize, Serialize};

/// The weakest comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Evidence {
    /// Its disk is empty, a copy, or known to be old.
    Suspect,
    /// Its files are those that it wrote. A recent snapshot of its volume would look the same, and so would damage to its
    /// last write.
    Original,
    /// It has kept running, or its machine's memory shows that the disk has its last write.
    Proven,
}
