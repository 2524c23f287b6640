//! Log searches of a million empty slots, on a history whose index knows only of addresses.

use alloy_primitives::Address;
use flotilla_gateway::{
    Candidates, FinalHeader, Freshness, History, HistoryError, Listing, LogSearch, Need, SlotPayments,
    serve_history,
};
use flotilla_protocol::{
    Chain, ChainSet, Key, Params, RecordHeader, Slot, Value,
    rpc::shard::{Sighting, Sought, StoredPart},
};
use parking_lot::Mutex;
use serde_json::json;
use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc, time::Instant};
use tokio::{net::TcpListener, runtime::Runtime, sync::watch};

const NEWEST: Slot = 1_000_000;
const PAGE: Slot = 100_000;
const CANDIDATE: Slot = 654_321;

type Answer<T> = Result<T, HistoryError>;

#[derive(Default)]
struct Empty {
    headers: Mutex<BTreeSet<Slot>>,
    blocks: Mutex<Vec<Slot>>,
}

fn header(slot: Slot) -> Arc<RecordHeader> {
    let mut header = RecordHeader::genesis(&Params::default());
    header.env.slot = slot;
    header.into()
}

impl History for Empty {
    fn chains(&self) -> ChainSet {
        Params::default().all_chains()
    }

    fn freshness(&self) -> Freshness {
        Freshness { current_at: Some(Instant::now()), is_in_doubt: false }
    }

    fn header(&self, slot: Slot) -> Answer<Option<FinalHeader>> {
        self.headers.lock().insert(slot);
        let mut record = header(slot);
        // A cursor checks the link wherever it goes on.
        if slot % PAGE == 1 && slot > 1 {
            Arc::make_mut(&mut record).env.parent = header(slot - 1).hash();
        }
        Ok(Some(FinalHeader { record, roots: None }))
    }

    fn parts(&self, _: Chain, slot: Slot, _: RangeInclusive<u32>) -> Answer<Vec<StoredPart>> {
        self.blocks.lock().push(slot);
        Ok(Vec::new())
    }

    fn candidates(&self, LogSearch { chains, slots, words, .. }: &LogSearch) -> Answer<Option<Candidates>> {
        let through = slots.start().next_multiple_of(PAGE).min(*slots.end());
        let found = (*slots.start()..=through).contains(&CANDIDATE).then_some((CANDIDATE, *chains));
        Ok((!words[0].is_empty()).then(|| Candidates { blocks: Vec::from_iter(found), through }))
    }

    fn value(&self, _: Chain, _: &Key, _: Slot) -> Answer<Value> {
        Err("no state".into())
    }

    fn prove(&self, _: Chain, _: &[Key], _: Slot) -> Answer<Vec<u8>> {
        Err("no state".into())
    }

    fn locate(&self, _: Sought) -> Answer<Sighting> {
        Err("no hashes".into())
    }

    fn listings(&self, _: Address, _: &Listing, _: usize) -> Answer<Vec<Listing>> {
        Err("no lists".into())
    }

    fn payments(&self, _: Slot, _: Need) -> Answer<Option<Arc<SlotPayments>>> {
        Err("no payments".into())
    }
}

#[test]
fn a_search_reads_only_its_candidates_and_a_long_one_needs_an_index() {
    let (runtime, history) = (Runtime::new().unwrap(), Arc::new(Empty::default()));
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}/chain/1", listener.local_addr().unwrap());
    let (announce, newest) = watch::channel(header(0));
    announce.send_replace(header(NEWEST));
    runtime.spawn(serve_history(listener, Params::default(), history.clone(), newest, 1, Default::default()));
    let ask = |method: &str, params: serde_json::Value| -> serde_json::Value {
        let request = json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params});
        let reply = ureq::post(&url).content_type("application/json").send(request.to_string());
        serde_json::from_str(&reply.unwrap().body_mut().read_to_string().unwrap()).unwrap()
    };
    while ask("eth_blockNumber", json!([]))["result"].is_null() {}

    let named = json!({"fromBlock": "0x0", "toBlock": "finalized", "address": Address::ZERO});
    assert_eq!(ask("eth_getLogs", json!([named]))["result"], json!([]));
    assert_eq!(*history.blocks.lock(), [CANDIDATE]);
    let refusal = ask("eth_getLogs", json!([{"fromBlock": "0x0"}]));
    assert!(refusal["error"]["message"].as_str().unwrap().contains("max block range 10000"), "{refusal}");

    let mut page = json!({"hasMore": true});
    while page["hasMore"] == true {
        let reply = ask("flotilla_getLogsAfter", json!([named, page["cursor"]]));
        assert_eq!(reply["result"]["logs"], json!([]), "{reply}");
        page = reply["result"].clone();
    }
    let headers = history.headers.lock();
    assert!(headers.contains(&CANDIDATE) && headers.contains(&NEWEST) && headers.len() < 25, "{headers:?}");
}
