//! Balances, nonces, code and storage.

use super::{Api, Reply};
use crate::{render::Json, rpc::Params};
use alloy_eips::BlockId;
use alloy_primitives::{B256, U256};
use flotilla_protocol::{Chain, Key};

impl Api {
    pub(super) async fn balance(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let (address, block) = (params.required(0)?, params.or_default(1)?);
        Ok(Json::of(&self.mirror.state(chain, block).await?.account(chain, address).await?.balance))
    }

    /// At `pending`, also counts the transactions that this gateway has acknowledged, as far as they run unbroken.
    pub(super) async fn nonce(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let (address, block): (_, BlockId) = (params.required(0)?, params.or_default(1)?);
        // Listed first: one that leaves this list is in the state by then.
        let waiting =
            if block.is_pending() { self.sender.acknowledged_nonces(chain, address) } else { Vec::new() };
        let used = self.mirror.state(chain, block).await?.account(chain, address).await?.nonce;
        let next = waiting.into_iter().fold(used, |next, nonce| next.saturating_add((nonce == next).into()));
        Ok(Json::quantity(next))
    }

    pub(super) async fn code(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let (address, block) = (params.required(0)?, params.or_default(1)?);
        Ok(Json::of(&self.mirror.state(chain, block).await?.code(chain, address).await?))
    }

    pub(super) async fn storage(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let key = Key::Storage(params.required(0)?, params.required::<U256>(1)?);
        let value = self.mirror.state(chain, params.or_default(2)?).await?.read(chain, key).await?;
        Ok(Json::of(&B256::from(value.as_word())))
    }
}
