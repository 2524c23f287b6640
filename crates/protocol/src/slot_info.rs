use crate::{ChainRoots, RecordHeader};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A sealed slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotInfo {
    pub header: Arc<RecordHeader>,
    /// By chain index, once the slot is verified. Slot 0 has none: its roots are slot 1's `before`.
    pub roots: Option<Arc<[ChainRoots]>>,
    pub is_final: bool,
}
