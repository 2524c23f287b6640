//! Sends transactions again to a gateway that has just said that it knows them. It must not refuse them,
//! and no other gateway may refuse a final one. Half go without `resend`, and must not succeed beside the first send.

use super::{
    Shared,
    http::RpcFailure,
    watch::Observer,
    wire::{Answered, WireReceipt, refusal_or_doubt},
};
use crate::history::{GatewayId, HistoryError, Item, Outcome, Resend, TxState};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use serde_json::json;
use std::time::Duration;

const INTERVAL: Duration = Duration::from_millis(50);

/// The samples are from all senders, so most were first sent through another gateway.
pub fn sample(shared: &Shared, gateway: GatewayId) -> Result<(), HistoryError> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(!shared.header.origin_unix_us ^ u64::from(gateway));
    let mut observer = Observer::new(shared, gateway);
    let next = Observer::new(shared, (gateway + 1) % shared.header.gateways.len() as GatewayId);
    while shared.pause(INTERVAL) && shared.now() < shared.header.duration_us {
        let Some((id, signed)) = shared.samples.pick(random.random()) else { continue };
        let Some(status) = observer.status(id, &signed) else { continue };
        if !matches!(status.state, TxState::Pending | TxState::Executed | TxState::Revoked | TxState::Final) {
            continue;
        }
        let asker = if status.state == TxState::Final && random.random() { &next } else { &observer };
        let is_marked: bool = random.random();
        let (asked, answer) = asker.try_ask::<WireReceipt>(
            Some(signed.home),
            "eth_sendRawTransactionSync",
            json!([signed.raw, null, {"resend": is_marked}]),
        );
        let outcome = match answer {
            Ok(receipt) => Outcome::Receipt(receipt.receipt()),
            Err(RpcFailure::Answered(error)) if error.is_unscreened() => Outcome::Unknown(error.cause()),
            Err(RpcFailure::Answered(error)) if refusal_or_doubt(&error) != Answered::Doubt => {
                Outcome::Refused(error.cause())
            }
            Err(failure) => Outcome::Unknown(failure.to_string()),
        };
        let resend = Resend { asked, id, known_as: status.state, outcome };
        let item = if is_marked { Item::Resend(resend) } else { Item::Copy(resend) };
        observer.record(vec![Item::Status(status), item])?;
    }
    observer.flush()
}
