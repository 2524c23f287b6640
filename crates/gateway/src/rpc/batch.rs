//! A batch: its calls run concurrently, starting in order, and it replies in order.

use super::{backlog::Kind, socket::TURN, withdraw::Passes};
use crate::{
    clients::Delivery,
    error::RpcError,
    limits,
    message::{Call, reply},
    methods::{Client, Polling},
    render::Json,
    send::Origin,
};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{pin::pin, time::Instant};
use tokio::{sync::Mutex, task::coop::unconstrained};
use tokio_util::sync::CancellationToken;

/// A call here also has a place among the replies, and a way to be given up.
const CALL_BYTES: usize = limits::CALL_BYTES * 3 / 2;

/// What becomes of a call once there is no room for more replies.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    /// It is given up.
    Read,
    /// It is given up only when receipts have filled a room of their own, and then it must not look refused.
    SyncSend,
    /// A filter's poll is given up only before it begins. They run one at a time, so one at most passes the limit.
    Poll,
    /// It has an effect and a short reply, so it goes on.
    Short,
}

impl Class {
    fn of(call: &Call) -> Self {
        match &*call.method {
            "eth_sendRawTransactionSync" => Self::SyncSend,
            "eth_getFilterChanges" => Self::Poll,
            "eth_sendRawTransaction" | "eth_subscribe" | "eth_unsubscribe" | "eth_uninstallFilter" => {
                Self::Short
            }
            _ => Self::Read,
        }
    }
}

pub async fn answer<'a>(
    client: &Client,
    calls: Vec<&'a str>,
    polling: Polling,
) -> Option<(Json, Kind, Vec<Delivery>, Passes)> {
    let mut charge = client.connection.charge(0);
    if charge.try_grow(calls.len() * CALL_BYTES).is_err() {
        return refuse(calls).map(|replies| (replies, Kind::Error, Vec::new(), Passes::NONE));
    }
    let (mut replies, mut passes) = (vec![None; calls.len()], Vec::new());
    let (is_full, polls) = ([(); 2].map(|()| CancellationToken::new()), Mutex::new(0));
    let room_of = |class| usize::from(class == Class::SyncSend);
    let run = async |index, mut call: Call<'a>| {
        let (class, mut delivery, mut pass) = (Class::of(&call), None, None);
        let is_full = &is_full[room_of(class)];
        let turn = if class == Class::Poll { Some(polls.lock().await) } else { None };
        call.polled = turn.as_deref().copied().unwrap_or(0);
        let result = match class {
            Class::Poll if is_full.is_cancelled() => None,
            Class::Poll | Class::Short => Some(client.call(&call, polling, &mut delivery, &mut pass).await),
            Class::Read | Class::SyncSend => {
                let mut reply = pin!(client.call(&call, polling, &mut delivery, &mut pass));
                match is_full.run_until_cancelled(&mut reply).await {
                    // Code 4 would pass for a success, so it must first be known whose copy ran.
                    None if class == Class::SyncSend && !Client::is_resend(&call) => Some(reply.await),
                    result => result,
                }
            }
        };
        (index, result, call, delivery, pass, turn)
    };
    let mut running = FuturesUnordered::new();
    for (index, call) in calls.into_iter().enumerate() {
        match Call::parse(call) {
            Ok(call) => running.push(unconstrained(run(index, call))),
            Err(invalid) => replies[index] = Some(invalid.reply()),
        }
    }
    let (mut bytes, mut kind, mut deliveries, mut turn_began) =
        ([0; 2], Kind::Other, Vec::new(), Instant::now());
    loop {
        // It yields only here, where every reply that it has taken is counted.
        if turn_began.elapsed() > TURN {
            tokio::task::yield_now().await;
            turn_began = Instant::now();
        }
        let Some((index, result, call, delivery, pass, turn)) = running.next().await else { break };
        kind = if Client::is_send(&call) { Kind::Receipt } else { kind };
        let (Some(id), class) = (call.id, Class::of(&call)) else { continue };
        let (bytes, is_full) = (&mut bytes[room_of(class)], &is_full[room_of(class)]);
        let is_short = class == Class::Short || (class == Class::SyncSend && matches!(result, Some(Err(_))));
        let text = result.map(|result| reply(id, result));
        let fits = text.as_ref().is_some_and(|text| *bytes + text.len() <= limits::BATCH_REPLY_BYTES);
        if !fits {
            is_full.cancel();
        }
        let text = text.filter(|_| fits || is_short || class == Class::Poll);
        let text = text.unwrap_or_else(|| match class {
            Class::SyncSend => reply(
                id,
                Err(Client::unanswered(&call, Origin::Here, "the batch has no room for more receipts")),
            ),
            _ => reply(id, Err(RpcError::Limit("response too large".into()))),
        });
        *bytes += text.len();
        turn.into_iter().for_each(|mut polled| *polled += text.len());
        charge.resize(charge.bytes() + text.len());
        deliveries.extend(delivery);
        passes.extend(pass.filter(|_| fits).map(|pass| (index, pass)));
        replies[index] = Some(text);
    }
    // A notification has no place among the replies.
    let answered = Vec::from_iter((0..replies.len()).filter(|index| replies[*index].is_some()));
    passes.iter_mut().for_each(|(index, _)| *index = answered.partition_point(|other| other < index));
    (!answered.is_empty())
        .then(|| (Json::array(replies.into_iter().flatten()), kind, deliveries, Passes::Batch(passes)))
}

/// Answers a batch that there is no memory to start. A send may be a resend, so it must not look refused.
fn refuse(calls: Vec<&str>) -> Option<Json> {
    let refuse = |call| match Call::parse(call) {
        Ok(call) if Client::is_send(&call) => Some(reply(
            call.id?,
            Err(Client::unanswered(&call, Origin::Elsewhere, "the gateway has no room for the batch")),
        )),
        Ok(call) => Some(reply(call.id?, Err(RpcError::OVERLOADED))),
        Err(invalid) => Some(invalid.reply()),
    };
    let mut replies = calls.into_iter().filter_map(refuse).peekable();
    replies.peek().is_some().then(|| Json::array(replies))
}
