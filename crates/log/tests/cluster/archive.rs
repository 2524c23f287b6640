use crate::support::*;
use flotilla_log::{
    Select,
    server::{Archive, ArchiveError, S3Keys, Tuning},
    testing::TestLog,
};
use flotilla_net::testing::{TestCluster, specs};
use flotilla_protocol::{Chain, ChainSet, Event, Params, cluster::Role};
use std::{path::Path, process::Stdio, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    process::{Child, Command},
};

/// Old records must leave the log's disks and still be readable in every way.
async fn records_move_and_stay_readable(log: &TestLog, mut builder: Builder) {
    builder.verified_slots(log, 24).await;
    let reader = log.client("gateway-0");
    let last_final = builder.records.len() as u64 - 4;
    eventually("the archive fill", async || {
        (reader.status().await.ok()?.archived == last_final).then_some(())
    })
    .await;
    let gone = async || {
        ["log-0", "log-1", "log-2"]
            .iter()
            .all(|node| stored(log, node, &builder.frames[..25]) == 0)
            .then_some(())
    };
    eventually("old bodies deleted", gone).await;

    builder.assert_readable(&reader, ALL).await;
    builder.assert_readable(&reader, ChainSet::only(Chain::new(2).unwrap())).await;
    let first = reader.header(1).await.unwrap().unwrap();
    assert!(first.is_final && first.roots.is_some() && *first.header == builder.records[0]);
    let mut follower = reader.follow(Select::Records { after: 0 });
    for expected in 1..=last_final {
        let slot =
            find(&mut follower, |event| if let Event::Final { slot } = event { Some(slot) } else { None });
        assert_eq!(slot.await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn records_stay_on_the_log_until_a_directory_has_them() {
    let (dir, mut config) = (tempfile::tempdir().unwrap(), config(3));
    config.archive = Some(format!("file://{}", dir.path().display()));
    // A file where the records' directory should be makes every write fail.
    let obstacle =
        dir.path().join(format!("{:x}", flotilla_protocol::RecordHeader::genesis(&config.params).hash()));
    std::fs::write(&obstacle, "").unwrap();
    let log = start(config).await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    builder.verified_slots(&log, 16).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(builder.log.status().await.unwrap().archived, 0);
    builder.assert_readable(&log.client("gateway-0"), ALL).await;

    std::fs::remove_file(obstacle).unwrap();
    records_move_and_stay_readable(&log, builder).await;
}

#[test]
fn unusable_urls_are_named() {
    let open = |url, keys| Archive::open(url, keys, &Params::default()).err();
    assert!(matches!(open("s3://bucket", None), Some(ArchiveError::Credentials)));
    for url in ["archive", "ftp://host/x", "file://host/x", "s3://bucket?colour=red"] {
        assert!(matches!(open(url, Some(keys())), Some(ArchiveError::Url(message)) if message.contains(url)));
    }
}

fn keys() -> S3Keys {
    S3Keys { id: "flotilla".into(), secret: "only-for-this-test".into() }
}

#[tokio::test(flavor = "multi_thread")]
async fn records_move_to_an_s3_server() {
    let dir = tempfile::tempdir().unwrap();
    let ports = TestCluster::new(Params::default(), specs(Role::Log, 8));
    let ports: Vec<_> = ports.cluster.nodes.iter().map(|node| node.port).collect();
    let Some(_server) = start_seaweed(dir.path(), &ports).await else {
        return eprintln!("skipped: SeaweedFS's `weed` is not on PATH");
    };
    let config = config(3);
    let url = format!("s3://records/under/here?endpoint=http://127.0.0.1:{}&region=local", ports[0]);
    let archive = Archive::open(&url, Some(keys()), &config.params).unwrap();
    let mut log =
        TestLog::stopped(TestCluster::of(config), Tuning { segment_bytes: 8 << 10, ..Tuning::default() });
    log.archive = Some(archive);
    log.start_all().await;
    records_move_and_stay_readable(&log, Builder::take_over(log.client("builder-0")).await).await;
}

/// Serves S3 on the first port, with a bucket named `records` that only [`keys`] may use.
async fn start_seaweed(dir: &Path, ports: &[u16]) -> Option<Child> {
    let S3Keys { id, secret } = keys();
    let users = format!(
        r#"{{"identities": [{{"name": "log", "actions": ["Read", "Write"],
            "credentials": [{{"accessKey": "{id}", "secretKey": "{secret}"}}]}}]}}"#
    );
    std::fs::write(dir.join("users.json"), users).unwrap();
    let services = ["s3", "filer", "master", "volume"]
        .iter()
        .flat_map(|name| [format!("-{name}.port"), format!("-{name}.port.grpc")]);
    let server = Command::new("weed")
        .args(["server", "-s3", "-s3.config=users.json", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"])
        .args([
            "-master.telemetry=false",
            "-master.volumeSizeLimitMB=16",
            "-volume.max=32",
            "-volume.minFreeSpace=0",
        ])
        .args(["-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"])
        .args(services.zip(ports).map(|(flag, port)| format!("{flag}={port}")))
        .current_dir(dir)
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .ok()?;
    let make_bucket = async || {
        TcpStream::connect(("127.0.0.1", ports[0])).await.ok()?;
        let (mut filer, mut answer) =
            (TcpStream::connect(("127.0.0.1", ports[2])).await.ok()?, String::new());
        filer.write_all(b"POST /buckets/records/ HTTP/1.0\r\nContent-Length: 0\r\n\r\n").await.ok()?;
        filer.read_to_string(&mut answer).await.ok()?;
        answer.starts_with("HTTP/1.0 201").then_some(())
    };
    eventually("SeaweedFS start", make_bucket).await;
    Some(server)
}
