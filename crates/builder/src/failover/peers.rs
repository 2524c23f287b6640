//! A stream from each builder to each other one. It carries [notices](crate::trial::Notices), and pulses between them.
//!
//! They share it so that a standby has read a dead builder's last notices by the time that it sees the connection close.

use super::Presence;
use alloy_primitives::Bytes;
use flotilla_net::{Node, OrderedStream, Router, Signal};
use flotilla_protocol::{
    cluster::Role,
    rpc::{Opening, builder::PULSE_INTERVAL},
};
use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{future::poll_fn, io::ErrorKind, mem::take, sync::Arc, task::Poll, time::Instant};
use tokio::time::timeout;

#[derive(Serialize, Deserialize)]
struct Tell;

impl Opening for Tell {
    const METHOD: &str = "builder.notices";
    const WINDOW_BYTES: usize = 4 << 20;
    /// A pulse is empty.
    type Up = Bytes;
    type Down = ();
}

#[derive(Default)]
pub struct Peers {
    pub presence: Presence,
    streams: Mutex<HashMap<String, OrderedStream<Bytes, ()>>>,
    /// Whoever has the turn writes all of these, so notices that meet share a write.
    unsent: Mutex<Vec<u8>>,
    turn: tokio::sync::Mutex<()>,
}

impl Peers {
    pub fn route(
        &self,
        router: Router,
        on_notices: impl Fn(&[u8]) + Clone + Send + Sync + 'static,
    ) -> Router {
        let presence = self.presence.clone();
        router.streams(Role::Builder, move |caller, Tell, connection| {
            let (mut stream, presence, on_notices) =
                (OrderedStream::accept::<Tell>(connection), presence.clone(), on_notices.clone());
            async move {
                while let Signal::Message(notices) = stream.signal().await {
                    presence.heard(&caller.name, Instant::now());
                    if !notices.is_empty() {
                        on_notices(&notices);
                    }
                }
                presence.closed(&caller.name);
            }
        })
    }

    /// Keeps the streams open, so that no notice waits for a handshake.
    pub async fn connect(self: Arc<Self>, node: Node) {
        loop {
            self.pulse(&node);
            let drive = poll_fn(|context| {
                for (name, stream) in self.streams.lock().iter_mut() {
                    while let Poll::Ready(signal) = stream.poll_signal(context, true) {
                        if matches!(signal, Signal::Broken(error) if error.kind() == ErrorKind::ConnectionRefused)
                        {
                            self.presence.refused(name);
                        }
                    }
                }
                Poll::<()>::Pending
            });
            _ = timeout(PULSE_INTERVAL, drive).await;
        }
    }

    fn pulse(&self, node: &Node) {
        let mut others = node.net.roster.with_role(Role::Builder);
        others.retain(|builder| builder.name != node.spec.name);
        let mut streams = self.streams.lock();
        streams.retain(|name, _| others.iter().any(|builder| builder.name == *name));
        for builder in &others {
            let stream =
                streams.entry(builder.name.clone()).or_insert_with(|| node.net.peer(builder).stream(&Tell));
            if stream.is_connected() && stream.has_room() {
                stream.send(&Bytes::new());
            }
        }
    }

    /// Returns once they have left this process, unless a standby has stopped reading. No other task need run for that.
    pub async fn tell(&self, notices: &[u8]) {
        self.unsent.lock().extend(notices);
        let _turn = self.turn.lock().await;
        let notices = Bytes::from(take(&mut *self.unsent.lock()));
        for stream in self.streams.lock().values_mut().filter(|it| it.has_room() && !notices.is_empty()) {
            stream.send(&notices);
            stream.flush();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{super::Sign, *};
    use flotilla_net::testing::{TestCluster, specs};
    use futures::FutureExt;
    use std::time::Duration;
    use tokio::{task::JoinSet, time::sleep};

    #[tokio::test]
    async fn a_standby_has_a_dead_builders_last_notice_by_the_time_that_it_finds_it_gone() {
        let (test, began) = (TestCluster::new(Default::default(), specs(Role::Builder, 2)), Instant::now());
        let start = |name| {
            let (node, peers, noticed) =
                (test.node(name), Arc::<Peers>::default(), Arc::<Mutex<Vec<u8>>>::default());
            let (noting, mut tasks) = (noticed.clone(), JoinSet::new());
            let router = peers.route(Router::new(), move |notices| noting.lock().extend(notices));
            tasks.spawn(peers.clone().connect(node.clone()));
            tasks.spawn(async move { node.serve(router).await.unwrap() });
            (peers, noticed, tasks)
        };
        let ((builder, _, process), (standby, noticed, _process)) = (start("builder-0"), start("builder-1"));
        let watch = async {
            while ![&builder, &standby]
                .iter()
                .all(|it| it.streams.lock().values().any(OrderedStream::is_connected))
            {
                sleep(PULSE_INTERVAL).await;
            }
            sleep(2 * PULSE_INTERVAL).await;
            builder.tell(&[7; 8]).now_or_never().expect("it waits for nothing");
            // Judged as of the moment of its death, so that a slow machine does not let the sign lapse.
            let died = Instant::now();
            drop((process, builder));
            while standby.presence.sign("builder-0", began, died) != Some(Sign::Gone) {
                sleep(Duration::from_millis(1)).await;
            }
        };
        timeout(Duration::from_secs(60), watch).await.unwrap();
        assert_eq!(*noticed.lock(), [7; 8]);
    }
}
