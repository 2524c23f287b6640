//! The runs that a search reads: from a server's newest slot back, the longest that is stored at each point.

use crate::{
    Error, Index, Result,
    run::{Point, Run, Span},
};
use flotilla_protocol::Slot;
use std::sync::Arc;

/// A merged index of a year needs under 100.
const MOST_RUNS: usize = 512;

pub struct Cover {
    pub head: (Slot, Point),
    /// Newest first.
    pub runs: Vec<Arc<Run>>,
    /// The slots through this one are in none of those, and why.
    pub gap: Option<(Slot, Arc<Error>)>,
}

impl Cover {
    /// It does not fetch again what is `known`.
    pub async fn find(index: &Index, head: (Slot, Point), known: &[Arc<Run>]) -> Self {
        let (mut runs, (mut last, mut end)) = (Vec::<Arc<Run>>::new(), head);
        while last > 0 {
            let found = match runs.len() {
                MOST_RUNS => Err(Error::Unmerged(index.number(last))),
                _ => longest(index, last, end, known).await,
            };
            match found {
                Ok(run) => {
                    (last, end) = (run.span.first() - 1, run.start);
                    runs.push(run);
                }
                Err(error) => return Self { head, runs, gap: Some((last, error.into())) },
            }
        }
        Self { head, runs, gap: None }
    }

    pub fn check_whole(&self) -> Result<()> {
        self.gap.as_ref().map_or(Ok(()), |(_, cause)| Err(cause.clone().into()))
    }
}

async fn longest(index: &Index, last: Slot, end: Point, known: &[Arc<Run>]) -> Result<Arc<Run>> {
    for span in Span::ending_at(last) {
        if let Some(run) = known.iter().find(|run| (run.span, run.end) == (span, end)) {
            return Ok(run.clone());
        }
        if span.level > 0
            && let Some(run) = index.merged(span, end).await?
        {
            return Ok(run.into());
        }
    }
    let run = index.fetch_entry(last).await?.into_run();
    (run.end == end).then(|| run.into()).ok_or(Error::Unlike(index.number(last)))
}
