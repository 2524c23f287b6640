//! The transactions that faults need. Each is entered in the history like any other.

use super::FaultError;
use crate::{
    history::{Answer, Class, Item, Outcome, Plan, SendId},
    keys::{Secret, Signer},
    population::RESERVE,
    run::{Answered, RpcFailure, Shared, blocking, http::Http, refusal_or_doubt},
    traffic::{Signed, Trade, Unsigned, swap},
    workload::Pool,
};
use alloy_primitives::{Address, Bytes};
use serde_json::{Value, json};
use std::sync::Arc;

/// A swap as large as any of the workload's, on its first named pool. Every later swap there then pays out
/// another amount, and hardly any more of them miss their limits.
pub async fn competing_swap(shared: &Arc<Shared>, turn: u64) -> Result<Bytes, FaultError> {
    let shared = shared.clone();
    blocking(move || {
        let trade = Trade {
            pool: busiest_pool(&shared),
            buy: turn.is_multiple_of(2),
            amount_in: RESERVE / 10_000,
            min_out: 0,
        };
        let to = shared.traffic.population.rival(turn).address;
        Ok(sign(&shared, turn, swap(trade, to))?.2.raw)
    })
    .await
}

pub fn poisoned_address(shared: &Shared, turn: u64) -> Address {
    Secret::derive("poison", (shared.header.origin_unix_us, turn)).wallet().address
}

pub async fn competing_poison(shared: &Arc<Shared>, turn: u64, to: Address) -> Result<Bytes, FaultError> {
    let shared = shared.clone();
    blocking(move || Ok(sign_poison(&shared, turn, to)?.2.raw)).await
}

fn sign_poison(shared: &Shared, turn: u64, to: Address) -> Result<(Http, SendId, Signed), FaultError> {
    sign(shared, turn, Unsigned::transfer(busiest_pool(shared).chain, to, 1))
}

pub async fn send_poison(shared: &Arc<Shared>, turn: u64, to: Address) -> Result<(), FaultError> {
    let shared = shared.clone();
    blocking(move || {
        let (http, id, signed) = sign_poison(&shared, turn, to)?;
        let outcome =
            match http.call::<Value>(Some(signed.home), "eth_sendRawTransactionSync", json!([signed.raw])) {
                Err(RpcFailure::Answered(error)) if refusal_or_doubt(&error) != Answered::Doubt => {
                    Outcome::Refused(error.message)
                }
                Err(failure) => Outcome::Unknown(failure.to_string()),
                Ok(_) => Outcome::Unknown("it executed".into()),
            };
        shared
            .progress
            .news
            .lock()
            .push(format!("{:6.1} s  the poison ends as {outcome:?}", shared.now() as f64 / 1e6));
        Ok(shared.history.write(&[Item::Answer(Answer { id, at: shared.now(), gateway: 0, outcome })])?)
    })
    .await
}

fn busiest_pool(shared: &Shared) -> Pool {
    let named = shared.traffic.workload.mixes().find_map(|mix| mix.pool);
    named.unwrap_or_else(|| Pool::ordinary(shared.traffic.users.all[0].home))
}

fn sign(shared: &Shared, turn: u64, unsigned: Unsigned) -> Result<(Http, SendId, Signed), FaultError> {
    let wallet = shared.traffic.population.rival(turn);
    let (http, _) = Http::first_answering(&shared.header.gateways)?;
    let nonce = http.nonces(unsigned.home, &[wallet.address])?[0];
    let (id, now) = (shared.extra_id(), shared.now());
    let signed = unsigned.sign(wallet, nonce, &mut Signer::new((shared.header.origin_unix_us, id)));
    shared.history.write(&[signed.sent(id, Class::Probe, Plan::Succeed, now, now)])?;
    Ok((http, id, signed))
}
