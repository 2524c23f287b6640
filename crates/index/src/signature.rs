//! An indexer's signature on an entry or a manifest, and so on every byte that a server reads through it. No I/O.
//!
//! It is stored as the name of a table with no files, which release 0.6.0 passes over.

use crate::run::Files;
use alloy_primitives::{Address, B256, Signature, hex};
use flotilla_protocol::{RecordHash, codec, recover_signer};
use serde::{Serialize, de::DeserializeOwned};

const PREFIX: &str = "signed:";

pub type Sign = dyn Fn(B256) -> Signature + Send + Sync;
/// The hash of each file's [tail](crate::sorted::File::tail), in order.
type Tails = Vec<Option<B256>>;

pub trait Manifest: Clone + Serialize + DeserializeOwned {
    const KIND: &str;

    fn files(&mut self) -> &mut Files;
}

fn digest<M: Manifest>(manifest: &M, network: RecordHash, tails: &Tails) -> B256 {
    codec::digest(M::KIND, &(network, manifest, tails))
}

pub fn add(manifest: &mut impl Manifest, network: RecordHash, sign: &Sign) {
    let tails = Vec::from_iter(manifest.files().values().flatten().map(|file| file.tail_hash));
    let signature = sign(digest(manifest, network, &tails)).as_bytes();
    let name = format!("{PREFIX}{}", hex::encode(codec::encode(&(&signature[..], tails))));
    manifest.files().insert(name, Vec::new());
}

/// Takes any signature out, and says whose it was.
pub fn remove(manifest: &mut impl Manifest, network: RecordHash) -> Option<Address> {
    let (name, _) = manifest.files().extract_if(.., |name, _| name.starts_with(PREFIX)).last()?;
    let (signature, tails): (Vec<u8>, Tails) =
        codec::decode(&hex::decode(&name[PREFIX.len()..]).ok()?).ok()?;
    let signer = recover_signer(&Signature::from_raw(&signature).ok()?, digest(manifest, network, &tails));
    manifest.files().values_mut().flatten().zip(tails).for_each(|(file, tail)| file.tail_hash = tail);
    signer
}
