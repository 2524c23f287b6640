//! JSON-RPC requests to a running gateway.

use crate::{
    Target,
    cluster::{self, CLUSTER},
};
use alloy_primitives::{Address, Bytes};
use flotilla_protocol::{ChainIds, SYSTEM_ADDRESS, codec};
use serde_json::{Value, json, value::RawValue};
use std::{sync::LazyLock, time::Duration};

/// A send whose nonce is early, and a call that spends all its gas, may rightly take longer.
const PATIENCE: Duration = Duration::from_secs(2);
const CHECK_BYTES: usize = 8;

static AGENT: LazyLock<ureq::Agent> = LazyLock::new(|| {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    config.timeout_global(Some(PATIENCE)).build().into()
});

/// An HTTP body, or else the bytes of a transaction to send. Any answer must be JSON.
pub const RPC: Target = Target {
    name: "rpc",
    seeds,
    run: |input| {
        let is_text = input.first().is_none_or(|first| first.is_ascii_graphic());
        let send = || request("eth_sendRawTransaction", json!([Bytes::copy_from_slice(input)]));
        let body = if is_text { input.to_vec() } else { send().to_string().into() };
        match post("/chain/1", body) {
            Ok(answer) if answer.is_empty() => false,
            Ok(answer) => {
                serde_json::from_str::<&RawValue>(&answer).expect("an answer is JSON");
                !["-32700", "-32600", "-32601", "-32602"]
                    .iter()
                    .any(|code| answer.contains(&format!(r#""code":{code}"#)))
            }
            Err(ureq::Error::Timeout(_)) => true,
            Err(error) => panic!("the gateway gave no answer: {error}"),
        }
    },
};

/// A cursor of `flotilla_getLogsAfter`, less the check at its end, which any client can work out.
pub const CURSOR: Target = Target {
    name: "cursor",
    seeds: || {
        let (mut cursor, mut seeds) = (None, Vec::new());
        // The cursors carry these transactions' logs.
        for generated in cluster::traffic().lane(0, 1).take(12) {
            _ = post(
                "/any",
                request("eth_sendRawTransactionSync", json!([generated.signed.raw])).to_string().into(),
            );
            cursor = logs_after(cursor.clone()).or(cursor);
            seeds.extend(cursor.as_ref().map(|cursor| cursor[..cursor.len() - CHECK_BYTES].to_vec()));
        }
        // Those logs are opened only if their blocks were abandoned.
        _ = cluster::RUNTIME.block_on(async { CLUSTER.operator().reorg(2, Vec::new()).await });
        seeds
    },
    run: |input| {
        let (chains, any) = (CLUSTER.nodes.cluster.params.all_chains(), &[0u8; 0][..]);
        let scope = codec::digest("log cursor 1", &(chains, any, [any; 4]));
        let check = codec::digest("log cursor", &(scope, codec::hash_bytes(input)));
        logs_after(Some([input, &check[..CHECK_BYTES]].concat().into())).is_some()
    },
};

/// Gives the next cursor.
fn logs_after(cursor: Option<Bytes>) -> Option<Bytes> {
    match post(
        "/any",
        request("flotilla_getLogsAfter", json!([{"fromBlock": "0x1"}, cursor])).to_string().into(),
    ) {
        Err(ureq::Error::Timeout(_)) => None,
        answer => {
            let answer: Value =
                serde_json::from_str(&answer.expect("the gateway answers")).expect("an answer is JSON");
            answer["result"]["cursor"].as_str().map(|cursor| cursor.parse().expect("a cursor is hex"))
        }
    }
}

fn post(path: &str, body: Vec<u8>) -> Result<String, ureq::Error> {
    let url = format!("{}{path}", CLUSTER.nodes.cluster.gateway_urls()[0]);
    AGENT.post(url).content_type("application/json").send(body)?.body_mut().with_config().read_to_string()
}

fn request(method: &str, params: Value) -> Value {
    json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params})
}

fn seeds() -> Vec<Vec<u8>> {
    let sends: Vec<_> = cluster::traffic().lane(0, 1).take(18).map(|generated| generated.signed).collect();
    let (hash, user, word) = (sends[0].hash, sends[0].signer, format!("{:#066x}", ChainIds::TEST.base + 2));
    let call = json!({
        "from": user, "to": SYSTEM_ADDRESS, "gas": "0x30000", "value": "0x1", "nonce": "0x1", "data": "0x12345678",
        "maxFeePerGas": "0x1", "accessList": [{"address": SYSTEM_ADDRESS, "storageKeys": [word]}],
    });
    let create = json!({"input": "0x6001600155", "gas": "0x30000", "value": "0x0"});
    let overrides = json!({user.to_string(): {"balance": "0x1", "nonce": "0x1", "code": "0x5f5f", "stateDiff": {&word: word}}});
    let filter =
        json!([{"fromBlock": "0x1", "toBlock": "latest", "address": [user], "topics": [null, [hash]]}]);
    let tracer = json!({"tracer": "callTracer", "tracerConfig": {"withLog": true}});
    let by_params = [
        (json!([]), "eth_blockNumber eth_newBlockFilter flotilla_getStatus flotilla_getBusiestContracts"),
        (json!([]), "eth_config flotilla_getSilentNodes"),
        (json!([hash]), "eth_getTransactionReceipt eth_getTransactionByHash eth_getRawTransactionByHash"),
        (json!([hash]), "flotilla_getJournal flotilla_getTransactionStatus"),
        (json!([hash, tracer]), "debug_traceTransaction"),
        (json!([user, {"blockNumber": "0x1"}]), "eth_getBalance eth_getTransactionCount eth_getCode"),
        (json!([Address::ZERO, "0x1", "finalized"]), "eth_getStorageAt flotilla_getNonce"),
        (json!([call, "latest", overrides]), "eth_call eth_estimateGas"),
        (json!([create, "pending"]), "eth_call eth_estimateGas eth_createAccessList"),
        (json!([create, "latest", tracer]), "debug_traceCall"),
        (json!(["0x1", true]), "eth_getBlockByNumber"),
        (json!([hash, false]), "eth_getBlockByHash"),
        (json!(["0x1", "0x0"]), "eth_getTransactionByBlockNumberAndIndex"),
        (json!(["0x1"]), "eth_getBlockReceipts flotilla_getSlot eth_getFilterChanges eth_getFilterLogs"),
        (json!(["0x1", [format!("{:#x}", ChainIds::TEST.base + 1)]]), "flotilla_getRecord"),
        (json!(["0x4", "latest", [25, 75.5]]), "eth_feeHistory"),
        (filter, "eth_getLogs eth_newFilter"),
        (json!([sends[0].raw, 100]), "eth_sendRawTransactionSync"),
    ];
    let calls = by_params
        .iter()
        .flat_map(|(params, methods)| methods.split(' ').map(|method| request(method, params.clone())));
    let batch = json!([request("eth_chainId", json!([])), request("net_version", json!([]))]);
    let texts = calls.chain([batch]).map(|call| call.to_string());
    let at_limits = |text: String| {
        let with = |digits: usize| text.replace(r#""0x1""#, &format!(r#""0x{}""#, "f".repeat(digits)));
        [text.clone(), with(16), with(64)].map(String::into_bytes)
    };
    let texts = texts.flat_map(at_limits);
    sends.iter().map(|signed| signed.raw.to_vec()).chain(texts).collect()
}
