//! The `[quotas]` table of a cluster's config.

use serde::{Deserialize, Serialize};
use std::num::NonZeroU32;

/// What one client may ask of each gateway. A rate that is left out has no limit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quotas {
    /// The header in which a proxy names the client. Without it, a client is an address.
    pub client_header: Option<String>,
    pub sends_per_second: Option<NonZeroU32>,
    pub reads_per_second: Option<NonZeroU32>,
}

impl Quotas {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}
