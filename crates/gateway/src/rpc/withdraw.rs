//! The last look at a reply that has sends' receipts, just before the transport takes it.

use crate::{
    clients::{Connection, Unsent},
    error::RpcError,
    message::reply,
    render::Json,
    send::Pass,
};
use alloy_primitives::TxHash;
use serde::Deserialize;
use serde_json::value::RawValue;

/// Those of one reply's receipts.
pub enum Passes {
    Single(Option<Pass>),
    /// Each with its receipt's place in the array.
    Batch(Vec<(usize, Pass)>),
}

impl Passes {
    pub const NONE: Self = Self::Single(None);

    /// The reply, with an unknown outcome in place of each receipt that may have been revoked.
    pub fn check(self, text: Unsent, connection: &Connection) -> Unsent {
        match self {
            Self::Single(Some(pass)) if !pass.admits() => rewrite(text, connection, withdrawn),
            Self::Single(_) => text,
            Self::Batch(mut stale) => {
                stale.retain(|(_, pass)| !pass.admits());
                if stale.is_empty() {
                    return text;
                }
                rewrite(text, connection, |batch| {
                    let replies: Vec<&RawValue> = serde_json::from_str(batch).expect("it is an array");
                    let mut replies = Vec::from_iter(replies.into_iter().map(|it| Json::from(it.get())));
                    for (place, _) in stale {
                        replies[place] = withdrawn(&replies[place].to_string());
                    }
                    Json::array(replies)
                })
            }
        }
    }
}

/// This is rare, so the text is parsed again and no reply keeps its request.
fn rewrite(mut text: Unsent, connection: &Connection, edit: impl FnOnce(&str) -> Json) -> Unsent {
    let (deliveries, mut bytes) = (std::mem::take(&mut text.deliveries), Vec::with_capacity(text.len()));
    while !text.is_empty() {
        bytes.extend_from_slice(&text.take(usize::MAX));
    }
    let mut text = connection.send(edit(str::from_utf8(&bytes).expect("a reply is text")));
    text.deliveries = deliveries;
    text
}

fn withdrawn(success: &str) -> Json {
    #[derive(Deserialize)]
    struct Success<'a> {
        #[serde(borrow)]
        id: &'a RawValue,
        result: Receipt,
    }
    #[derive(Deserialize)]
    #[serde(rename_all = "camelCase")]
    struct Receipt {
        transaction_hash: TxHash,
    }
    let Success { id, result } = serde_json::from_str(success).expect("only a receipt has a pass");
    metrics::counter!("flotilla_gateway_withdrawn_receipts_total").increment(1);
    let cause = "a reorg may have revoked its receipt before that could be written".into();
    reply(id, Err(RpcError::OutcomeUnknown { hash: result.transaction_hash, cause }))
}

#[cfg(test)]
mod tests {
    use super::{
        super::{backlog::Kind, clients, wire::Wire},
        *,
    };
    use crate::{
        block::PlacedPart,
        fixtures::{Story, crossing},
        limits, render,
        send::Fence,
    };
    use flotilla_log::Confirmed;
    use futures::StreamExt;
    use serde_json::Value;
    use std::{future::poll_fn, net::Ipv4Addr, task::Poll};
    use tokio::time::{Instant, sleep};
    use tokio_tungstenite::{WebSocketStream, tungstenite::protocol::Role};

    /// What a client reads who takes nothing until `meanwhile` has ended: the reply to a send, and that to a batch of a
    /// read and a send. Both wait behind a long one.
    async fn read_late(meanwhile: impl AsyncFnOnce(&Fence)) -> [Value; 2] {
        let (fence, connection) = (Fence::default(), clients().admit(Ipv4Addr::LOCALHOST.into()).unwrap());
        fence.renew(Confirmed { branch: 0, as_of: Instant::now() });
        let parts = Story::new(0).execute(vec![crossing(0, true)]);
        let entry = PlacedPart::receipts(&parts, |_| true).remove(0);
        let (receipt, pass) =
            (reply(RawValue::NULL, Ok(render::receipt(&entry))), || fence.pass(entry.block(), 0).unwrap());
        let batch = Json::array([reply(RawValue::TRUE, Ok(Json::null())), receipt.clone()]);

        let (ours, theirs) = tokio::io::duplex(1 << 10);
        let mut wire = Wire::open(ours, &connection, false);
        wire.queue(connection.send(Json::long_data(&[0; 1 << 20])), Kind::Receipt, Passes::NONE);
        wire.queue(connection.send(receipt), Kind::Receipt, Passes::Single(Some(pass())));
        wire.queue(connection.send(batch), Kind::Receipt, Passes::Batch(vec![(1, pass())]));
        tokio::spawn(poll_fn(move |cx| if wire.write(cx).is_ok() { Poll::Pending } else { Poll::Ready(()) }));
        tokio::task::yield_now().await;
        meanwhile(&fence).await;

        let client = WebSocketStream::from_raw_socket(theirs, Role::Client, None).await;
        let parse = |text: &str| serde_json::from_str::<Value>(text).unwrap();
        let read = client.skip(1).take(2).map(|message| parse(message.unwrap().to_text().unwrap()));
        let [single, batch] = <[Value; 2]>::try_from(read.collect::<Vec<_>>().await).unwrap();
        assert_eq!(batch[0], serde_json::json!({"jsonrpc": "2.0", "id": true, "result": null}));
        [single, batch[1].clone()]
    }

    #[tokio::test(start_paused = true)]
    async fn a_receipt_that_waits_for_its_socket_is_written_only_under_a_lease_on_its_branch() {
        let renewed = async |fence: &Fence| {
            sleep(2 * limits::FOLLOWER_LAG).await;
            fence.renew(Confirmed { branch: 0, as_of: Instant::now() });
        };
        for reply in read_late(renewed).await {
            assert_eq!(reply["result"]["status"], "0x1", "{reply}");
        }
        let (reorged, lapsed) = (
            read_late(async |fence: &Fence| fence.raise(1)).await,
            read_late(async |_: &Fence| sleep(limits::FOLLOWER_LAG).await).await,
        );
        for reply in reorged.into_iter().chain(lapsed) {
            assert_eq!(reply["error"]["code"], 4, "{reply}");
        }
    }
}
