//! What lets anyone verify the network: witnesses, proofs and the genesis.

use super::{
    Api, Reply,
    accounts::storage_key,
    record_pieces::{no_such_piece, render_piece},
};
use crate::{
    block::{SlotHeader, Stage},
    clients::hold,
    error::RpcError,
    message::Params,
    render::Json,
};
use alloy_primitives::{Address, B256, Bytes, U64, U256};
use flotilla_protocol::{
    Chain, Key, Shard, Slot, codec,
    rpc::shard::{PIECE_BYTES, Prove, ShardError, Witness},
};
use flotilla_trie::{Accesses, combine};
use flotilla_view::FetchError;
use serde::Serialize;
use serde_json::{json, value::RawValue};
use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    path::PathBuf,
    time::Duration,
};

const FINALITY_POLL: Duration = Duration::from_millis(50);

/// The JSON files from which chain nodes made slot 0. They can be large, so they are read only when asked for.
#[derive(Clone, Debug)]
pub struct GenesisFiles {
    pub genesis: PathBuf,
    pub population: PathBuf,
}

#[derive(Serialize)]
struct GenesisReply {
    params: flotilla_protocol::Params,
    genesis: Box<RawValue>,
    population: Box<RawValue>,
}

#[derive(Serialize)]
struct GenesisBytes {
    params: flotilla_protocol::Params,
    population: Box<RawValue>,
    bytes: Bytes,
}

fn unreadable(error: io::Error) -> RpcError {
    RpcError::unavailable(format!("this gateway cannot read the genesis: {error}"))
}

fn read_json(path: PathBuf) -> Result<Box<RawValue>, RpcError> {
    fs::read_to_string(path).and_then(|text| Ok(RawValue::from_string(text)?)).map_err(unreadable)
}

impl Api {
    /// The sealed slot that the first argument names.
    pub(super) async fn sealed_header(&self, params: &Params<'_>) -> Result<Option<SlotHeader>, RpcError> {
        let slot = self.mirror.resolve_sealed(params.required(0)?).await?;
        Ok(self.mirror.header(slot).await?.filter(|header| header.stage != Stage::Open))
    }

    /// What to ask each shard for, of the slot and the chain that the first arguments name.
    async fn witness_requests(&self, params: &Params<'_>) -> Result<Option<Vec<Witness>>, RpcError> {
        let chain = self.chain_with_id(params.required(1)?)?;
        let Some(header) = self.sealed_header(params).await?.filter(|header| header.slot() > 0) else {
            return Ok(None);
        };
        let (slot, record) = (header.slot(), header.hash);
        let shards = self.mirror.shards()?.witnessed_in(chain, slot);
        Ok(Some(shards.map(|shard| Witness { shard, slot, record }).collect()))
    }

    pub(super) async fn witness_piece(&self, params: &Params<'_>) -> Reply {
        let (shard, number) = (params.required::<U64>(2)?.to::<usize>(), params.required::<U64>(3)?.to());
        let Some(requests) = self.witness_requests(params).await? else { return Ok(Json::null()) };
        let shards = requests.len();
        let &request = requests.get(shard).ok_or_else(|| RpcError::invalid_params("no such shard"))?;
        // The piece, and that in hex.
        hold(3 * PIECE_BYTES)?;
        let piece = self
            .mirror
            .shards()?
            .witness_piece(&request, number)
            .await
            .map_err(|error| self.no_witness(error))?;
        self.workers.run(move || Ok(render_piece(request.record, Some(shards), &piece))).await
    }

    pub(super) async fn witness(&self, params: &Params<'_>) -> Reply {
        let Some(requests) = self.witness_requests(params).await? else { return Ok(Json::null()) };
        hold(PIECE_BYTES)?;
        let (shards, mut witnesses) = (self.mirror.shards()?, Vec::new());
        for request in requests {
            // The witness, its encoding, and that in hex.
            hold(
                shards
                    .witness_bytes(&request)
                    .await
                    .map_err(|error| self.no_witness(error))?
                    .saturating_mul(4),
            )?;
            witnesses.push(shards.witness(&request, &[]).await.map_err(|error| self.no_witness(error))?.0);
        }
        self.workers.run(move || Ok(Json::long_data(&codec::encode(&witnesses)))).await
    }

    fn genesis_files(&self) -> Result<GenesisFiles, RpcError> {
        self.genesis.clone().ok_or_else(|| unreadable(io::ErrorKind::NotFound.into()))
    }

    /// A genesis can be too large for one reply.
    pub(super) async fn genesis_bytes(&self, params: &Params<'_>) -> Reply {
        let (offset, length) = (params.required::<U64>(0)?.to(), params.required::<U64>(1)?.to::<usize>());
        if length > PIECE_BYTES {
            return Err(RpcError::InvalidParams(format!("at most {PIECE_BYTES} bytes are given at a time")));
        }
        // The bytes, their hex, and the reply.
        hold(5 * length)?;
        let (files, params) = (self.genesis_files()?, self.mirror.params.clone());
        let reply = move || {
            let (mut file, mut bytes) =
                (File::open(files.genesis).map_err(unreadable)?, Vec::with_capacity(length));
            file.seek(SeekFrom::Start(offset)).map_err(RpcError::invalid_params)?;
            file.take(length as u64).read_to_end(&mut bytes).map_err(unreadable)?;
            Ok(Json::of(&GenesisBytes {
                params,
                population: read_json(files.population)?,
                bytes: bytes.into(),
            }))
        };
        self.workers.run(reply).await
    }

    pub(super) async fn genesis(&self) -> Reply {
        let files = self.genesis_files()?;
        hold(2 * fs::metadata(&files.genesis).map_err(unreadable)?.len() as usize)?;
        let params = self.mirror.params.clone();
        let reply = move || {
            let (genesis, population) = (read_json(files.genesis)?, read_json(files.population)?);
            Ok(Json::of(&GenesisReply { params, genesis, population }))
        };
        self.workers.run(reply).await
    }

    pub(super) async fn proof(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let (address, words): (Address, Vec<String>) = (params.required(0)?, params.required(1)?);
        let words: Vec<_> = words.iter().map(|word| storage_key(word)).collect::<Result<_, _>>()?;
        if words.len() >= Prove::MOST_KEYS {
            let most = Prove::MOST_KEYS - 1;
            return Err(RpcError::InvalidParams(format!("a proof has at most {most} storage keys")));
        }
        let slot = self.mirror.resolve(params.required(2)?).await?;
        let root = self.final_root(chain, slot).await?;

        let storage = words.iter().map(|word| Key::Storage(address, *word));
        let keys = Vec::from_iter(storage.chain([Key::Account(address)]));
        let accesses = Accesses::reading(&keys);
        let witnesses = self.mirror.source.prove(chain, keys, slot).await?;
        let number = self.mirror.number(slot);
        let check = move || {
            let verify =
                |(shard, witness): &(Shard, Bytes)| flotilla_trie::verify(*shard, witness, &accesses);
            let read =
                witnesses.iter().map(verify).collect::<Result<Vec<_>, _>>().map_err(RpcError::unavailable)?;
            if combine(&Vec::from_iter(read.iter().map(|read| read.before))) != root {
                return Err(RpcError::unavailable("the stored state gave a false proof"));
            }

            let values: HashMap<_, _> = read.into_iter().flat_map(|read| read.old).collect();
            let account = values[&Key::Account(address)].as_account();
            let item = |word: &U256| json!({ "key": B256::from(*word), "value": values[&Key::Storage(address, *word)].as_word() });
            Ok(Json::of(&json!({
                "address": address,
                "balance": account.balance,
                "nonce": U64::from(account.nonce),
                "codeHash": account.evm_code_hash(),
                "storage": Vec::from_iter(words.iter().map(item)),
                "slot": U64::from(number),
                "stateRoot": root,
                "proof": Vec::from_iter(witnesses.iter().map(|(_, witness)| witness)),
            })))
        };
        self.workers.reply(check).await
    }

    /// Chain nodes prove only what they have stored, so a verified slot must become final first.
    async fn final_root(&self, chain: Chain, slot: Slot) -> Result<B256, RpcError> {
        let header = self.mirror.header(slot).await?.ok_or(RpcError::UnknownBlock)?;
        match header.roots_of(chain) {
            None => {
                Err(RpcError::Execution(format!("slot {} is not verified yet", self.mirror.number(slot))))
            }
            Some(roots) if header.stage == Stage::Final => Ok(roots.after),
            Some(_) => Err(RpcError::Unfinal(slot)),
        }
    }

    /// Waits while a slot is verified but not final. Says whether it is final, since a reorg ends the wait too.
    pub(super) async fn await_finality(&self, slot: Slot) -> Result<bool, RpcError> {
        loop {
            let at = self.mirror.ledger()?.heights();
            if slot <= at.finalized || at.verified < slot {
                return Ok(slot <= at.finalized);
            }
            tokio::time::sleep(FINALITY_POLL).await;
        }
    }

    fn no_witness(&self, error: FetchError) -> RpcError {
        match error {
            FetchError::Refused { error: ShardError::Pruned { oldest }, .. } => RpcError::Execution(format!(
                "witnesses are kept from slot {}: `flotilla verify --gateway` rebuilds older ones",
                self.mirror.number(oldest)
            )),
            FetchError::Refused { error: ShardError::TooLarge, .. } => no_such_piece(),
            error => error.into(),
        }
    }
}
