//! Stands before a test's S3 server, and counts, delays or refuses requests.

use std::{
    io::{Read, Result, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

#[derive(Default)]
pub struct Proxy {
    port: u16,
    pub requests: AtomicU64,
    /// Those of the replies.
    pub bytes: AtomicU64,
    pub delay_ms: AtomicU64,
    /// Unless it is zero, the count of requests from which all are refused.
    pub fails_at: AtomicU64,
    /// Unless it is zero, one in so many is refused.
    pub fails_each: AtomicU64,
}

impl Proxy {
    /// `server` is a port on this machine.
    pub fn start(server: u16) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy = Arc::new(Self { port: listener.local_addr().unwrap().port(), ..Self::default() });
        let shared = proxy.clone();
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let proxy = shared.clone();
                thread::spawn(move || proxy.serve(client, server));
            }
        });
        proxy
    }

    pub fn url(&self, prefix: &str) -> String {
        format!("s3://records/{prefix}?endpoint=http://127.0.0.1:{}&region=local", self.port)
    }

    fn serve(&self, client: TcpStream, server: u16) -> Result<()> {
        let server = TcpStream::connect(("127.0.0.1", server))?;
        let count = |reply: &[u8]| {
            self.bytes.fetch_add(reply.len() as u64, Relaxed);
            true
        };
        thread::scope(|scope| {
            scope.spawn(|| pass(&server, &client, count));
            pass(&client, &server, |bytes| self.admits(bytes, &client))
        })
    }

    fn admits(&self, bytes: &[u8], mut client: &TcpStream) -> bool {
        if !["GET /", "PUT /", "HEAD /", "DELETE /"].iter().any(|start| bytes.starts_with(start.as_bytes())) {
            return true;
        }
        let count = self.requests.fetch_add(1, Relaxed) + 1;
        thread::sleep(Duration::from_millis(self.delay_ms.load(Relaxed)));
        let fails = (1..=count).contains(&self.fails_at.load(Relaxed))
            || count.is_multiple_of(self.fails_each.load(Relaxed));
        if fails {
            _ = client.write_all(b"HTTP/1.1 503 Slow Down\r\nConnection: close\r\nContent-Length: 0\r\n\r\n");
        }
        !fails
    }
}

fn pass(mut from: &TcpStream, mut to: &TcpStream, admits: impl Fn(&[u8]) -> bool) -> Result<()> {
    let mut buffer = vec![0; 1 << 16];
    to.set_nodelay(true)?;
    while let Ok(length @ 1..) = from.read(&mut buffer)
        && admits(&buffer[..length])
        && to.write_all(&buffer[..length]).is_ok()
    {}
    to.shutdown(Shutdown::Both)
}
