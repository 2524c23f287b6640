//! The encoding of messages between nodes: postbag, in which every field and variant is tagged with its name.
//!
//! A reader skips the fields that it does not know, and gives those that are missing their `#[serde(default)]`. So a
//! release may add or drop a field that older ones can do without. Any other change needs a new [version](crate::VERSIONS).
//! No record is hashed or stored in this encoding: that is [`flotilla_protocol::codec`]'s job.

use bytes::Bytes;
use flotilla_protocol::{
    codec::DecodeError,
    meter::{self, Work},
};
use postbag::cfg::{Full, Version};
use serde::{Serialize, de::DeserializeOwned};

const FORMAT: Full = Full::new().with_version(Version::Postbag1).with_header(false);

pub fn encode<T: Serialize + ?Sized>(message: &T) -> Bytes {
    let mut bytes = Vec::with_capacity(128);
    postbag::serialize(FORMAT, &mut bytes, message).expect("messages always serialise");
    bytes.into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    meter::count(Work::DecodedBytes, bytes.len());
    postbag::from_slice(FORMAT, bytes).map_err(DecodeError::malformed)
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde::Deserialize;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Older {
        slot: u64,
        found: Option<Option<()>>,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Newer {
        #[serde(default)]
        zones: Vec<String>,
        found: Option<Option<()>>,
        slot: u64,
    }

    const OLDER: Older = Older { slot: 300, found: Some(None) };

    #[test]
    fn releases_that_differ_by_a_field_read_each_other() {
        let newer = |zones| Newer { zones, found: Some(None), slot: 300 };
        assert_eq!(decode(&encode(&[newer(vec!["east".into()]), newer(vec![])])), Ok([OLDER, OLDER]));
        assert_eq!(decode(&encode(&OLDER)), Ok(newer(vec![])));
    }

    #[test]
    fn the_bytes_are_pinned() {
        assert_eq!(encode(&Ok::<_, ()>(OLDER)), b"\x82Ok\x11\x04slot\x02\xac\x02\x05found\x02\x01\x00"[..]);
    }
}
