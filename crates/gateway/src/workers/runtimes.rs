//! Runtimes for the sockets that could keep the node's own busy.
//!
//! A task waits for a turn of every busy task on its runtime. So however many sockets queue on these, they hold up
//! neither those that are being served nor the gateway's links, on which every receipt and refusal waits several times.

use futures::future::BoxFuture;
use std::{future::poll_fn, io, sync::Arc, task::Poll};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::Semaphore,
};
use tokio_util::{context::TokioContext, task::AbortOnDropHandle};

/// Where a socket is served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seat {
    /// It has only read. Long HTTP batches of reads go there too.
    Readers,
    /// The node's own runtime, which has few threads since each costs wake-ups.
    Node,
    /// It sends, and is being refused for load. These threads sleep until there is an overload.
    Crowd,
}

pub struct Runtimes {
    pub readers: Spare,
    crowd: Spare,
    /// Readers' turns to take in a burst of requests.
    pub intake: Arc<Semaphore>,
}

/// `None` only while it is dropped.
pub struct Spare(Option<Runtime>);

impl Spare {
    fn start(name: &str, threads: usize) -> io::Result<Self> {
        Ok(Self(Some(
            Builder::new_multi_thread().worker_threads(threads).thread_name(name).enable_all().build()?,
        )))
    }

    pub fn spawn<F: Future<Output: Send> + Send + 'static>(&self, work: F) -> AbortOnDropHandle<F::Output> {
        AbortOnDropHandle::new(self.0.as_ref().expect("it is running").spawn(work))
    }
}

impl Drop for Spare {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Runtimes {
    pub fn start(threads: usize) -> io::Result<Self> {
        let (readers, crowd) = (Spare::start("readers", threads)?, Spare::start("crowd", threads)?);
        Ok(Self { readers, crowd, intake: Semaphore::new(threads).into() })
    }

    /// Runs `work`, and moves it whenever it waits and its `seat` has changed. [`Seat::Node`] is the caller's task.
    pub async fn host(&self, work: BoxFuture<'static, ()>, seat: impl Fn() -> Seat + Clone + Send + 'static) {
        let mut rest = Some(work);
        while let Some(work) = rest {
            let (taken, seat, mut work) = (seat(), seat.clone(), Some(work));
            let stay = poll_fn(move |cx| match work.as_mut().map(|work| work.as_mut().poll(cx)) {
                Some(Poll::Pending) if seat() != taken => Poll::Ready(work.take()),
                Some(Poll::Pending) => Poll::Pending,
                _ => Poll::Ready(None),
            });
            rest = match taken {
                Seat::Readers => self.readers.spawn(stay).await.ok().flatten(),
                Seat::Node => stay.await,
                // The tasks that it starts serve all senders, so they stay out of the crowd.
                Seat::Crowd => {
                    self.crowd.spawn(TokioContext::new(stay, Handle::current())).await.ok().flatten()
                }
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use parking_lot::Mutex;

    #[tokio::test]
    async fn work_follows_its_seat_and_only_a_readers_tasks_go_with_it() {
        let place = || match std::thread::current().name() {
            Some("readers") => Seat::Readers,
            Some("crowd") => Seat::Crowd,
            _ => Seat::Node,
        };
        let seat = Arc::new(Mutex::new(Seat::Readers));
        let (wanted, (done, places)) = (seat.clone(), tokio::sync::oneshot::channel());
        let work = async move {
            let mut places = Vec::new();
            for next in [Seat::Node, Seat::Crowd, Seat::Node, Seat::Node] {
                places.push((place(), tokio::spawn(async move { place() }).await.unwrap()));
                *wanted.lock() = next;
                tokio::task::yield_now().await;
            }
            done.send(places).unwrap();
        };
        Runtimes::start(1).unwrap().host(Box::pin(work), move || *seat.lock()).await;
        let [readers, node, crowd] = [Seat::Readers, Seat::Node, Seat::Crowd];
        assert_eq!(places.await.unwrap(), [(readers, readers), (node, node), (crowd, node), (node, node)]);
    }
}
