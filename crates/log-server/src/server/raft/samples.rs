//! Raft's messages for fuzzing. They are only decoded, since one that a voter obeyed could name any address.

use super::{
    SnapshotMeta, Types,
    appends::Append,
    farewell::Leave,
    handover::GetFitness,
    network::{Canvass, Install, Transfer},
    standing::{GetEntries, GetStanding, Warn},
    tally::Tally,
};
use bytes::Bytes;
use flotilla_log::ledger::Ledger;
use flotilla_net::{Peer, tagged};
use flotilla_protocol::{Params, codec, rpc::Request};
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use serde::{Serialize, de::DeserializeOwned};
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(60);

/// Whether the bytes are any request, answer or snapshot. It panics unless what it accepts survives being passed on.
pub fn is_raft_message(bytes: &[u8]) -> bool {
    let ledger = Ledger::decode(bytes).map(|ledger| Ledger::decode(&ledger.encode()).unwrap());
    let calls = [
        is_call::<Append>,
        is_call::<Canvass>,
        is_call::<Install>,
        is_call::<Transfer>,
        is_call::<GetFitness>,
        is_call::<GetEntries>,
        is_call::<Warn>,
        is_call::<Leave>,
        // Its answer is empty, which any bytes decode as.
        is::<Tally>,
    ];
    calls.map(|is_call| is_call(bytes)).contains(&true) || ledger.is_ok()
}

fn is_call<R: Request>(bytes: &[u8]) -> bool {
    is::<R>(bytes) | is::<R::Response>(bytes)
}

fn is<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> bool {
    tagged::decode(bytes).map(|message: T| tagged::decode::<T>(&tagged::encode(&message)).unwrap()).is_ok()
}

/// Has the fields of several requests. Each skips the others'.
#[derive(Serialize)]
struct Fields<R> {
    request: R,
    binding: bool,
    is_behind_another: bool,
}

fn with_request(request: impl Serialize) -> Bytes {
    tagged::encode(&Fields { request, binding: true, is_behind_another: true })
}

#[derive(Serialize)]
#[serde(transparent)]
struct Packed(#[serde(with = "codec::packed")] AppendEntriesRequest<Types>);

/// Made of what another voter learns from this one, whose log must be growing.
pub async fn sample_raft_messages(voter: &Peer, params: Params) -> Vec<Bytes> {
    let (standing, entries) = loop {
        let standing = voter.call(&GetStanding, PATIENCE).await.unwrap();
        tokio::time::sleep(Duration::from_millis(2 * params.slot_ms)).await;
        let Some(last) = standing.last() else { continue };
        let (entries, _) = voter.call(&GetEntries(last), PATIENCE).await.unwrap();
        if !entries.is_empty() {
            break (standing, entries);
        }
    };
    let (vote, last) = (standing.vote, standing.last());
    let ledger = Bytes::from(Ledger::genesis(params, standing.configuration.nodes.clone()).encode());
    vec![
        tagged::encode(&standing),
        tagged::encode(&(&entries, last)),
        tagged::encode(&(vote, SnapshotMeta::default(), &ledger)),
        tagged::encode(&TransferLeaderRequest::<Types>::new(vote, 1, last)),
        with_request(VoteRequest::<Types>::new(vote, last)),
        with_request(Packed(AppendEntriesRequest { vote, prev_log_id: last, entries, leader_commit: last })),
        ledger,
    ]
}
