//! Ends the builder when one of its tasks panics. Otherwise heartbeats could go on without that task's work.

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

    pub async fn raised(&self) {
        self.0.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::offload::offload;
    use std::future::pending;

    #[tokio::test]
    async fn only_a_panic_raises_it_even_on_another_thread_and_before_anyone_listens() {
        let alarm = Alarm::default();
        alarm.guard(async {}).await;
        let cancelled = tokio::spawn(alarm.guard(pending()));
        cancelled.abort();
        assert!(cancelled.await.is_err() && alarm.raised().now_or_never().is_none());

        alarm.guard(offload(|| panic!("as planned"))).await;
        assert!(alarm.raised().now_or_never().is_some());
    }
}
