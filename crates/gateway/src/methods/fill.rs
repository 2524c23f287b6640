//! `eth_fillTransaction`. Without it viem downloads the latest block before each send, to learn the base fee.

use super::{Client, Polling, Reply, accounts::sender_of, calls::SIGNATURE_BYTES, next_nonce::quantity_in};
use crate::{
    clients::Charge,
    error::RpcError,
    message::{Params, parsed_bytes},
    render::Json,
};
use alloy_consensus::{SignableTransaction, TxEnvelope, TxType};
use alloy_eips::Encodable2718;
use alloy_primitives::{Bytes, Signature, TxKind, U256};
use alloy_rpc_types_eth::{TransactionInput, TransactionRequest};
use flotilla_protocol::{Chain, MAX_TX_BYTES, Refusal, TX_GAS_CAP};
use serde_json::json;
use std::sync::atomic::Ordering::Relaxed;

/// Where there are fewer tips than this to choose from, the gas limit varies too.
const FEW_TIPS: u128 = 1 << 16;
const GAS_LIMITS: u128 = 1 << 10;

impl Client {
    /// It makes the reads that a wallet would, so it counts this gateway's pending sends.
    pub(super) async fn fill_transaction(
        &self,
        url: Option<Chain>,
        params: Option<&str>,
        polling: Polling,
    ) -> Reply {
        let chain = url.ok_or(RpcError::NoChain)?;
        let (mut request, _charge) = self.request_in(params)?;
        super::calls::validate(&request, chain.id(self.api.chain_ids()))?;
        let kind = type_of(&request)?;
        let may_vary = request.gas_price.or(request.max_priority_fee_per_gas).is_none();
        let may_vary_gas = request.gas.is_none() && request.max_fee_per_gas.is_none();
        request.chain_id = Some(chain.id(self.api.chain_ids()));
        request = match self.priced(chain, request.clone(), kind, polling).await {
            // The fee can rise between the quote and the estimate, which may wait for a redo.
            Err(error) if error.says(&Refusal::FeeCapTooLow) => {
                self.priced(chain, request, kind, polling).await?
            }
            priced => priced?,
        };
        if request.nonce.is_none() {
            request.nonce = Some(quantity_in(&self.next_nonce(sender_of(chain, &request)?, polling).await?)?);
        }
        // A nonce that is given may be shared too: after a failure, viem's `nonceManager` repeats those in flight.
        if may_vary {
            vary(&mut request, self.api.fills.fetch_add(1, Relaxed).into(), may_vary_gas);
        }
        let unsigned = request.clone().build_typed_tx().or(Err(Refusal::UnsupportedType))?;
        let blank = Signature::new(U256::ZERO, U256::ZERO, false);
        let raw = Bytes::from(TxEnvelope::from(unsigned.into_signed(blank)).encoded_2718());
        if raw.len() + SIGNATURE_BYTES > MAX_TX_BYTES {
            return Err(Refusal::Oversized.into());
        }
        Ok(Json::of(&json!({ "raw": raw, "tx": request })))
    }

    /// The request with all but its nonce filled in.
    async fn priced(
        &self,
        chain: Chain,
        mut request: TransactionRequest,
        kind: TxType,
        polling: Polling,
    ) -> Result<TransactionRequest, RpcError> {
        fill_defaults(&mut request, kind, self.api.mirror.gas_price().await?.into())?;
        if request.gas.is_none() {
            let call = Json::of(&[&request]).to_string();
            let estimate = self.read(Some(chain), "eth_estimateGas", Some(&call), polling).await?;
            request.gas = Some(quantity_in(&estimate)?);
        }
        Ok(request)
    }

    fn request_in(&self, params: Option<&str>) -> Result<(TransactionRequest, Charge), RpcError> {
        // Hex doubles it, and some clients give both `data` and `input`.
        if params.is_some_and(|text| text.len() > 5 * MAX_TX_BYTES) {
            return Err(Refusal::Oversized.into());
        }
        let mut charge = self.connection.charge(0);
        charge.try_grow(params.map_or(0, parsed_bytes))?;
        let params = Params::parse(params)?;
        Ok((params.at_most(1).and(params.required(0))?, charge))
    }
}

/// Equal calls that get one nonce would be the same bytes, and each would take the one receipt for its own. So they
/// differ in what is never charged.
fn vary(request: &mut TransactionRequest, serial: u128, may_vary_gas: bool) {
    let tips = request.max_fee_per_gas.map_or(1, |cap| cap.saturating_add(1));
    request.max_priority_fee_per_gas = request.max_fee_per_gas.map(|_| serial % tips);
    if may_vary_gas && tips < FEW_TIPS {
        request.gas = request.gas.map(|gas| TX_GAS_CAP.min(gas + (serial / tips % GAS_LIMITS) as u64));
    }
}

/// The type that its fields need, which must be the one that it names, if any.
fn type_of(request: &TransactionRequest) -> Result<TxType, RpcError> {
    let named = request.transaction_type;
    let has_one_price =
        request.gas_price.is_some() || (matches!(named, Some(0 | 1)) && !request.has_eip1559_fields());
    let needed = match (has_one_price, request.authorization_list.is_some()) {
        (false, true) => TxType::Eip7702,
        (false, false) => TxType::Eip1559,
        (true, true) => {
            return Err(RpcError::invalid_params("both gasPrice and authorizationList specified"));
        }
        (true, false) if request.access_list.is_some() || named == Some(1) => TxType::Eip2930,
        (true, false) => TxType::Legacy,
    };
    match named.filter(|named| *named != needed as u8) {
        Some(named) => {
            Err(RpcError::InvalidParams(format!("the fields do not fit transaction type {named}")))
        }
        None => Ok(needed),
    }
}

/// The fee is the least that is taken now. Wallets add their own margin.
fn fill_defaults(request: &mut TransactionRequest, kind: TxType, base_fee: u128) -> Result<(), RpcError> {
    let input =
        std::mem::take(&mut request.input).try_into_unique_input().map_err(RpcError::invalid_params)?;
    (request.input, request.transaction_type) =
        (TransactionInput::new(input.unwrap_or_default()), Some(kind as u8));
    request.to.get_or_insert(TxKind::Create);
    request.value.get_or_insert_default();
    if kind != TxType::Legacy {
        request.access_list.get_or_insert_default();
    }
    if matches!(kind, TxType::Legacy | TxType::Eip2930) {
        request.gas_price.get_or_insert(base_fee);
    } else {
        let tip = *request.max_priority_fee_per_gas.get_or_insert(0);
        request.max_fee_per_gas.get_or_insert(base_fee.saturating_add(tip));
    }
    Ok(())
}
