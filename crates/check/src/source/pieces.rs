//! Fetches records and witnesses of any size, in calls that a gateway has room for.

use super::{Failure, Gateways, SourceError};
use alloy_primitives::{Bytes, U64};
use flotilla_protocol::{Chain, RECORD_PIECE_BYTES, Record, RecordHash, Slot, codec};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::json;

const PIECE_BYTES: u64 = RECORD_PIECE_BYTES as u64;
const METHOD_NOT_FOUND: i32 = -32601;
const LIMIT_EXCEEDED: i32 = -32005;

#[derive(Deserialize)]
struct Piece {
    hash: RecordHash,
    #[serde(default)]
    shards: U64,
    pieces: U64,
    bytes: Bytes,
}

fn decode<T: DeserializeOwned>(slot: U64, bytes: &[u8]) -> Result<T, SourceError> {
    codec::decode(bytes)
        .map_err(|error| SourceError { request: format!("slot {slot}"), cause: error.to_string() })
}

impl Gateways {
    /// A record with the blocks of some chains, each given with its id. All its blocks take `record_bytes`.
    pub fn record(
        &self,
        slot: Slot,
        record_bytes: u64,
        chains: &[(Chain, U64)],
    ) -> Result<Record, SourceError> {
        let slot = self.number(slot);
        if record_bytes <= PIECE_BYTES {
            return self.blocks(slot, &Vec::from_iter(chains.iter().map(|(_, id)| *id)));
        }
        // The header gives each block's size.
        let mut record = self.blocks(slot, &[])?;
        let mut groups = Vec::<(u64, Vec<U64>)>::new();
        for &(chain, id) in chains {
            let bytes = record.header.blocks.get(chain.index()).map_or(0, |block| block.bytes);
            match groups.last_mut() {
                _ if bytes > PIECE_BYTES => record.blocks.extend(self.large_block(slot, id)?.blocks),
                Some((sum, ids)) if *sum + bytes <= PIECE_BYTES => {
                    *sum += bytes;
                    ids.push(id);
                }
                _ => groups.push((bytes, vec![id])),
            }
        }
        for (_, ids) in groups {
            record.blocks.extend(self.blocks(slot, &ids)?.blocks);
        }
        Ok(record)
    }

    /// One chain's witness from each of its shards.
    pub fn witnesses(&self, slot: Slot, id: U64) -> Result<Vec<Bytes>, SourceError> {
        let slot = self.number(slot);
        match self.try_call::<Bytes>("flotilla_getWitness", json!([slot, id])) {
            Err(failure) if failure.object["code"] == LIMIT_EXCEEDED => {}
            whole => return decode(slot, &whole?),
        }
        let of_shard = |shard: u64| self.join("flotilla_getWitnessPiece", &[slot, id, U64::from(shard)]);
        let first = of_shard(0)?;
        let rest = (1..first.shards.to()).map(|shard| Ok(of_shard(shard)?.bytes));
        [Ok(first.bytes)].into_iter().chain(rest).collect()
    }

    fn blocks(&self, slot: U64, ids: &[U64]) -> Result<Record, SourceError> {
        decode(slot, &self.call::<Bytes>("flotilla_getRecord", json!([slot, ids]))?)
    }

    fn large_block(&self, slot: U64, id: U64) -> Result<Record, SourceError> {
        match self.join("flotilla_getRecordPiece", &[slot, id]) {
            // Gateways up to 0.4.0 give only whole blocks.
            Err(failure) if failure.object["code"] == METHOD_NOT_FOUND => self.blocks(slot, &[id]),
            joined => decode(slot, &joined?.bytes),
        }
    }

    /// The first piece, with the bytes of all. A piece's number follows `params`.
    fn join(&self, method: &str, params: &[U64]) -> Result<Piece, Failure> {
        let piece =
            |number: u64| self.try_call::<Piece>(method, json!([params, &[U64::from(number)]].concat()));
        let first = piece(0)?;
        let mut whole = Vec::from(first.bytes);
        for number in 1..first.pieces.to() {
            let Piece { hash, pieces, bytes, .. } = piece(number)?;
            if (hash, pieces) != (first.hash, first.pieces) {
                let (request, cause) = (method.into(), "the slot changed while it was being fetched".into());
                return Err(Failure { error: SourceError { request, cause }, object: json!(null) });
            }
            whole.extend_from_slice(&bytes);
        }
        Ok(Piece { bytes: whole.into(), ..first })
    }
}
