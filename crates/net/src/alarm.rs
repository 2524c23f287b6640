//! Ends a node when a task that it needs panics. Otherwise it could stay ready without that task's work.

use futures::FutureExt;
use std::{panic::AssertUnwindSafe, sync::Arc};
use tokio::sync::Notify;

#[derive(Clone, Default)]
pub struct Alarm(Arc<Notify>);

impl Alarm {
    /// The same task, which raises the alarm if it panics.
    pub fn guard<F: Future<Output = ()>>(&self, task: F) -> impl Future<Output = ()> + use<F> {
        let alarm = self.0.clone();
        AssertUnwindSafe(task).catch_unwind().map(move |ended| ended.unwrap_or_else(|_| alarm.notify_one()))
    }

    pub(crate) async fn raised(&self) {
        self.0.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Router, ServeError,
        testing::{TestCluster, specs},
    };
    use flotilla_protocol::{Params, cluster::Role};
    use std::future::pending;

    #[tokio::test]
    async fn only_a_panic_raises_it_even_on_another_thread_and_before_anyone_listens() {
        let alarm = Alarm::default();
        alarm.guard(async {}).await;
        let cancelled = tokio::spawn(alarm.guard(pending()));
        cancelled.abort();
        assert!(cancelled.await.is_err() && alarm.raised().now_or_never().is_none());

        let task = alarm.guard(async { panic!("as planned") });
        std::thread::spawn(|| task.now_or_never()).join().unwrap();
        assert!(alarm.raised().now_or_never().is_some());
    }

    #[tokio::test]
    async fn it_ends_its_node() {
        let node = TestCluster::new(Params::default(), specs(Role::Verifier, 1)).node("verifier-0");
        tokio::spawn(node.net.clone().alarm.guard(async { panic!("as planned") }));
        assert!(matches!(node.serve(Router::new()).await, Err(ServeError::Panicked)));
    }
}
