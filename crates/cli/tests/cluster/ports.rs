//! Free ranges of ports, for tests that run side by side.

use std::{
    net::{TcpListener, TcpStream},
    time::{Duration, Instant},
};

/// Under `cargo test` only the ranges limit how many clusters run at once, so the last test waits for most others.
const QUEUE: Duration = Duration::from_secs(30 * 60);

/// A range of a thousand ports. Holding its last one keeps other tests, `bench` and `demo` out of it.
pub struct Ports {
    pub first: u16,
    _claim: TcpListener,
}

pub fn ports() -> Ports {
    let claim = |first| Some(Ports { first, _claim: TcpListener::bind(("127.0.0.1", first + 999)).ok()? });
    // The last holder's nodes can outlive its claim by a moment.
    let is_empty =
        |it: &Ports| (it.first..it.first + 999).all(|port| TcpStream::connect(("127.0.0.1", port)).is_err());
    let started = Instant::now();
    loop {
        // Above the ports that `fetch` refuses. The last few below Linux's outgoing ports are left to `bench`.
        if let Some(ports) = (11_000..28_000).step_by(1_000).filter_map(claim).find(is_empty) {
            return ports;
        }
        assert!(started.elapsed() < QUEUE, "no range of ports is free");
        std::thread::sleep(Duration::from_millis(50));
    }
}
