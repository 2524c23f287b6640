//! The `[quotas]` table of a cluster's config.

use serde::{Deserialize, Deserializer, Serialize, de::Error};
use std::num::NonZeroU32;

/// What one client may ask of each gateway. A rate that is left out has no limit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quotas {
    /// The header in which a proxy names the client. Without it, a client is an address.
    #[serde(default, deserialize_with = "header_name")]
    pub client_header: Option<String>,
    pub sends_per_second: Option<NonZeroU32>,
    pub reads_per_second: Option<NonZeroU32>,
}

fn header_name<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<String>, D::Error> {
    Option::<String>::deserialize(deserializer)?
        .as_deref()
        .map(Quotas::header_name)
        .transpose()
        .map_err(D::Error::custom)
}

impl Quotas {
    pub fn header_name(name: &str) -> Result<String, &'static str> {
        let is_name =
            !name.is_empty() && name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it));
        is_name.then(|| name.into()).ok_or("`client_header` must be a header's name")
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}
