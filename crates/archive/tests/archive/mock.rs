//! A small S3 server on loopback, whose answers a test can replace.

use alloy_primitives::hex;
use flotilla_archive::S3Keys;
use md5::{Digest, Md5};
use parking_lot::Mutex;
use std::{collections::BTreeMap, io, sync::Arc};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
};

pub enum Fault {
    Hang,
    /// Answers with this status, and does nothing.
    Status(u16),
    /// Refuses, as S3 does a read of an object in Glacier.
    Cold,
    /// Sends only the headers, as SeaweedFS does if its disk has rotted.
    NoBody,
    HalfBody,
    /// Gives an ETag that is no MD5, as for an encrypted object.
    OpaqueTag,
}

/// Takes a request's method and key.
type Faults = fn(&str, &str) -> Option<Fault>;

pub struct MockS3 {
    pub url: String,
    pub objects: Mutex<BTreeMap<String, Vec<u8>>>,
    pub faults: Mutex<Faults>,
    /// By key, the headers that it was put with.
    pub metadata: Mutex<BTreeMap<String, String>>,
}

pub fn keys() -> Option<S3Keys> {
    Some(S3Keys { id: "none".into(), secret: "none".into(), token: None })
}

impl MockS3 {
    pub async fn start() -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("s3://bucket?endpoint=http://{}&region=none", listener.local_addr().unwrap());
        let mock = Arc::new(Self {
            url,
            metadata: Mutex::default(),
            objects: Mutex::default(),
            faults: Mutex::new(|_, _| None),
        });
        let server = mock.clone();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(server.clone().serve(BufReader::new(socket)));
            }
        });
        mock
    }

    async fn serve(self: Arc<Self>, mut socket: BufReader<TcpStream>) -> io::Result<()> {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            if socket.read_line(&mut head).await? == 0 {
                return Ok(());
            }
        }
        let header = |name| head.lines().find_map(|line| line.strip_prefix(name));
        let mut body = vec![0; header("content-length: ").map_or(0, |length| length.parse().unwrap())];
        socket.read_exact(&mut body).await?;
        let [method, path, ..] = Vec::from_iter(head.split(' '))[..] else { panic!("{head}") };
        let key = path.trim_start_matches("/bucket/");
        let fault = self.faults.lock()(method, key);
        if method == "PUT" && fault.is_none() {
            let own = head.split_inclusive('\n').filter(|line| line.starts_with("x-amz-meta-"));
            self.metadata.lock().insert(key.into(), own.collect());
        }
        let metadata = self.metadata.lock().get(key).cloned().unwrap_or_default();
        let (status, headers, body) = match fault {
            Some(Fault::Hang) => return socket.read_u8().await.map(drop),
            Some(Fault::Status(status)) => (status, String::new(), Vec::new()),
            Some(Fault::Cold) => {
                (403, String::new(), "<Error><Code>InvalidObjectState</Code></Error>".into())
            }
            _ => self.answer(method, key, header("range: bytes="), body),
        };
        let tag = hex::encode(Md5::digest(self.objects.lock().get(key).unwrap_or(&Vec::new())));
        let tag = if let Some(Fault::OpaqueTag) = fault { "opaque" } else { &tag };
        let sent = match (method, fault) {
            ("HEAD", _) | (_, Some(Fault::NoBody)) => 0,
            (_, Some(Fault::HalfBody)) => body.len() / 2,
            _ => body.len(),
        };
        let head = format!(
            "HTTP/1.1 {status} -\r\n{headers}{metadata}Content-Length: {}\r\nConnection: close\r\nETag: \"{tag}\"\r\n\
             Last-Modified: Thu, 01 Jan 1970 00:00:00 GMT\r\n\r\n",
            body.len()
        );
        socket.write_all(&[head.as_bytes(), &body[..sent]].concat()).await
    }

    fn answer(&self, method: &str, key: &str, range: Option<&str>, body: Vec<u8>) -> (u16, String, Vec<u8>) {
        let mut objects = self.objects.lock();
        let plain = |status, body: &[u8]| (status, String::new(), body.to_vec());
        match (method, objects.get(key), range.and_then(|range| range.split_once('-'))) {
            ("PUT", ..) => {
                objects.insert(key.into(), body);
                plain(200, b"")
            }
            ("DELETE", ..) => {
                objects.remove(key);
                plain(204, b"")
            }
            // It lacks `DeleteObjects`, as some stores do.
            ("POST", ..) => plain(501, b""),
            // It lists every object, whatever the prefix.
            _ if key.contains("list-type=2") => {
                let entry = |key| {
                    format!(
                        "<Contents><Key>{key}</Key><Size>0</Size><LastModified>1970-01-01T00:00:00Z</LastModified></Contents>"
                    )
                };
                let entries = String::from_iter(objects.keys().map(entry));
                plain(200, format!("<ListBucketResult>{entries}</ListBucketResult>").as_bytes())
            }
            (_, None, _) => plain(404, b""),
            (_, Some(found), None) => plain(200, found),
            (_, Some(found), Some((from, to))) => {
                let (from, to) = (from.parse().unwrap(), to.parse::<usize>().unwrap().min(found.len() - 1));
                (
                    206,
                    format!("Content-Range: bytes {from}-{to}/{}\r\n", found.len()),
                    found[from..=to].into(),
                )
            }
        }
    }
}
