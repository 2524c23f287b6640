//! Verdicts on slots under the rules of releases before 0.4.0, which may have verified some of a slot's chains.

use crate::Packed;
use flotilla_protocol::Links;

/// They hashed all of a block's calls with one chain together. Every part must have been unpacked before.
pub(crate) fn links(parts: &[Packed]) -> Links {
    Links::of(parts.iter().map(|part| part.encoded.decode().expect("it has decoded before")))
}
