//! The calling end of one connection.

use crate::{
    CallError,
    isolation::Isolation,
    revocation::PeerKey,
    server::BEAT_INTERVAL,
    wire::{self, Kind, MAX_IN_FLIGHT, Message},
};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{collections::HashMap, io, sync::Arc};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{mpsc, oneshot},
    time::{Instant, sleep, timeout_at},
};

/// A connection is given up after owing an answer and sending nothing for this many beats.
pub(crate) const SILENT_BEATS: u32 = 6;

/// Closes when dropped.
pub(crate) struct Connection {
    queue: mpsc::Sender<Message>,
    calls: Arc<Mutex<Calls>>,
}

#[derive(Default)]
struct Calls {
    next_id: u64,
    /// Calls stay here until answered, even if their callers have left.
    unanswered: HashMap<u64, oneshot::Sender<Result<Message, String>>>,
    silent_beats: u32,
    closed: bool,
}

impl Connection {
    pub fn start(
        stream: impl AsyncRead + AsyncWrite + Send + 'static,
        key: PeerKey,
        isolation: Isolation,
    ) -> Self {
        let (queue, mut queued) = mpsc::channel(MAX_IN_FLIGHT);
        let calls = Arc::new(Mutex::new(Calls::default()));
        let connection = Self { queue, calls: calls.clone() };
        tokio::spawn(async move {
            let (reader, writer) = tokio::io::split(stream);
            let deliver = |message: Message| {
                let caller = calls.lock().unanswered.remove(&message.id); // Beats have id 0, which no call has.
                caller.map(|caller| caller.send(Ok(message)));
                Ok(())
            };
            let ended = tokio::select! {
                ended = wire::read_messages(reader, &isolation, || calls.lock().silent_beats = 0, deliver) => ended,
                ended = wire::write_messages(writer, &isolation, &mut queued) => ended,
                ended = watch_for_silence(&calls) => ended,
                error = key.revocation() => Err(error),
            };
            let cause = ended.map_or_else(|error| format!("connection lost: {error}"), |()| "closed".into());
            // Before its callers hear, so that their next calls go to a new connection.
            drop(queued);
            let mut calls = calls.lock();
            calls.closed = true;
            calls.unanswered.drain().for_each(|(_, caller)| _ = caller.send(Err(cause.clone())));
        });
        connection
    }

    pub fn is_open(&self) -> bool {
        !self.queue.is_closed()
    }

    pub async fn call(
        &self,
        method: &'static str,
        body: Bytes,
        deadline: Instant,
    ) -> Result<Bytes, CallError> {
        let answer = self.send(method, body).map_err(|cause| CallError::NotSent(cause.into()))?;
        match timeout_at(deadline, answer).await {
            Ok(Ok(message)) => message.map_err(CallError::Unknown)?.into_response(),
            Ok(Err(_)) => Err(CallError::Unknown("shutting down".into())),
            Err(_) => Err(CallError::Unknown("timed out".into())),
        }
    }

    fn send(
        &self,
        method: &'static str,
        body: Bytes,
    ) -> Result<oneshot::Receiver<Result<Message, String>>, &'static str> {
        let mut calls = self.calls.lock();
        if calls.unanswered.len() >= MAX_IN_FLIGHT {
            return Err("too many calls are in flight");
        }
        calls.next_id += 1;
        let id = calls.next_id;
        let request = Message::request(Kind::Request, id, method, body);
        if calls.closed || self.queue.try_send(request).is_err() {
            return Err("the connection has closed");
        }
        let (caller, answer) = oneshot::channel();
        calls.unanswered.insert(id, caller);
        Ok(answer)
    }
}

/// Counts ticks, not time, so that a pause of this process is not taken for the other side's silence.
async fn watch_for_silence(calls: &Mutex<Calls>) -> io::Result<()> {
    loop {
        sleep(BEAT_INTERVAL).await;
        let mut calls = calls.lock();
        calls.silent_beats = if calls.unanswered.is_empty() { 0 } else { calls.silent_beats + 1 };
        if calls.silent_beats > SILENT_BEATS {
            return Err(io::Error::other("the other side fell silent"));
        }
    }
}
