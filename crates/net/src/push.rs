//! Responses that a server pushes, one after another, for a single request.
//!
//! Each subscription has a connection to itself. So it waits behind nothing else, a slow reader holds back only its
//! own stream, and either end cancels by closing.

use crate::{
    CallError, Caller, Router, Tunnel, tagged,
    wire::{Kind, Message, Reader, write_batch},
};
use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use serde::de::DeserializeOwned;
use std::{io, marker::PhantomData, time::Duration};
use tokio::time::timeout;

/// The most responses that go in one write.
const BATCH: usize = 16;

/// Encoded responses, in order and with no gap. An error is the last item.
pub type Pushes = BoxStream<'static, Result<Bytes, CallError>>;

/// Dropping it ends the other node's stream.
pub struct Subscription<T> {
    pushes: Pushes,
    response: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> Subscription<T> {
    pub(crate) fn new(pushes: Pushes) -> Self {
        Self { pushes: pushes.fuse().boxed(), response: PhantomData }
    }

    /// The next response, or `None` once the other node has ended its stream. It is safe to cancel.
    ///
    /// A node that is paused or cut off looks like one with nothing to say, so a stream must give something within
    /// each `patience`. After any error there is nothing more: subscribe again.
    pub async fn next(&mut self, patience: Duration) -> Result<Option<T>, CallError> {
        let next = match timeout(patience, self.pushes.next()).await {
            Ok(Some(Ok(body))) => {
                tagged::decode(&body).map(Some).map_err(|error| CallError::Unknown(error.to_string()))
            }
            Ok(Some(Err(error))) => Err(error),
            Ok(None) => Ok(None),
            Err(_) => Err(CallError::Unknown("timed out".into())),
        };
        next.inspect_err(|error| self.pushes = stream::repeat(Err(error.clone())).boxed())
    }
}

/// The subscriber's end of a new connection.
pub(crate) async fn request(mut tunnel: Tunnel, method: &'static str, body: Bytes) -> io::Result<Pushes> {
    write_batch(&mut tunnel, &[Message::request(Kind::Subscribe, 0, method, body)]).await?;
    let pushes = stream::try_unfold(Reader::new(tunnel), |mut reader| async {
        match reader.next().await {
            Ok(Message { kind: Kind::End, .. }) => Ok(None),
            Ok(message) => Ok(Some((message.into_response()?, reader))),
            Err(error) => Err(CallError::Unknown(format!("connection lost: {error}"))),
        }
    });
    Ok(pushes.boxed())
}

/// The server's end.
pub(crate) async fn serve(tunnel: Tunnel, caller: &Caller, router: &Router) -> io::Result<()> {
    let (reader, mut writer) = tokio::io::split(tunnel);
    let mut reader = Reader::new(reader);
    let Message { method, body, .. } = reader.next().await?;
    let messages = match router.open(caller, &method, &body) {
        Ok(responses) => responses
            .map(|response| Message::reply(Kind::Response, 0, response))
            .chain(stream::iter([Message::reply(Kind::End, 0, Bytes::new())]))
            .boxed(),
        Err(refusal) => stream::iter([Message::refusal(0, &refusal)]).boxed(),
    };
    let mut batches = messages.ready_chunks(BATCH);
    let push = async {
        while let Some(batch) = batches.next().await {
            write_batch(&mut writer, &batch).await?;
        }
        Ok(())
    };
    tokio::select! {
        ended = push => ended,
        closed = reader.next() => closed.map(drop),
    }
}
