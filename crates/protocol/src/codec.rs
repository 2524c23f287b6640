//! The encoding of all that is hashed or stored, apart from a [`Part`](crate::Part): a version byte, then postcard.
//!
//! It never changes, since every record's hash depends on it. It is positional, so a type may gain variants at its end,
//! and nothing else. Messages between nodes have a tagged encoding instead. Fixed types that they carry in numbers
//! serialise as tuples, or are [`packed`], which spares them the tags.

use crate::meter::{self, Work};
use alloy_primitives::B256;
use serde::{Serialize, de::DeserializeOwned};

/// The first byte of everything that [`encode`] writes.
pub const FORMAT_VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("format version {0} is not supported; this release reads version {FORMAT_VERSION}")]
    Version(u8),
    #[error("a part is in version {0} of its format; this release reads version {v}", v = crate::PART_VERSION)]
    PartVersion(u8),
    #[error("malformed data: {0}")]
    Malformed(String),
    #[error("{0} bytes follow the end of the data")]
    Trailing(usize),
}

impl DecodeError {
    pub fn malformed(cause: impl ToString) -> Self {
        Self::Malformed(cause.to_string())
    }
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(64);
    encode_into(value, &mut bytes);
    bytes
}

/// Appends what [`encode`] gives.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    bytes.push(FORMAT_VERSION);
    postcard::to_io(value, bytes).expect("protocol types always serialise");
}

/// The length of what [`encode`] gives.
pub fn encoded_len<T: Serialize + ?Sized>(value: &T) -> usize {
    let counter = postcard::ser_flavors::Size::default();
    1 + postcard::serialize_with_flavor(value, counter).expect("protocol types always serialise")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    meter::count(Work::DecodedBytes, bytes.len());
    match postcard::take_from_bytes(strip_version(bytes)?).map_err(DecodeError::malformed)? {
        (value, []) => Ok(value),
        (_, rest) => Err(DecodeError::Trailing(rest.len())),
    }
}

/// What follows the version byte, if the version is supported.
pub fn strip_version(bytes: &[u8]) -> Result<&[u8], DecodeError> {
    match bytes {
        [FORMAT_VERSION, body @ ..] => Ok(body),
        [version, ..] => Err(DecodeError::Version(*version)),
        [] => Err(DecodeError::malformed("empty")),
    }
}

/// BLAKE3 of a value's encoding. The domain keeps hashes of different kinds of value apart.
pub fn digest<T: Serialize + ?Sized>(domain: &str, value: &T) -> B256 {
    hash_bytes(&encode(&(domain, value)))
}

pub fn hash_bytes(bytes: &[u8]) -> B256 {
    meter::count(Work::HashedBytes, bytes.len());
    B256::new(blake3::hash(bytes).into())
}

/// Encodes an EVM word without its leading zero bytes. Use as `#[serde(with = "codec::word")]`.
pub mod word {
    use alloy_primitives::U256;
    use serde::{
        Deserializer, Serializer,
        de::{Error, Visitor},
    };

    pub fn serialize<S: Serializer>(word: &U256, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&word.to_be_bytes::<32>()[32 - word.byte_len()..])
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<U256, D::Error> {
        deserializer.deserialize_bytes(Word)
    }

    struct Word;

    impl Visitor<'_> for Word {
        type Value = U256;

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            f.write_str("a word's bytes")
        }

        fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<U256, E> {
            U256::try_from_be_slice(bytes).ok_or_else(|| E::custom("a word has at most 32 bytes"))
        }
    }
}

/// Gives a message's field as the bytes of [`encode`]. Use as `#[serde(with = "codec::packed")]`.
pub mod packed {
    use serde::{
        Deserialize, Deserializer, Serialize, Serializer,
        de::{DeserializeOwned, Error},
    };
    use std::cell::Cell;

    const KEPT_BYTES: usize = 256 << 10;

    thread_local! {
        static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
    }

    pub fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = SCRATCH.take();
        bytes.clear();
        super::encode_into(value, &mut bytes);
        let serialized = serializer.serialize_bytes(&bytes);
        if bytes.capacity() <= KEPT_BYTES {
            SCRATCH.set(bytes);
        }
        serialized
    }

    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        super::decode(&bytes::Bytes::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}
