//! `bridge.json`, which says where a bridge is and which contracts it has.

use alloy_primitives::Address;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// It is written first, so a later one is refused before its new keys are. 0.4.0 cannot read a file that has it.
    #[serde(default, skip_serializing_if = "Version::is_first")]
    pub version: Version,
    pub portal: Address,
    pub ethereum: String,
    /// A gateway or a follower.
    pub gateway: String,
    pub attesters: Vec<String>,
}

/// Of the file, and of the contracts that it names, which never change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub enum Version {
    /// What 0.4.0 deployed.
    #[default]
    V1 = 1,
    /// What 0.5.0 deployed.
    V2 = 2,
    V3 = 3,
}

impl Version {
    /// What this release deploys.
    pub const NEWEST: Self = Self::V3;

    fn is_first(&self) -> bool {
        *self == Self::V1
    }
}

impl TryFrom<u64> for Version {
    type Error = crate::Error;

    fn try_from(number: u64) -> crate::Result<Self> {
        match number {
            1 => Ok(Self::V1),
            2 => Ok(Self::V2),
            3 => Ok(Self::V3),
            _ => Err(crate::Error::UnknownVersion(number)),
        }
    }
}

impl From<Version> for u64 {
    fn from(version: Version) -> Self {
        version as Self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(first_keys: &str) -> String {
        format!(r#"{{{first_keys}"portal":"{}","ethereum":"e","gateway":"g","attesters":[]}}"#, Address::ZERO)
    }

    #[test]
    fn each_version_is_written_as_it_was_read() {
        for (text, version) in
            [("", Version::V1), (r#""version":2,"#, Version::V2), (r#""version":3,"#, Version::V3)]
        {
            let text = file(text);
            let config: Config = serde_json::from_str(&text).unwrap();
            assert_eq!((config.version, serde_json::to_string(&config).unwrap()), (version, text));
        }
    }

    #[test]
    fn a_later_version_is_refused_by_name() {
        let refusal = serde_json::from_str::<Config>(&file(r#""version":4,"new":0,"#)).err().unwrap();
        assert!(
            refusal.to_string().contains("has version 4, and this release knows only 1 to 3"),
            "{refusal}"
        );
    }
}
