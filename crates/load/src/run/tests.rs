//! A session against scripted gateways.

use super::{
    Shared,
    link::LinkEvent,
    receipts::{SEEK_WINDOW, Seeker, Tracked},
    session::{Method, Session},
    shared::FinalSlot,
};
use crate::{
    Population, Traffic, Workload,
    history::{
        Answer, Asked, GatewayId, Header, InDoubt, Item, LOST_EARLIER, Micros, NO_RECEIPT, Outcome, Overload,
        SendId, Writer,
    },
};
use alloy_primitives::B256;
use flotilla_protocol::Chain;
use serde_json::{Value, json};
use std::{sync::Arc, time::Duration};
use tokio::sync::mpsc;

const SECOND: Micros = 1_000_000;
const SEND: &str = "eth_sendRawTransactionSync";

/// One sender, and two gateways.
struct Script {
    shared: Arc<Shared>,
    session: Session,
    queues: Vec<mpsc::Receiver<String>>,
    now: Micros,
}

struct Request {
    gateway: GatewayId,
    body: Value,
}

impl Script {
    fn new() -> Self {
        let text = "name = 't'\nseed = 1\nchains = 1\nusers = 1\n\
                    [[phase]]\nseconds = 1\nrate = 1000\nmix = [{ kind = 'transfer', share = 1 }]";
        let workload = Workload::parse(text).unwrap();
        let traffic = Traffic::new(workload.clone(), Population::of(&workload, false)).unwrap();
        let header = Header { gateways: vec![String::new(); 2], ..Header::default() };
        let history = Writer::create(tempfile::tempdir().unwrap().path(), &header).unwrap();
        let lane = traffic.lane(0, 1);
        let shared =
            Arc::new(Shared::new(traffic, header, history, Duration::ZERO, Duration::ZERO, Arc::default()));
        let mut session = Session::new(shared.clone(), lane, true);
        let connect = |gateway| {
            let (requests, queue) = mpsc::channel(1000);
            session.handle(0, gateway, LinkEvent::Up(requests));
            queue
        };
        let queues = (0..2).map(connect).collect();
        Self { shared, session, queues, now: 1 }
    }

    /// Sends the next transaction, and gives its nonce and its request.
    fn send(&mut self) -> (u64, Request) {
        let generated = self.session.lane.next().unwrap();
        let nonce = generated.signed.nonce;
        self.session.send(self.now, generated, Method::Sync);
        (nonce, self.only(SEND))
    }

    /// Sends the next transaction as a stock wallet does, and answers with its hash.
    fn send_plain(&mut self) {
        let generated = self.session.lane.next().unwrap();
        let hash = generated.signed.hash;
        self.session.send(self.now, generated, Method::Plain);
        let request = self.only("eth_sendRawTransaction");
        self.answer(&request, json!(hash));
    }

    fn requests(&mut self, method: &str) -> Vec<Request> {
        let mut requests = Vec::new();
        for (gateway, queue) in (0..).zip(&mut self.queues) {
            let bodies =
                std::iter::from_fn(|| queue.try_recv().ok()).map(|text| serde_json::from_str(&text).unwrap());
            requests.extend(bodies.map(|body| Request { gateway, body }));
        }
        requests.retain(|request| request.body["method"] == method);
        requests
    }

    fn only(&mut self, method: &str) -> Request {
        let mut requests = self.requests(method);
        assert_eq!(requests.len(), 1, "{method}");
        requests.remove(0)
    }

    fn deliver(&mut self, gateway: GatewayId, message: Value) {
        self.session.handle(self.now, gateway, LinkEvent::Reply(self.now, message.to_string().into()));
    }

    fn answer(&mut self, request: &Request, result: Value) {
        self.deliver(request.gateway, json!({"id": request.body["id"], "result": result}));
    }

    fn fail(&mut self, request: &Request, code: i64, message: &str) {
        self.deliver(
            request.gateway,
            json!({"id": request.body["id"], "error": {"code": code, "message": message}}),
        );
    }

    fn reorg(&mut self, branch: u64, fork: u64) {
        self.deliver(0, json!({"params": {"result": {"forkSlot": fork, "branch": branch, "dropped": []}}}));
    }

    fn finalize(&mut self, slot: u64, branch: u64) {
        self.shared.finals.lock().insert(slot, FinalSlot { branch, transactions: 0, bytes: 0 });
        self.session.tend(self.now);
    }

    fn wait(&mut self, time: Micros) {
        self.now += time;
        self.session.pursue(self.now);
    }

    /// Lets the other gateway fall silent.
    fn hear_only(&mut self, gateway: GatewayId) {
        self.wait(2 * SECOND);
        self.deliver(gateway, json!({"id": 3, "result": {}}));
        self.session.tend(self.now);
    }

    /// The kinds of answer that the history has for one send.
    fn outcomes(&self, id: SendId) -> Vec<&'static str> {
        let kind = |item: &Item| match item {
            Item::Answer(answer) if answer.id == id => Some(match answer.outcome {
                Outcome::Receipt(_) => "receipt",
                Outcome::Refused(_) => "refused",
                Outcome::Unknown(_) => "unknown",
                Outcome::Revoked => "revoked",
                Outcome::Dropped => "dropped",
            }),
            _ => None,
        };
        self.session.items.iter().filter_map(kind).collect()
    }
}

fn receipt(slot: u64, branch: u64) -> Value {
    json!({"status": "0x1", "blockNumber": slot, "blockHash": B256::ZERO, "transactionIndex": "0x0",
           "gasUsed": "0x5208", "branch": branch, "logs": []})
}

#[test]
fn a_refusal_is_definite_and_frees_the_nonce() {
    let mut script = Script::new();
    let (_, request) = script.send();
    script.fail(&request, -32005, "overloaded: retry in 200 ms");
    assert_eq!(script.outcomes(0), ["refused"]);
    assert!(script.session.is_settled());
    let (nonce, again) = script.send();
    assert_eq!((nonce, again.gateway), (0, request.gateway));
}

#[test]
fn doubt_about_earlier_sends_refuses_a_first_one_and_is_recorded() {
    let mut script = Script::new();
    let (_, request) = script.send();
    let error = json!({"code": 4, "message": "", "data": {"retryAfterMs": 50, "reason": "halted"}});
    script.deliver(request.gateway, json!({"id": request.body["id"], "error": error}));
    let Some(Item::Answer(Answer { outcome: Outcome::Refused(cause), .. })) = script.session.items.last()
    else {
        panic!("it was not refused")
    };
    assert!(cause.ends_with(crate::history::UNSCREENED));
    assert_eq!(Overload::parse(cause).unwrap().reason.unwrap(), "halted");
}

#[test]
fn a_refusal_for_load_is_recorded_with_the_advice_in_its_data() {
    let mut script = Script::new();
    for (data, retry_after_ms, reason) in [
        (json!({"retryAfterMs": 50, "reason": "verifiers"}), Some(50), Some("verifiers".into())),
        (Value::Null, None, None),
    ] {
        let (_, request) = script.send();
        let error = json!({"code": -32005, "message": "overloaded: retry in 200 ms", "data": data});
        script.deliver(request.gateway, json!({"id": request.body["id"], "error": error}));
        let Some(Item::Answer(Answer { outcome: Outcome::Refused(cause), .. })) = script.session.items.last()
        else {
            panic!("it was not refused")
        };
        assert_eq!(Overload::parse(cause), Some(Overload { retry_after_ms, reason }));
    }
}

#[test]
fn a_used_nonce_moves_the_sender_on() {
    let mut script = Script::new();
    let (_, request) = script.send();
    script.fail(&request, -32000, "nonce too low: next nonce 7, tx nonce 0");
    assert_eq!(script.send().0, 7);
}

#[test]
fn after_a_lost_connection_the_same_bytes_go_elsewhere_and_no_refusal_is_definite() {
    let mut script = Script::new();
    let (_, first) = script.send();
    script.session.handle(script.now, first.gateway, LinkEvent::Down);
    let second = script.only(SEND);
    assert_ne!(second.gateway, first.gateway);
    assert_eq!(second.body["params"], json!([first.body["params"][0], null, {"resend": true}]));

    script.fail(&second, -32005, "overloaded: retry in 200 ms");
    assert_eq!(script.send().0, 1, "the nonce is still taken");
    script.wait(SECOND);
    let third = script.only(SEND);
    script.answer(&third, receipt(1, 0));
    assert_eq!(script.outcomes(0), ["unknown", "unknown", "receipt"]);
}

#[test]
fn a_silent_gateway_is_left_only_while_another_answers() {
    let mut script = Script::new();
    let (_, first) = script.send();
    script.wait(5 * SECOND);
    script.session.tend(script.now);
    let ping = script.requests("flotilla_getStatus").into_iter().find(|ping| ping.gateway != first.gateway);
    assert_eq!(script.outcomes(0), [""; 0]);

    script.answer(&ping.unwrap(), json!({}));
    script.session.tend(script.now);
    assert_ne!(script.only(SEND).gateway, first.gateway);
    script.fail(&first, -32005, "overloaded: retry in 200 ms");
    assert_eq!(script.outcomes(0), ["unknown"], "the old gateway's refusal says nothing of the new attempt");
}

#[test]
fn a_reorg_revokes_only_receipts_past_its_fork_and_their_new_outcomes_are_fetched() {
    let mut script = Script::new();
    for slot in [3, 4] {
        let (_, request) = script.send();
        script.answer(&request, receipt(slot, 0));
    }
    script.reorg(1, 3);
    for answer in [receipt(4, 0), Value::Null, receipt(4, 1)] {
        script.wait(SECOND);
        let request = script.only("eth_getTransactionReceipt");
        script.answer(&request, answer);
    }
    assert_eq!(script.outcomes(0), ["receipt"]);
    assert_eq!(script.outcomes(1), ["receipt", "revoked", "receipt"]);
    script.finalize(3, 0);
    assert!(!script.session.is_settled());
    script.finalize(4, 1);
    assert!(script.session.is_settled());
}

#[test]
fn finality_exposes_a_reorg_whose_notice_was_missed() {
    let mut script = Script::new();
    let (_, request) = script.send();
    script.answer(&request, receipt(4, 0));
    script.finalize(4, 1);
    while !script.session.is_settled() {
        script.wait(SECOND);
        let text = script.queues[usize::from(request.gateway)].try_recv().unwrap();
        let asked = Request { gateway: request.gateway, body: serde_json::from_str(&text).unwrap() };
        let dropped = json!({"state": "dropped", "slot": null, "chains": [], "revisions": 1});
        script.answer(&asked, if text.contains("TransactionStatus") { dropped } else { Value::Null });
    }
    assert_eq!(script.outcomes(0), ["receipt", "revoked", "dropped"]);
    assert_eq!(script.send().0, 0);
}

#[test]
fn a_send_in_doubt_that_is_refused_for_long_enough_is_given_up_but_never_called_refused() {
    let mut script = Script::new();
    let (_, first) = script.send();
    script.fail(&first, 4, "it may yet execute");
    script.session.handle(script.now, first.gateway, LinkEvent::Down);
    for _ in 0..2 {
        script.wait(6 * SECOND);
        let again = script.only(SEND);
        script.now += 5;
        script.fail(&again, 6, "nonce too high: next nonce 0, tx nonce 1");
    }
    assert!(script.session.is_settled());
    assert_eq!(script.outcomes(0), ["unknown"; 4]);
    let outcome = Outcome::Unknown(LOST_EARLIER.into());
    assert!(script.session.items.contains(&Item::Answer(Answer {
        id: 0,
        at: 1,
        gateway: first.gateway,
        outcome
    })));
    let last = Asked { gateway: 1 - first.gateway, start: script.now - 5, end: script.now };
    assert!(script.session.items.contains(&Item::InDoubt(InDoubt { id: 0, since: 1, last })));
}

#[test]
#[should_panic(expected = "N436:")]
fn known_n436_a_lost_send_has_its_outcome_in_ten_seconds_though_its_resends_are_refused_for_load() {
    let mut script = Script::new();
    let (_, first) = script.send();
    script.session.handle(script.now, first.gateway, LinkEvent::Down);
    for _ in 0..10 {
        for again in script.requests(SEND) {
            script.fail(&again, -32005, "overloaded: retry in 200 ms");
        }
        script.wait(SECOND);
    }
    let outcomes = script.outcomes(0);
    assert!(outcomes.len() > 1, "it was not sent again");
    assert_eq!(outcomes.last(), Some(&"refused"), "N436: no refusal says anything of the lost attempt");
}

#[test]
fn a_refusal_is_definite_once_a_silent_gateway_has_refused_too_however_late() {
    let mut script = Script::new();
    let (_, first) = script.send();
    script.hear_only(1 - first.gateway);
    for _ in 0..3 {
        let again = script.only(SEND);
        script.fail(&again, -32005, "overloaded: retry in 200 ms");
        script.wait(6 * SECOND);
    }
    let last = script.only(SEND);
    script.fail(&last, -32005, "overloaded: retry in 200 ms");
    assert!(!script.session.is_settled());
    script.fail(&first, -32005, "overloaded: retry in 200 ms");
    assert_eq!(script.outcomes(0), [&["unknown"; 5][..], &["refused"]].concat());
    assert_eq!(script.send().0, 0);
}

#[test]
fn a_gateway_that_owes_a_reply_is_not_asked_twice() {
    let mut script = Script::new();
    let (_, first) = script.send();
    script.hear_only(1 - first.gateway);
    let second = script.only(SEND);
    script.hear_only(first.gateway);
    assert!(script.requests(SEND).is_empty());
    script.fail(&second, -32005, "overloaded: retry in 200 ms");
    assert_eq!(script.outcomes(0), ["unknown"; 2]);
    script.fail(&first, -32005, "overloaded: retry in 200 ms");
    assert_eq!(script.outcomes(0), ["unknown", "unknown", "refused"]);
}

#[test]
fn a_gateway_that_gave_code_4_is_sent_the_transaction_until_it_has_an_outcome() {
    let mut script = Script::new();
    let (_, first) = script.send();
    script.hear_only(1 - first.gateway);
    let second = script.only(SEND);
    script.fail(&second, 4, "it may yet execute");
    script.deliver(first.gateway, json!({"id": 3, "result": {}}));
    script.fail(&first, -32005, "overloaded: retry in 200 ms");
    script.wait(SECOND);
    let third = script.only(SEND);
    assert_eq!(third.gateway, second.gateway, "though the sender's own answers again");
    script.fail(&third, -32005, "overloaded: retry in 200 ms");
    assert_eq!(script.outcomes(0), ["unknown", "unknown", "refused"]);
}

#[test]
fn only_a_window_of_revoked_transactions_is_asked_after_and_oldest_first() {
    let (mut seeker, account) = (Seeker::default(), (0, Chain::new(1).unwrap()));
    (0..SEEK_WINDOW as u64 + 5)
        .for_each(|id| seeker.seek(Tracked { id, hash: B256::ZERO, account, key: 0, nonce: id }));
    let poll = |seeker: &mut Seeker, now| {
        let mut asked = Vec::new();
        seeker.poll(now, |sought| {
            asked.push(sought.tracked.id);
            Some(0)
        });
        asked
    };
    assert_eq!(poll(&mut seeker, 0), Vec::from_iter(0..SEEK_WINDOW as u64));
    seeker.answered(0);
    let missed = seeker.answered(1).unwrap();
    seeker.missed(0, missed);
    assert_eq!(poll(&mut seeker, 1), [SEEK_WINDOW as u64], "a miss keeps its place");
    assert_eq!(poll(&mut seeker, SECOND), [1]);
}

#[test]
fn a_refused_subscription_to_reorgs_is_asked_for_again() {
    let mut script = Script::new();
    let [taken, refused] = &script.requests("eth_subscribe")[..] else { panic!("one for each gateway") };
    script.answer(taken, json!("0x1"));
    script.fail(refused, -32002, "this gateway cannot reach the log");
    script.session.tend(script.now);
    let again = script.only("eth_subscribe");
    assert_eq!(again.gateway, refused.gateway);
    script.answer(&again, json!("0x2"));
    script.session.tend(script.now);
    assert!(script.requests("eth_subscribe").is_empty());
}

#[test]
fn after_a_hash_each_null_receipt_is_recorded_and_an_error_is_not() {
    let mut script = Script::new();
    script.send_plain();
    let request = script.only("eth_getTransactionReceipt");
    script.fail(&request, -32002, "unavailable");
    for result in [Value::Null, receipt(1, 0)] {
        script.wait(SECOND / 20);
        assert!(!script.session.is_settled());
        let request = script.only("eth_getTransactionReceipt");
        script.answer(&request, result);
    }
    assert_eq!(script.outcomes(0), ["unknown", "unknown", "receipt"]);
    let is_null =
        |item: &Item| matches!(item, Item::Answer(it) if it.outcome == Outcome::Unknown(NO_RECEIPT.into()));
    assert!(script.session.items.iter().any(is_null));
}

#[test]
fn a_send_that_has_its_hash_is_never_sent_again_and_may_be_dropped() {
    let mut script = Script::new();
    script.send_plain();
    let silent = script.only("eth_getTransactionReceipt").gateway;
    script.hear_only(1 - silent);
    assert!(script.requests(SEND).is_empty());
    for _ in 0..3 {
        script.wait(SECOND / 20);
        let request = script.only("eth_getTransactionReceipt");
        assert_ne!(request.gateway, silent);
        script.fail(&request, -32002, "unavailable");
    }
    script.wait(SECOND / 20);
    let request = script.only("flotilla_getTransactionStatus");
    script.answer(&request, json!({"state": "dropped", "chains": [], "revisions": 1}));
    assert_eq!(script.outcomes(0), ["unknown", "dropped"]);
    assert_eq!(script.send().0, 0);
}
