//! Balances, nonces, code and storage.

use super::{Api, Reply, reads::arity};
use crate::{error::RpcError, message::Params, render::Json};
use alloy_eips::BlockId;
use alloy_primitives::{B256, U256};
use flotilla_protocol::{Chain, Key, Value};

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

    pub fn nonce(params: &Params) -> Result<Self, RpcError> {
        Self::of_account(params, |value| Json::quantity(value.as_account().nonce))
    }

    pub fn storage(params: &Params) -> Result<Self, RpcError> {
        let key = Key::Storage(params.required(0)?, storage_key(&params.required::<String>(1)?)?);
        Ok(Self { key, block: params.or_default(2)?, show: |value| Json::of(&B256::from(value.as_word())) })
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

impl Api {
    pub(super) async fn look_up(&self, chain: Chain, Lookup { key, block, show }: Lookup) -> Reply {
        Ok(show(self.mirror.state(chain, block).await?.read(chain, key).await?))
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
        let Lookup { key, show, .. } =
            parse(&params).ok().filter(|read| read.block.is_latest() || read.block.is_pending())?;
        self.mirror.held(chain, &key)?;
        match self.mirror.catch_up().await {
            Ok(()) => self.mirror.held(chain, &key).map(show).map(Ok),
            Err(error) => Some(Err(error)),
        }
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
