//! A stored object: its format's version, an encoded value, and the BLAKE3 hash of both.

use flotilla_protocol::codec::{self, DecodeError};
use serde::{Serialize, de::DeserializeOwned};

const VERSION: u8 = 1;

pub fn wrap(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = vec![VERSION];
    codec::encode_into(value, &mut bytes);
    bytes.extend(codec::hash_bytes(&bytes));
    bytes
}

/// `None` if it is damaged.
pub fn unwrap<T: DeserializeOwned>(object: &[u8]) -> Option<Result<T, DecodeError>> {
    let (bytes, _) =
        object.split_last_chunk::<32>().filter(|(bytes, hash)| codec::hash_bytes(bytes) == **hash)?;
    Some(match bytes.split_first()? {
        (&VERSION, value) => codec::decode(value),
        (&other, _) => Err(DecodeError::Version(other)),
    })
}
