//! One socket's sync sends, in batches.
//!
//! Those that are read together are hashed and admitted together. One that then gets its receipt, or is refused for load,
//! has no future, timer or channel of its own. Any other is handed to [`Api::answer`] at the step that it has reached.

use super::{
    Api, Client, Origin,
    receipts::SHORT_BYTES,
    send_form::{Id, SendReader},
    sends::{Asked, Wishes, timed_out},
    verdict::{Failure, Known, success, verdict},
};
use crate::{
    block::Placed,
    error::RpcError,
    limits,
    message::{error_reply, receipt_reply, reply_to},
    mirror::Seen,
    render::Json,
    send::{self, Heir, Inbox, Method, Outcome, Pass, Target, Terms, Waiter},
};
use alloy_primitives::{Bytes, TxHash};
use flotilla_protocol::{KeccakBatch, Refusal};
use foldhash::HashMap;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, ready},
    stream::FuturesUnordered,
};
use std::{
    collections::VecDeque,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
    vec,
};
use tokio::{
    task::coop::unconstrained,
    time::{Instant, Sleep, sleep_until},
};

/// Sends time out in groups, at most this much late.
const TIMEOUT_STEP: Duration = Duration::from_millis(100);
/// An idle socket keeps room for no more sends than this.
const KEPT: usize = 16;
/// This many are hashed and admitted at a time, so that they stay in the core's cache.
const CHUNK: usize = 32;

pub struct SendBatches<'a> {
    client: &'a Client,
    reader: SendReader,
    /// Since the last [`Self::submit`].
    gathered: Vec<Gathered>,
    /// Some of its last sends were refused, so it is likely that the next need not be decoded.
    pub is_refused: bool,
    /// By their numbers in the inbox.
    awaited: HashMap<u64, Awaited>,
    numbered: u64,
    inbox: Inbox,
    outcomes: VecDeque<(Awaited, Outcome)>,
    /// While any is awaited, it ends no later than the first timeout.
    timer: Option<Pin<Box<Sleep>>>,
    screens: FuturesUnordered<BoxFuture<'a, (Vec<Shed>, Vec<Seen>)>>,
    /// Those that have been handed on.
    others: FuturesUnordered<BoxFuture<'a, Answered>>,
    answered: VecDeque<Answered>,
}

struct Request {
    id: Id,
    weight: usize,
}

type Gathered = (Request, Bytes, Wishes);

struct Awaited {
    request: Request,
    asked: Asked,
    heir: Option<Heir>,
    answering: Arc<()>,
}

/// It was turned away for load, and the gateway knows nothing else of it.
struct Shed {
    request: Request,
    asked: Asked,
    refusal: Refusal,
}

pub struct Answered {
    /// As it was [gathered](SendBatches::gather).
    pub weight: usize,
    pub text: Json,
    /// Only a receipt has one.
    pub pass: Option<Pass>,
    pub is_overloaded: bool,
}

impl Request {
    fn answer(self, api: &Api, result: Result<(Json, Pass), RpcError>) -> Answered {
        let is_overloaded = result.as_ref().is_err_and(RpcError::is_overload);
        let (result, pass) = match result.inspect_err(|error| api.count_errors(error, 1)) {
            Ok((receipt, pass)) => (Ok(receipt), Some(pass)),
            Err(error) => (Err(error), None),
        };
        Answered { weight: self.weight, text: reply_to(self.id.json(), result), pass, is_overloaded }
    }
}

impl<'a> SendBatches<'a> {
    pub fn new(client: &'a Client) -> Self {
        let (gathered, awaited, inbox, outcomes, screens, others, answered) = Default::default();
        Self {
            client,
            reader: SendReader::default(),
            gathered,
            is_refused: false,
            awaited,
            numbered: 0,
            inbox,
            outcomes,
            timer: None,
            screens,
            others,
            answered,
        }
    }

    /// Takes a message if it is a lone sync send of the usual kind. All that it takes must be [submitted](Self::submit).
    pub fn gather(&mut self, message: &[u8], weight: usize) -> bool {
        let is_served = self.client.api.sender.is_some() && matches!(self.client.origin, Origin::Client(..));
        let Some((id, raw, wishes)) = is_served.then(|| self.reader.read(message)).flatten() else {
            return false;
        };
        self.gathered.push((Request { id, weight }, raw, wishes));
        true
    }

    /// Their waits count from `read_at`.
    pub fn submit(&mut self, read_at: Instant) {
        let (mut gathered, mut shed) = (std::mem::take(&mut self.gathered).into_iter(), Vec::new());
        while gathered.len() > 0 {
            let mut hashes = KeccakBatch::default();
            gathered.as_slice().iter().take(CHUNK).for_each(|(_, raw, _)| hashes.push(raw));
            let (hashes, shed_before) = (hashes.finish(), shed.len());
            self.admit(&mut gathered, &hashes, read_at, &mut shed);
            self.is_refused = shed.len() > shed_before;
        }
        let resends = Vec::from_iter(shed.extract_if(.., |it| it.asked.method == Method::Resend));
        for (shed, are_resends) in
            [(shed, false), (resends, true)].into_iter().filter(|(shed, _)| !shed.is_empty())
        {
            let hashes = shed.iter().map(|it| (it.asked.home, it.asked.hash)).collect();
            let seen = self.client.api.sender().screen(hashes, are_resends);
            self.screens.push(unconstrained(seen.map(|seen| (shed, seen))).boxed());
        }
    }

    /// Takes as many of `gathered` as it has `hashes` for.
    fn admit(
        &mut self,
        gathered: &mut vec::IntoIter<Gathered>,
        hashes: &[TxHash],
        read_at: Instant,
        shed: &mut Vec<Shed>,
    ) {
        let client = self.client;
        let (api, connection, fence) = (&*client.api, &client.connection, client.api.mirror.fence.level());
        let refusals = Vec::from_iter(hashes.iter().map(|_| client.refusal_of_sync_send()));
        let mut excess = match self.is_refused && refusals.iter().all(Option::is_none) {
            true => self.excess(gathered.as_slice(), hashes, read_at).into_iter(),
            false => Default::default(),
        };
        let (mut sends, mut requests) = (Vec::new(), Vec::new());
        for ((&hash, refusal), (request, raw, wishes)) in hashes.iter().zip(refusals).zip(gathered) {
            if let Some((sent, refusal)) = excess.next().flatten() {
                shed.push(Shed { request, asked: wishes.asked(sent, read_at, fence), refusal });
                continue;
            }
            let terms = |transaction: &_| Terms {
                refusal: client.unless_priority(refusal, transaction),
                expires_at_ms: wishes.expires_at_ms,
            };
            match api
                .decode(client.chain, hash, raw)
                .map(|it| (wishes.asked((it.home, hash), read_at, fence), terms(&it), it))
            {
                Err(error) => self.answered.push_back(request.answer(api, Err(error))),
                Ok((asked, terms, transaction)) if api.sender().has_likely_executed(&hash) => {
                    self.hand_on(request, asked, api.find_or_send(connection, transaction, terms));
                }
                Ok((asked, terms, transaction)) => {
                    sends.reserve(hashes.len() - sends.len());
                    sends.push((transaction, terms, Waiter::InBatch(self.inbox.clone(), self.numbered)));
                    requests.reserve(hashes.len() - requests.len());
                    requests.push((self.numbered, request, asked));
                    self.numbered += 1;
                }
            }
        }
        if sends.is_empty() {
            return;
        }
        let answering = api.sender().answering();
        let taken = api.sender().send_all(sends, read_at.into_std());
        for ((number, request, asked), taken) in requests.into_iter().zip(taken) {
            match taken.map_err(Failure::Refused) {
                Ok(heir) => {
                    self.awaited
                        .insert(number, Awaited { request, asked, heir, answering: answering.clone() });
                    self.timer.get_or_insert_with(|| Box::pin(sleep_until(read_at + limits::SEND_TIMEOUT)));
                }
                Err(failure) => match (failure.needs_only_screen(api.known(&asked.hash)), failure) {
                    (true, Failure::Refused(RpcError::Refused(refusal))) => {
                        shed.push(Shed { request, asked, refusal })
                    }
                    (_, failure) => self.hand_on(request, asked, ready(Err(failure))),
                },
            }
        }
    }

    /// The refusal of each that needs only a screen, and no decoding.
    fn excess(
        &self,
        sends: &[Gathered],
        hashes: &[TxHash],
        read_at: Instant,
    ) -> Vec<Option<(send::Shed, Refusal)>> {
        let Client { api, chain, .. } = self.client;
        let is_served = |it: &Target| api.has_chain(it.home) && chain.is_none_or(|url| url == it.home);
        let targets = sends.iter().zip(hashes).map(|((_, raw, _), hash)| {
            Some((*hash, Target::peek(raw, api.chain_ids()).filter(is_served)?, raw.len()))
        });
        let settle = |(sent, reason)| {
            let refusal = Refusal::Overloaded { retry_after_ms: limits::RETRY_AFTER_MS, reason };
            Failure::Refused(refusal.clone().into())
                .needs_only_screen(Known::Nothing)
                .then_some((sent, refusal))
        };
        let excess = api.sender().turn_away(&Vec::from_iter(targets), read_at.into_std());
        excess.into_iter().map(|it| it.and_then(settle)).collect()
    }

    /// A receipt is made only when it is asked for, so none is while the client does not read.
    pub fn poll_next(&mut self, cx: &mut Context) -> Poll<Answered> {
        loop {
            if let Some(answered) = self.answered.pop_front() {
                return Poll::Ready(answered);
            } else if let Some((awaited, outcome)) = self.outcomes.pop_front() {
                self.conclude(awaited, outcome);
            } else if let Poll::Ready(Some((shed, seen))) = self.screens.poll_next_unpin(cx) {
                self.refuse(shed, seen);
            } else if let Poll::Ready(Some(answered)) = self.others.poll_next_unpin(cx) {
                return Poll::Ready(answered);
            } else if self.timer.as_mut().is_some_and(|timer| timer.poll_unpin(cx).is_ready()) {
                self.time_out(Instant::now());
            } else {
                self.collect(self.inbox.take(cx));
                if self.outcomes.is_empty() {
                    self.free_room();
                    return Poll::Pending;
                }
            }
        }
    }

    fn collect(&mut self, outcomes: VecDeque<(u64, Outcome)>) {
        for (number, outcome) in outcomes {
            self.outcomes.push_back((self.awaited.remove(&number).expect("a send ends once"), outcome));
        }
    }

    fn free_room(&mut self) {
        if self.awaited.capacity() > KEPT.max(8 * self.awaited.len()) {
            self.awaited.shrink_to(2 * self.awaited.len());
        }
        self.outcomes.shrink_to(KEPT.max(self.awaited.len()));
        self.answered.shrink_to(KEPT.max(self.awaited.len()));
    }

    fn conclude(&mut self, Awaited { request, asked, heir, answering }: Awaited, outcome: Outcome) {
        let Client { api, connection, .. } = self.client;
        if let Outcome::Executed(entry, origin) = &outcome
            && success(asked.method, asked.hash, *origin).is_ok()
            && entry.view().bytes() <= SHORT_BYTES
            && api.mirror.fence.has_lease()
            && let Some(pass) = api.mirror.fence.pass(entry.block(), asked.fence)
        {
            let (weight, text) = (request.weight, receipt_reply(request.id.json(), entry));
            return self.answered.push_back(Answered {
                weight,
                text,
                pass: Some(pass),
                is_overloaded: false,
            });
        }
        self.hand_on(request, asked, api.entry_of(connection, outcome, heir).inspect(|_| drop(answering)));
    }

    /// Neighbours nearly always have the same refusal, which is rendered once.
    fn refuse(&mut self, shed: Vec<Shed>, seen: Vec<Seen>) {
        let Client { api, connection, .. } = self.client;
        let mut refused = Vec::with_capacity(shed.len());
        for (shed, seen) in shed.into_iter().zip(seen) {
            if seen == Seen::No {
                refused.push(shed);
            } else {
                let Shed { request, asked, refusal } = shed;
                let failure = Failure::Refused(refusal.into());
                self.hand_on(
                    request,
                    asked,
                    api.follow_up(connection, (asked.home, asked.hash), failure, seen),
                );
            }
        }
        for alike in refused.chunk_by(|a, b| a.refusal == b.refusal) {
            let Shed { asked, refusal, .. } = &alike[0];
            let error =
                verdict(asked.method, asked.hash, Failure::Screened(refusal.clone().into()), Known::Nothing)
                    .error;
            api.count_errors(&error, alike.len() as u64);
            let error = error.into_json();
            self.answered.extend(alike.iter().map(|Shed { request, .. }| Answered {
                weight: request.weight,
                text: error_reply(request.id.json(), &error),
                pass: None,
                is_overloaded: true,
            }));
        }
    }

    fn time_out(&mut self, now: Instant) {
        let deadline = |awaited: &Awaited| awaited.asked.at + limits::SEND_TIMEOUT;
        let in_time = self.awaited.iter().filter(|(_, awaited)| deadline(awaited) > now);
        let next = in_time.map(|(number, awaited)| (*number, deadline(awaited))).min();
        let first_awaited = next.map_or(self.numbered, |(number, _)| number);
        self.timer = next.map(|(_, deadline)| Box::pin(sleep_until(deadline.max(now + TIMEOUT_STEP))));
        self.collect(self.inbox.give_up_before(first_awaited));
        let late = Vec::from_iter(self.awaited.extract_if(|number, _| *number < first_awaited));
        for (_, Awaited { request, asked, .. }) in late {
            self.hand_on(request, asked, ready(Err(timed_out(limits::SEND_TIMEOUT))));
        }
    }

    fn hand_on(
        &mut self,
        request: Request,
        asked: Asked,
        entry: impl Future<Output = Result<(Placed, send::Origin), Failure>> + Send + 'a,
    ) {
        let Client { api, connection, .. } = self.client;
        let result = unconstrained(api.answer(connection, asked, entry));
        self.others.push(result.map(|result| request.answer(api, result)).boxed());
    }
}

impl Drop for SendBatches<'_> {
    /// A later copy of one of its sends may then succeed in its place.
    fn drop(&mut self) {
        self.inbox.give_up_before(u64::MAX);
    }
}
