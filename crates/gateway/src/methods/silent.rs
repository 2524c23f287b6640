//! `flotilla_getSilentNodes`: those that the log's leader has not heard lately.

use super::{Api, Reply};
use crate::{mirror::Source, render::Json};
use std::time::{Duration, Instant};
use tokio::{sync::Mutex, time::timeout};

/// However many clients ask, the leader is asked at most this often. It has as long to answer.
const INTERVAL: Duration = Duration::from_secs(1);

/// The last answer, and when it came.
pub(super) type Silent = Mutex<Option<(Instant, Option<Vec<String>>)>>;

impl Api {
    /// `null` if it cannot tell.
    pub(super) async fn silent_nodes(&self) -> Reply {
        let Source::Cluster(log, _) = &self.mirror.source else { return Ok(Json::null()) };
        let mut last = self.silent.lock().await;
        if last.as_ref().is_none_or(|(at, _)| at.elapsed() >= INTERVAL) {
            let names = timeout(INTERVAL, log.releases()).await.ok().and_then(|it| it.ok()?.silent);
            *last = Some((Instant::now(), names));
        }
        Ok(Json::of(&last.as_ref().map(|(_, names)| names)))
    }
}
