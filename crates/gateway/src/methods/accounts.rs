//! Balances, nonces, code and storage.

use super::{Api, Reply, next_nonce, reads::arity};
use crate::{error::RpcError, ledger::OwedNonces, limits, message::Params, mirror::State, render::Json};
use alloy_eips::BlockId;
use alloy_primitives::{Address, B256, U256};
use alloy_rpc_types_eth::TransactionRequest;
use flotilla_protocol::{Branch, Chain, Key, KeyStart, Refusal, Sender, StateReader, Value, nonce_key};
use std::{collections::BTreeMap, sync::Arc};

/// A read of one key.
pub(super) struct Lookup {
    key: Key,
    block: BlockId,
    show: fn(Value) -> Json,
}

impl Lookup {
    pub fn balance(params: &Params) -> Result<Self, RpcError> {
        Self::of_account(params, |value| Json::of(&value.as_account().balance))
    }

    fn nonce(params: &Params) -> Result<Self, RpcError> {
        Self::of_account(params, |value| Json::quantity(value.as_account().nonce))
    }

    pub fn storage(params: &Params) -> Result<Self, RpcError> {
        let key = Key::Storage(params.required(0)?, storage_key(&params.required::<String>(1)?)?);
        let show = |value: Value| Json::of(&B256::from(value.as_word()));
        Ok(Self { key, block: params.or_default(2)?, show })
    }

    fn of_account(params: &Params, show: fn(Value) -> Json) -> Result<Self, RpcError> {
        Ok(Self { key: Key::Account(params.required(0)?), block: params.or_default(1)?, show })
    }
}

/// As in geth, up to 64 digits, which are hex with or without `0x`.
pub(super) fn storage_key(text: &str) -> Result<U256, RpcError> {
    let digits = text.strip_prefix("0x").or(text.strip_prefix("0X")).unwrap_or(text);
    if digits.len() > 64 {
        return Err(RpcError::invalid_params("storage key too long (want at most 32 bytes)"));
    }
    let key = U256::from_str_radix(digits, 16).ok().filter(|_| !digits.contains('_'));
    key.ok_or_else(|| RpcError::invalid_params("invalid hex in storage key"))
}

/// The arguments of either method that gives a nonce.
pub(super) fn nonce_asked(home: Chain, method: &str, params: &Params) -> Result<(Sender, BlockId), RpcError> {
    let own = Sender::own(home, params.required(0)?);
    if method == next_nonce::OWN {
        return params.at_most(2).and(params.or_default(1)).map(|block| (own, block));
    }
    let key = params.required::<String>(1).and_then(|key| storage_key(&key));
    let key = key.map_err(|_| {
        RpcError::invalid_params("malformed nonce key: give it as a string of up to 64 hex digits")
    })?;
    params.at_most(3).and(params.or_default(2)).map(|block| (Sender { key: key.into(), ..own }, block))
}

/// Whose nonce a request would use.
pub(super) fn sender_of(home: Chain, request: &TransactionRequest) -> Result<Sender, Refusal> {
    let is_creation = request.to.is_none_or(|to| to.is_create());
    let key = request.access_list.as_ref().map_or(Ok(B256::ZERO), |list| nonce_key(list, is_creation))?;
    Ok(Sender { home, signer: request.from.unwrap_or_default(), key })
}

impl Api {
    pub(super) async fn look_up(&self, chain: Chain, Lookup { key, block, show }: Lookup) -> Reply {
        Ok(show(self.mirror.state(chain, block).await?.read(chain, key).await?))
    }

    pub(super) async fn storage_values(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let asked: BTreeMap<Address, Vec<String>> = params.required(0)?;
        if !(1..=limits::STORAGE_VALUES).contains(&asked.values().map(Vec::len).sum()) {
            return Err(RpcError::InvalidParams(format!(
                "ask for 1 to {} storage keys",
                limits::STORAGE_VALUES
            )));
        }
        let mut keys = Vec::new();
        for (address, slots) in asked {
            let of_account = slots.iter().map(|slot| Ok((chain, Key::Storage(address, storage_key(slot)?))));
            keys.push((address, of_account.collect::<Result<Vec<_>, RpcError>>()?));
        }
        let (mut state, mut values) =
            (self.mirror.state(chain, params.or_default(1)?).await?, BTreeMap::new());
        let cold = keys.iter().flat_map(|(_, keys)| keys).filter(|(_, key)| state.get(chain, key).is_none());
        state.load(cold.copied().collect()).await?;
        for (address, keys) in keys {
            let words: &mut Vec<_> = values.entry(address).or_default();
            for (_, key) in keys {
                words.push(B256::from(state.read(chain, key).await?.as_word()));
            }
        }
        Ok(Json::of(&values))
    }

    pub(super) async fn nonce(&self, (sender, block): (Sender, BlockId)) -> Reply {
        // It may ask which nonce to sign next. `cast` does so at `latest`.
        if block.is_pending() || block.is_latest() {
            return Box::pin(self.next_nonce(sender)).await.map(Json::quantity);
        }
        self.nonce_in(&mut self.mirror.state(sender.home, block).await?, sender).await.map(Json::quantity)
    }

    pub(super) async fn nonce_in(&self, state: &mut State, sender: Sender) -> Result<u64, RpcError> {
        let leaf = state.read(sender.home, sender.nonce_leaf()).await?;
        let account = state.account(sender.home, sender.signer).await?;
        let start = match self.mirror.params.key_start() {
            start @ KeyStart::OwnNonce if sender.is_keyed() => {
                start.under(self.mirror.env(state.slot).await?.rules)
            }
            start => start,
        };
        Ok(sender.next_nonce_in(start, &account, &leaf))
    }

    /// A revoked transaction runs before its signer's new ones, unless it is dropped. So only the redo can tell.
    async fn next_nonce(&self, sender: Sender) -> Result<u64, RpcError> {
        let read = || async {
            self.nonce_in(&mut self.mirror.state(sender.home, BlockId::pending()).await?, sender).await
        };
        let (nonce, owed) = self.with_owed(read).await?;
        let Some(owed) = owed else { return Ok(nonce) };
        let start = self.mirror.params.key_start();
        let is_owed = self.workers.run(move || Ok(owed.reaches(sender, start, nonce))).await?;
        if is_owed { Err(RpcError::NonceOwed) } else { Ok(nonce) }
    }

    /// A read of the newest state, and what a redo may have owed then.
    pub(super) async fn with_owed<T, F: Future<Output = Result<T, RpcError>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<(T, Option<Arc<OwedNonces>>), RpcError> {
        loop {
            // The ledger runs ahead of the state, so it is asked first.
            let before = self.mirror.ledger().map(|ledger| (ledger.open_env().branch, ledger.owed_nonces()));
            let value = read().await?;
            let now = self.mirror.ledger()?.open_env().branch;
            if let Some((_, owed)) = before.ok().filter(|(branch, _)| *branch == now) {
                return Ok((value, owed));
            }
        }
    }

    /// The current branch, unless it has a redo to finish.
    pub(super) fn settled_branch(&self) -> Option<Branch> {
        self.mirror.ledger().ok().filter(|ledger| !ledger.is_redoing()).map(|ledger| ledger.open_env().branch)
    }

    /// Answers a read of one key at `latest` or `pending` if the key is in memory. That takes so little that it needs no turn,
    /// task or timer of its own, which would cost several times as much.
    pub(super) async fn look_up_held(
        &self,
        chain: Chain,
        method: &str,
        params: Option<&str>,
    ) -> Option<Reply> {
        let parse = match method {
            "eth_getBalance" => Lookup::balance,
            "eth_getTransactionCount" => Lookup::nonce,
            "eth_getStorageAt" => Lookup::storage,
            _ => return None,
        };
        let params = Params::parse(params).ok()?;
        params.at_most(arity(method)?).ok()?;
        let is_next_nonce = method == next_nonce::OWN;
        let Lookup { key, show, .. } =
            parse(&params).ok().filter(|read| read.block.is_latest() || read.block.is_pending())?;
        self.mirror.held(chain, &key)?;
        let branch = if is_next_nonce { Some(self.settled_branch()?) } else { None };
        if let Err(error) = self.mirror.catch_up().await {
            return Some(Err(error));
        }
        let value = self.mirror.held(chain, &key)?;
        (!is_next_nonce || self.settled_branch() == branch).then(|| Ok(show(value)))
    }

    pub(super) async fn code(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let (address, block) = (params.required(0)?, params.or_default(1)?);
        let mut state = self.mirror.state(chain, block).await?;
        Ok(Json::of(&match self.mirror.env(state.slot).await?.rules.built_in_code(&address) {
            Some(code) => code,
            None => state.code(chain, address).await?,
        }))
    }
}
