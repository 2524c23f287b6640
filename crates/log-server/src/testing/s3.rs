//! A real S3 server: SeaweedFS, on loopback.

use crate::server::S3Keys;
use flotilla_net::testing::{TestCluster, specs};
use flotilla_protocol::{Params, cluster::Role};
use std::{
    io::{Read, Write},
    net::TcpStream,
    os::unix::fs::FileExt,
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};
use tempfile::TempDir;

/// It has a bucket named `records`, which only [`S3Server::keys`] may use. It stops when dropped.
pub struct S3Server {
    process: Child,
    port: u16,
    dir: TempDir,
}

impl S3Server {
    pub fn keys() -> S3Keys {
        S3Keys { id: "flotilla".into(), secret: "only-for-this-test".into(), token: None }
    }

    pub fn endpoint(&self) -> String {
        format!("http://127.0.0.1:{}", self.port)
    }

    pub fn url(&self, prefix: &str) -> String {
        format!("s3://records/{prefix}?endpoint={}&region=local", self.endpoint())
    }

    pub fn start() -> Self {
        let (dir, S3Keys { id, secret, .. }) = (tempfile::tempdir().expect("a directory"), Self::keys());
        let spare = TestCluster::new(Params::default(), specs(Role::Log, 8));
        let ports: Vec<_> = spare.cluster.nodes.iter().map(|node| node.port).collect();
        let users = format!(
            r#"{{"identities": [{{"name": "log", "actions": ["Read", "Write", "List"],
            "credentials": [{{"accessKey": "{id}", "secretKey": "{secret}"}}]}}]}}"#
        );
        std::fs::write(dir.path().join("users.json"), users).expect("a file");
        let services = ["s3", "filer", "master", "volume"]
            .iter()
            .flat_map(|name| [format!("-{name}.port"), format!("-{name}.port.grpc")]);
        let process = Command::new("weed")
            .args(["server", "-s3", "-s3.config=users.json", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"])
            .args(["-master.telemetry=false", "-master.volumeSizeLimitMB=16"])
            .args(["-volume.max=32", "-volume.minFreeSpace=0"])
            .args(["-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"])
            .args(services.zip(&ports).map(|(flag, port)| format!("{flag}={port}")))
            .current_dir(&dir)
            .stderr(Stdio::null())
            .spawn()
            .expect("SeaweedFS's `weed` must be on PATH; conda-forge has it as `seaweedfs`");
        let (server, started) = (Self { process, port: ports[0], dir }, Instant::now());
        while server.make_bucket(ports[2]).is_none() {
            assert!(started.elapsed() < Duration::from_secs(120), "SeaweedFS did not start");
            std::thread::sleep(Duration::from_millis(20));
        }
        server
    }

    /// Flips a bit on the server's disk, in the object that has these bytes.
    pub fn rot(&self, object: &[u8]) {
        let files = self.dir.path().read_dir().expect("a directory").flatten().map(|entry| entry.path());
        let mut volumes = files.filter(|path| path.extension().is_some_and(|end| end == "dat"));
        let found = volumes.find_map(|path| {
            Some((std::fs::read(&path).ok()?.windows(object.len()).position(|bytes| bytes == object)?, path))
        });
        let (offset, path) = found.expect("a volume has the object");
        let volume = std::fs::File::options().write(true).open(path).expect("a file");
        volume.write_all_at(&[object[0] ^ 1], offset as u64).expect("a write");
    }

    fn make_bucket(&self, filer_port: u16) -> Option<()> {
        TcpStream::connect(("127.0.0.1", self.port)).ok()?;
        let (mut filer, mut answer) = (TcpStream::connect(("127.0.0.1", filer_port)).ok()?, String::new());
        filer.write_all(b"POST /buckets/records/ HTTP/1.0\r\nContent-Length: 0\r\n\r\n").ok()?;
        filer.read_to_string(&mut answer).ok()?;
        answer.starts_with("HTTP/1.0 201").then_some(())
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}
