//! How a history words a refusal for load: `overloaded: retry in 200 ms (REASON)`.

use serde::Deserialize;
use std::fmt;

const CAUSE: &str = "overloaded";

/// The `data` of such a refusal. A gateway that leaves out a field breaks its interface, which the history shows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Overload {
    pub retry_after_ms: Option<u32>,
    pub reason: Option<String>,
}

impl Overload {
    /// `None` if the refusal has another cause.
    pub fn parse(cause: &str) -> Option<Self> {
        let advice = cause.strip_prefix(CAUSE)?;
        let retry =
            advice.strip_prefix(": retry in ").and_then(|rest| rest.split_once(" ms")?.0.parse().ok());
        let reason = advice.split_once(" (").and_then(|(_, rest)| Some(rest.split_once(')')?.0));
        Some(Self { retry_after_ms: retry, reason: reason.map(Into::into) })
    }
}

impl fmt::Display for Overload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{CAUSE}:")?;
        self.retry_after_ms.iter().try_for_each(|ms| write!(f, " retry in {ms} ms"))?;
        self.reason.iter().try_for_each(|reason| write!(f, " ({reason})"))
    }
}
