//! What the log's leader says about the time.

use crate::{ledger::MAX_TIME_GAP, messages::NotLeader};
use flotilla_protocol::request;
use serde::{Deserialize, Serialize};
use std::{
    fmt::Display,
    time::{Duration, UNIX_EPOCH},
};

/// The end of the year 9999, which is the last that RFC 3339 can show.
const LAST_DATE: Duration = Duration::from_secs(253_402_300_799);

#[derive(Serialize, Deserialize)]
pub struct GetTime;
request!(GetTime, "log.time", Result<NetworkTime, NotLeader>);

/// The operator's word that this is the time. The answer is false unless the voters' clocks show it.
#[derive(Serialize, Deserialize)]
pub struct VouchForTime(pub Duration);
request!(VouchForTime, "log.vouch_time", Result<bool, NotLeader>);

/// Times are since the Unix epoch. `clocks` is the median of the voters' wall clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NetworkTime {
    Running {
        now: Duration,
        clocks: Option<Duration>,
    },
    /// No voter has counted the time since `at`, and the gap needs the operator.
    Stopped {
        at: Duration,
        clocks: Duration,
        /// What most clocks show, if that is not what the voters' do.
        #[serde(default)]
        others: Option<Duration>,
        /// So many machines are silent that most clocks may differ from the voters'.
        #[serde(default)]
        is_unwitnessed: bool,
    },
    /// No voter has counted the time, and the median is not known.
    Disputed,
}

impl NetworkTime {
    /// `None` while nothing may be sealed.
    pub fn now(&self) -> Option<Duration> {
        match *self {
            Self::Running { now, .. } => Some(now),
            Self::Stopped { .. } | Self::Disputed => None,
        }
    }

    pub fn clocks(&self) -> Option<Duration> {
        match *self {
            Self::Running { clocks, .. } => clocks,
            Self::Stopped { clocks, .. } => Some(clocks),
            Self::Disputed => None,
        }
    }

    /// What the operator must see to, if anything.
    pub fn trouble(&self) -> Option<String> {
        let advice = "If those clocks are right, run `flotilla vouch --time`. If not, correct them";
        match *self {
            Self::Running { now, clocks } => clocks.filter(|clocks| clocks.abs_diff(now) > MAX_TIME_GAP).map(|clocks| {
                let (clocks, now) = (date(clocks), date(now));
                format!("the voters' clocks show {clocks}, over an hour from the network's time, which goes on from {now}. {advice}")
            }),
            Self::Stopped { clocks, others: Some(others), .. } => Some(format!(
                "the voters' clocks show {}, but other nodes' show {}, so no transaction runs. If the voters' are right, run \
                 `flotilla vouch --time`. If not, correct them",
                date(clocks),
                date(others)
            )),
            Self::Stopped { clocks, is_unwitnessed: true, .. } => Some(format!(
                "the voters' clocks show {}, and too few other machines' confirm that, so no transaction runs. Start \
                 more nodes. {advice}",
                date(clocks)
            )),
            Self::Stopped { at, clocks, .. } if clocks < at => Some(format!(
                "time stopped at {}, and the voters' clocks show {}, which is earlier, so no transaction runs. {advice}",
                date(at),
                date(clocks)
            )),
            Self::Stopped { at, clocks, .. } => Some(format!(
                "time stopped at {}, and the voters' clocks show {}. That gap, with any recent ones, is over an hour, so no \
                 transaction runs. {advice}",
                date(at),
                date(clocks)
            )),
            Self::Disputed => Some(
                "the time is unknown until the voters' clocks agree or most nodes answer, so no transaction runs".into(),
            ),
        }
    }
}

/// A time since the Unix epoch, as a date in UTC.
pub fn date(time: Duration) -> impl Display {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + time.min(LAST_DATE))
}
