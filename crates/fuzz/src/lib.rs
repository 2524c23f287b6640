//! Fuzz targets for everything that Flotilla decodes. `tests/fuzz` runs them under libFuzzer.
//!
//! No input may make a target panic, hang or exhaust memory, and some targets also check what was accepted.
//! Where compression or a hash would stop nearly every input at the door, the target applies it itself.

mod archive;
mod cluster;
mod files;
#[path = "../../verifier/tests/records/fixture.rs"]
mod fixture;
mod frames;
mod messages;
mod outside;
mod records;
mod rpc;
mod socket;

pub struct Target {
    pub name: &'static str,
    /// True inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// Returns whether the input got past the decoder.
    pub run: fn(&[u8]) -> bool,
}

pub const TARGETS: &[Target] = &[
    records::PART,
    records::BLOCK,
    records::RECORD,
    records::WITNESS,
    records::SEGMENT,
    records::ROOTS,
    frames::SHARES,
    frames::STREAM_RECORDS,
    frames::ACKS,
    frames::EXTRACT,
    outside::PUBLISHED_SLOT,
    outside::PROGRESS,
    outside::DUMP,
    outside::NONCE_KEY,
    archive::ARCHIVED_RECORD,
    archive::ANCHOR,
    archive::SNAPSHOT,
    archive::HISTORY_INDEX,
    socket::SOCKET,
    rpc::CURSOR,
    rpc::RPC,
    messages::RAFT,
    messages::WIRE,
    messages::STREAM,
    messages::MESSAGE,
    files::JOURNAL,
    files::STORE,
    files::HISTORY,
    files::WORKLOAD,
];

/// Lets an input's first byte choose among `count` things, and gives the rest.
fn choose(input: &[u8], count: usize) -> (usize, &[u8]) {
    input.split_first().map_or((0, input), |(first, rest)| (usize::from(*first) % count, rest))
}

/// The input that chooses thing number `choice`.
fn choosing(choice: usize, rest: &[u8]) -> Vec<u8> {
    [&[u8::try_from(choice).expect("there are few choices")], rest].concat()
}
