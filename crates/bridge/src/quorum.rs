//! Asking the attesters. Any two of them may be silent, or say anything.

use crate::{
    Error, Key, Result,
    rpc::{PATIENCE, agent, retrying},
};
use alloy_primitives::{Address, B256, Bytes, Signature};
use flotilla_protocol::recover_signer;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    collections::BTreeMap,
    iter,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

pub const ATTESTERS: usize = 5;
pub const QUORUM: usize = 3;

#[derive(Serialize, Deserialize)]
pub struct Attestation {
    /// ABI-encoded.
    pub statement: Bytes,
    pub signature: Bytes,
}

impl Attestation {
    pub fn new(statement: Bytes, digest: B256, key: &Key) -> Self {
        Self { statement, signature: key.sign(digest).as_bytes().into() }
    }
}

/// It takes only the form that the contracts take.
pub fn signer(signature: &[u8], digest: B256) -> Option<Address> {
    recover_signer(&Signature::from_raw(signature).ok()?, digest).filter(|_| matches!(signature[64], 27 | 28))
}

/// Asks all at once, and gives the replies as they come. A broken connection is tried again.
pub fn ask<T: DeserializeOwned + Send + 'static>(
    urls: &[String],
    path: &str,
) -> mpsc::Receiver<Result<T, String>> {
    let (sender, replies) = mpsc::channel();
    for (number, url) in urls.iter().enumerate() {
        let (sender, url) = (sender.clone(), format!("{}/{path}", url.trim_end_matches('/')));
        let get = move || -> Result<T, Box<dyn std::error::Error>> {
            let fetch = || agent().get(&url).call()?.body_mut().with_config().limit(4096).read_to_string();
            let text = retrying(PATIENCE, fetch, |error| matches!(error, ureq::Error::Io(_)))?;
            serde_json::from_str(&text).or(Err(text.into()))
        };
        thread::spawn(move || _ = sender.send(get().map_err(|error| format!("attester {number}: {error}"))));
    }
    replies
}

/// The replies that come in time. Those that follow stay in the channel.
pub fn prompt<T>(replies: &mpsc::Receiver<Result<T, String>>, patience: Duration) -> impl Iterator<Item = T> {
    let until = Instant::now() + patience;
    iter::from_fn(move || replies.recv_timeout(until.saturating_duration_since(Instant::now())).ok())
        .flatten()
}

/// The first statement that three attesters have signed, with their signatures in the order of their addresses.
pub fn agree(
    replies: impl IntoIterator<Item = Result<Attestation, String>>,
    digest: impl Fn(&[u8]) -> Option<B256>,
    is_attester: impl Fn(Address) -> Result<bool>,
) -> Result<(Bytes, [Bytes; QUORUM])> {
    let (mut signed, mut failures) = (BTreeMap::<Bytes, BTreeMap<Address, Bytes>>::new(), Vec::new());
    for reply in replies {
        let Ok(Attestation { statement, signature }) = reply.map_err(|failure| failures.push(failure)) else {
            continue;
        };
        match digest(&statement).and_then(|digest| signer(&signature, digest)) {
            Some(signer) if is_attester(signer)? => {
                let signatures = signed.entry(statement.clone()).or_default();
                signatures.insert(signer, signature);
                if let Ok(signatures) = Vec::from_iter(signatures.values().cloned()).try_into() {
                    return Ok((statement, signatures));
                }
            }
            _ => failures.push("a signature is not an attester's, or is for another round".into()),
        }
    }
    failures.extend((signed.len() > 1).then(|| "they signed different things".into()));
    Err(Error::NoQuorum(failures.join("; ")))
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloy_primitives::keccak256;

    fn key(number: u8) -> Key {
        B256::repeat_byte(number).to_string().parse().unwrap()
    }

    /// Keys 1 to 5 are the attesters'.
    fn agreed(replies: &[(u8, &'static str)]) -> Result<(Bytes, [Bytes; QUORUM])> {
        let attest = |&(number, text): &(u8, &'static str)| {
            Ok(Attestation::new(text.into(), keccak256(text), &key(number)))
        };
        let replies = [Err("down".into())].into_iter().chain(replies.iter().map(attest));
        agree(
            replies,
            |text| Some(keccak256(text)),
            |signer| Ok((1..=5).any(|number| key(number).address() == signer)),
        )
    }

    #[test]
    fn repeats_strangers_and_other_statements_do_not_count() {
        let mut replies = vec![(4, "false"), (1, "true"), (1, "true"), (6, "true"), (2, "true")];
        assert!(matches!(agreed(&replies), Err(Error::NoQuorum(_))));
        replies.push((3, "true"));
        let (statement, signatures) = agreed(&replies).unwrap();
        let signers = signatures.map(|bytes| signer(&bytes, keccak256(&statement)));
        let mut expected = [1, 2, 3].map(|number| Some(key(number).address()));
        expected.sort();
        assert_eq!((&statement[..], signers), (&b"true"[..], expected));
    }
}
