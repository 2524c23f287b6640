//! `index` and `history` on an S3 server, with crashes, bad objects and restores.

use crate::{
    exports::{FIRST_BLOCK, OTHER, Rig, Running},
    harness::{flotilla, until},
    ports::{Ports, ports},
};
use alloy_primitives::{Address, U64};
use flotilla_archive::Folder;
use flotilla_load::run::{Http, RpcFailure};
use flotilla_log_server::testing::S3Server;
use serde_json::{Value, json};
use std::time::Duration;

fn indexer(rig: &Rig, log: &str, flags: &[&str]) -> Running {
    let mut index =
        flotilla(&["index", "--exports", &rig.server.url("public"), "--to", &rig.server.url("index")]);
    index.args(flags);
    Running::start(index, &rig.path(log))
}

struct Server {
    http: Http,
    process: Running,
    ports: Ports,
}

impl Server {
    fn start(rig: &Rig) -> Self {
        let (ports, [archive, index]) = (ports(), ["archive", "index"].map(|name| rig.server.url(name)));
        let port = ports.first.to_string();
        let history = flotilla(&["history", "--archive", &archive, "--index", &index, "--port", &port]);
        let log = tempfile::NamedTempFile::new_in(rig.path("")).unwrap().keep().unwrap().1;
        let mut process = Running::start(history, &log);
        process.prints("ready");
        Self { http: Http::new(&format!("http://127.0.0.1:{port}"), Duration::from_secs(60)), process, ports }
    }
}

/// Watches the payees of [`Rig::send`].
#[derive(Clone, Default)]
struct Watcher {
    cursor: Value,
    next_block: u64,
    rounds: Vec<u8>,
}

impl Watcher {
    fn poll(&mut self, server: &Server, last: u64) -> Result<(), RpcFailure> {
        let payees = Vec::from_iter((100..110).map(Address::with_last_byte));
        let filter = json!({"to": payees, "toBlock": U64::from(last)});
        let page: Value =
            server.http.call(Some(OTHER), "flotilla_getPaymentsAfter", json!([filter, self.cursor]))?;
        for payment in page["payments"].as_array().unwrap() {
            assert_eq!((&payment["value"], &payment["token"]), (&json!("0x7"), &Value::Null));
            self.rounds.push(serde_json::from_value::<Address>(payment["to"].clone()).unwrap()[19] - 100);
        }
        self.cursor = page["cursor"].clone();
        self.next_block = serde_json::from_value::<U64>(page["nextBlock"].clone()).unwrap().to();
        Ok(())
    }

    fn reads_through(&mut self, server: &Server, last: u64) -> &[u8] {
        until("the watcher has read it", || self.poll(server, last).ok().filter(|()| self.next_block > last));
        &self.rounds
    }

    fn fails(&mut self, server: &Server, last: u64, why: &str) {
        until(why, || self.poll(server, last).err().filter(|error| error.to_string().contains(why)));
    }
}

#[test]
fn each_payment_comes_once_through_crashes_and_no_bad_object_passes_for_an_empty_one() {
    let mut rig = Rig::new("300");
    let (_publisher, mut watcher) = (rig.publisher("publish.log", &[]), Watcher::default());
    let (first, second) = (indexer(&rig, "first.log", &[]), indexer(&rig, "second.log", &[]));
    let (server, early) = (Server::start(&rig), rig.send(0));
    assert_eq!(watcher.reads_through(&server, early), [0]);
    drop((first, server));
    let (busy, server) = (rig.send(1), Server::start(&rig));
    assert_eq!(watcher.reads_through(&server, busy), [0, 1]);
    drop(second);
    let last = rig.send(2) + 40;
    watcher.fails(&server, last, "behind the network");
    let third = indexer(&rig, "third.log", &[]);
    assert_eq!(watcher.reads_through(&server, last), [0, 1, 2]);
    drop((third, server));

    let bucket = Folder::open(&rig.server.url("index"), Some(S3Server::keys())).unwrap();
    for (folder, suffix) in [("payments", ".parquet"), ("slots", "")] {
        let [name, other] =
            [busy, early].map(|it| format!("index/v1/{folder}/00000000/{:012}{suffix}", it - FIRST_BLOCK));
        let [bytes, swapped] = [&name, &other].map(|name| rig.runtime.block_on(bucket.get(name)).unwrap());
        let (server, mut watcher) = (Server::start(&rig), Watcher::default());
        let mut stops = |why: &str| {
            watcher.fails(&server, last, why);
            assert_eq!((watcher.next_block, &watcher.rounds[..]), (busy, &[0][..]));
        };
        let mut flipped = bytes.to_vec();
        flipped[bytes.len() / 3] ^= 1;
        for object in [flipped.into(), bytes.slice(..bytes.len() - 1), swapped] {
            rig.runtime.block_on(bucket.put(&name, object)).unwrap();
            stops(&format!("block {busy} is damaged"));
        }
        rig.runtime.block_on(bucket.delete(&name)).unwrap();
        stops(&format!("lacks block {busy}"));
        let _mender = indexer(&rig, "mender.log", &["--from", &busy.to_string()]);
        assert_eq!(watcher.reads_through(&server, last), [0, 1, 2]);
    }

    // An old record that has been moved away hides nothing, and a store that is down is an error.
    let archive = Folder::open(&rig.server.url("archive"), Some(S3Server::keys())).unwrap();
    let network = rig.runtime.block_on(archive.list("")).unwrap().folders.remove(0);
    let (cold, unread) = (Server::start(&rig), Server::start(&rig));
    rig.cluster.stop();
    rig.runtime.block_on(archive.delete(&format!("{network}/{:012}.record", busy - FIRST_BLOCK))).unwrap();
    assert_eq!(Watcher::default().reads_through(&cold, last), [0, 1, 2]);
    // What a restore has set aside is not given from the cache either.
    rig.lose_records(busy);
    until("the server doubts its cache", || {
        let refusal = Watcher::default().poll(&cold, last).err();
        refusal.filter(|error| error.to_string().contains("cannot find its newest block"))
    });
    drop(rig.server);
    let mut watcher = Watcher::default();
    watcher.fails(&unread, last, "unavailable");
    assert_eq!(watcher.next_block, 0);
}

#[test]
fn a_cursor_outlasts_a_restore_unless_that_gave_up_what_it_has_read() {
    let mut rig = Rig::new("300");
    let (_publisher, mut indexer) = (rig.publisher("publish.log", &[]), indexer(&rig, "index.log", &[]));
    let (mut server, mut careful) = (Server::start(&rig), Watcher::default());
    assert_eq!(careful.reads_through(&server, rig.send(0)), [0]);
    let (given_up, mut hasty) = (rig.send(1), careful.clone());
    assert_eq!(hasty.reads_through(&server, given_up), [0, 1]);

    rig.restore_without(careful.next_block);
    indexer.prints("whose export was replaced");
    until("the server has ended", || {
        server.process.printed().contains("a restore has given up").then_some(())
    });
    server = Server::start(&rig);
    // The payment that was given up is made again.
    let again = rig.send(1);
    let last = again.max(given_up + 1);
    assert_eq!(careful.reads_through(&server, last), [0, 1]);
    hasty.fails(&server, last, "that a restore gave up");
    // Searches know only of that one, in merged runs too.
    careful.reads_through(&server, last + 20);
    let method = "flotilla_getTransactionsByAddress";
    let request =
        json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": [Address::with_last_byte(101)]});
    let any = format!("http://127.0.0.1:{}/any", server.ports.first);
    let list = until("the server is current", || {
        let mut reply = ureq::post(&any).content_type("application/json").send(request.to_string()).unwrap();
        let reply = reply.body_mut().read_to_string().unwrap();
        (!reply.contains("has not caught up")).then(|| serde_json::from_str::<Value>(&reply).unwrap())
    });
    let [listed] = &list["result"]["transactions"].as_array().unwrap()[..] else { panic!("{list}") };
    let receipt: Value =
        server.http.call(Some(OTHER), "eth_getTransactionReceipt", json!([listed["hash"]])).unwrap();
    assert_eq!([&listed["blockNumber"], &receipt["blockNumber"]], [&json!(U64::from(again)); 2]);
    assert_eq!(hasty.rounds, [0, 1]);
}
