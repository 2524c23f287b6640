//! The generator alone: it loads stand-in gateways that answer every send at once, so every wait is its own.
//!
//! `cargo run --release -p flotilla-load --example offer -- workloads/tidewater.toml RATE SECONDS HISTORY_DIR`

use alloy_primitives::{Address, B256, Bloom};
use flotilla_load::{Population, Traffic, Workload, report::Report, run};
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};
use std::{
    error::Error,
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};
use tokio_tungstenite::tungstenite::{self, Message};

type Fallible = Result<(), Box<dyn Error + Send + Sync>>;

const GATEWAYS: usize = 4;
static START: LazyLock<Instant> = LazyLock::new(Instant::now);
static STAND_IN_CPU_US: AtomicU64 = AtomicU64::new(0);

#[tokio::main]
async fn main() -> Fallible {
    let [_, path, rate, seconds, history] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give a workload file, a rate, a length in seconds and a directory".into());
    };
    let mut workload = Workload { seed: rand::random(), ..Workload::read(path.as_ref())? };
    workload.set_rate(rate.parse()?);
    workload.set_seconds(seconds.parse()?);
    let population = Population::of(&workload, false);
    let gateways = (0..GATEWAYS).map(|_| stand_in()).collect::<Result<_, _>>()?;
    let options = run::Options::new(gateways, history.into());
    let costs = run::run(Traffic::new(workload, population)?, options, Default::default()).await?;

    let report = Report::new(history.as_ref(), &costs)?;
    assert_eq!(report.succeeded, report.sent, "every send must be answered and become final");
    let own_cpu_us = costs.cpu["load"] * 1e6 - STAND_IN_CPU_US.load(Relaxed) as f64;
    println!("{report}\nthe generator took {:.1} µs of CPU a transaction", own_cpu_us / report.sent as f64);
    Ok(())
}

fn stand_in() -> std::io::Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let url = format!("http://{}", listener.local_addr()?);
    let serve = |stream: TcpStream| {
        let mut method = [0];
        stream.set_nodelay(true)?;
        stream.peek(&mut method)?;
        if method == *b"G" { serve_socket(stream) } else { serve_http(stream) }
    };
    thread::spawn(move || {
        listener.incoming().flatten().for_each(|stream| drop(thread::spawn(move || serve(stream))))
    });
    Ok(url)
}

/// Slots last a second, and are final once sealed.
fn open_slot() -> u64 {
    START.elapsed().as_secs() + 1
}

fn block_hash(slot: u64) -> B256 {
    B256::right_padding_from(&slot.to_be_bytes())
}

/// As long as the average one of the Tidewater mix.
fn receipt(slot: u64) -> String {
    let (block, hash, address) = (block_hash(slot), B256::repeat_byte(7), Address::repeat_byte(7));
    let place = json!({"blockHash": block, "blockNumber": format!("{slot:#x}"), "transactionHash": hash, "transactionIndex": "0x1"});
    let with_place = |mut fields: Value| {
        fields
            .as_object_mut()
            .into_iter()
            .for_each(|fields| fields.extend(place.as_object().cloned().unwrap_or_default()));
        fields
    };
    let log = with_place(
        json!({"address": address, "topics": [hash, hash, hash], "data": hash, "logIndex": "0x1"}),
    );
    let fields = json!({
        "status": "0x1", "gasUsed": "0x12345", "cumulativeGasUsed": "0x12345", "effectiveGasPrice": "0x1", "type": "0x2",
        "branch": "0x0", "from": address, "to": address, "logsBloom": Bloom::ZERO, "logs": [log, log],
    });
    with_place(fields).to_string()
}

/// Counts the thread's CPU time since the last call as the stand-ins'.
fn account(counted_us: &mut u64) {
    let now =
        Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default().as_micros() as u64;
    STAND_IN_CPU_US.fetch_add(now - std::mem::replace(counted_us, now), Relaxed);
}

fn serve_socket(stream: TcpStream) -> Fallible {
    let mut socket = tungstenite::accept(stream)?;
    let (mut slot, mut result, mut counted_us) = (0, String::new(), 0);
    loop {
        let mut next = Some(socket.read()?);
        if slot != open_slot() {
            slot = open_slot();
            result = receipt(slot);
        }
        socket.get_mut().set_nonblocking(true)?;
        let mut replies = Vec::new();
        while let Some(request) = next {
            let id = request.to_text()?.split([':', ',']).nth(3).ok_or("a request has an id")?;
            replies.push(Message::text(
                [r#"{"jsonrpc":"2.0","id":"#, id, r#","result":"#, &result, "}"].concat(),
            ));
            next = socket.read().ok();
        }
        socket.get_mut().set_nonblocking(false)?;
        replies.into_iter().try_for_each(|reply| socket.write(reply))?;
        socket.flush()?;
        account(&mut counted_us);
    }
}

fn serve_http(stream: TcpStream) -> Fallible {
    let (mut stream, mut counted_us) = (BufReader::new(stream), 0);
    loop {
        let head = stream.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty());
        let length = head.filter_map(|line| line.strip_prefix("content-length: ")?.parse().ok()).last();
        let mut body = vec![0; length.ok_or("the connection ended")?];
        stream.read_exact(&mut body)?;
        let reply = answer(&serde_json::from_slice(&body)?).to_string();
        stream.get_mut().write_all(
            format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{reply}", reply.len()).as_bytes(),
        )?;
        account(&mut counted_us);
    }
}

fn answer(call: &Value) -> Value {
    if let Some(batch) = call.as_array() {
        return batch.iter().map(answer).collect();
    }
    let sealed = open_slot() - 1;
    let result = match call["method"].as_str().unwrap_or_default() {
        "flotilla_getStatus" => {
            json!({"branch": 0, "sealedSlot": sealed, "verifiedSlot": sealed, "finalSlot": sealed})
        }
        "flotilla_getSlot" => {
            let slot = serde_json::from_value::<alloy_primitives::U64>(call["params"][0].clone())
                .unwrap_or_default();
            let hash = block_hash(slot.to());
            json!({"hash": hash, "branch": "0x0", "transactions": "0x0", "recordBytes": "0x0", "blocks": [{"hash": hash}]})
        }
        "eth_getTransactionCount" => json!("0x0"),
        _ => json!("0x01"),
    };
    json!({"id": call["id"], "result": result})
}
