//! The transactions that faults need. Each is entered in the history like any other.

use super::FaultError;
use crate::{
    history::{Answer, Class, Item, Outcome, Plan, SendId},
    keys::{Secret, Signer},
    population::RESERVE,
    run::{Answered, ReplyError, RpcFailure, Shared, WireReceipt, blocking, http::Http, refusal_or_doubt},
    traffic::{Signed, Trade, Unsigned, swap},
    workload::Pool,
};
use alloy_primitives::{Address, Bytes};
use flotilla_protocol::Refusal;
use serde_json::json;
use std::{sync::Arc, time::Duration};

const POISON_ATTEMPTS: u32 = 10;
const RESEND_DELAY: Duration = Duration::from_millis(500);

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
        Ok(sign(&shared, turn, swap(trade, to), Plan::Compete)?.2.raw)
    })
    .await
}

pub fn poisoned_address(shared: &Shared, turn: u64) -> Address {
    Secret::derive("poison", (shared.header.origin_unix_us, turn)).wallet().address
}

pub async fn competing_poison(shared: &Arc<Shared>, turn: u64, to: Address) -> Result<Bytes, FaultError> {
    let shared = shared.clone();
    blocking(move || Ok(sign_poison(&shared, turn, to, Plan::Compete)?.2.raw)).await
}

fn sign_poison(
    shared: &Shared,
    turn: u64,
    to: Address,
    plan: Plan,
) -> Result<(Http, SendId, Signed), FaultError> {
    sign(shared, turn, Unsigned::transfer(busiest_pool(shared).chain, to, 1), plan)
}

/// Sends it again while its fate is in doubt, as any client should.
pub async fn send_poison(shared: &Arc<Shared>, turn: u64, to: Address) -> Result<(), FaultError> {
    let shared = shared.clone();
    blocking(move || {
        let (http, id, signed) = sign_poison(&shared, turn, to, Plan::Succeed)?;
        for attempt in 1..=POISON_ATTEMPTS {
            // Only being set aside rules out that an earlier attempt executes.
            let is_definite = |error: &ReplyError| match attempt {
                1 => refusal_or_doubt(error) != Answered::Doubt,
                _ => error.message == Refusal::Poisonous.to_string(),
            };
            let answer = http.call::<WireReceipt>(
                Some(signed.home),
                "eth_sendRawTransactionSync",
                json!([signed.raw, null, {"resend": true}]),
            );
            let outcome = match answer {
                Ok(receipt) => Outcome::Receipt(receipt.receipt()),
                Err(RpcFailure::Answered(error)) if is_definite(&error) => Outcome::Refused(error.cause()),
                Err(failure) => Outcome::Unknown(failure.to_string()),
            };
            let (at, in_doubt) = (shared.now(), matches!(outcome, Outcome::Unknown(_)));
            shared
                .progress
                .news
                .lock()
                .push(format!("{:6.1} s  the poison is answered {outcome:?}", at as f64 / 1e6));
            shared.history.write(&[Item::Answer(Answer { id, at, gateway: 0, outcome })])?;
            if !in_doubt {
                break;
            }
            std::thread::sleep(RESEND_DELAY);
        }
        Ok(())
    })
    .await
}

fn busiest_pool(shared: &Shared) -> Pool {
    let named = shared.traffic.workload.mixes().find_map(|mix| mix.pool);
    named.unwrap_or_else(|| Pool::ordinary(shared.traffic.users.all[0].home))
}

fn sign(
    shared: &Shared,
    turn: u64,
    unsigned: Unsigned,
    plan: Plan,
) -> Result<(Http, SendId, Signed), FaultError> {
    let wallet = shared.traffic.population.rival(turn);
    let (http, _) = Http::first_answering(&shared.header.gateways)?;
    let nonce = http.nonces(unsigned.home, &[wallet.address])?[0];
    let (id, now) = (shared.extra_id(), shared.now());
    let signed = unsigned.sign(
        wallet,
        nonce,
        &mut Signer::new((shared.header.origin_unix_us, id)),
        shared.traffic.population.chain_ids,
    );
    shared.history.write(&[signed.sent(id, Class::Probe, plan, now, now)])?;
    Ok((http, id, signed))
}
