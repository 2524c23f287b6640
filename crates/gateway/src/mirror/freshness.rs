//! What a follower or a history server may answer, by what it knows of its own history. No I/O.
//!
//! A gateway needs none of this: it [catches up](super::Mirror::catch_up) with the log for each read.

use crate::{error::RpcError, history::Freshness, limits::HISTORY_LAG};
use alloy_eips::BlockNumberOrTag;
use std::time::Instant;

pub(super) const STALE: &str = "this node has not caught up with the network";

/// What an answer claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    /// That some blocks are final.
    Past,
    /// Also that there are no later ones: it is the newest, all that there is, or the start of what is to come.
    Present,
}

impl Claim {
    /// `finalized` is the node's own newest block, however old.
    pub fn of(tag: BlockNumberOrTag) -> Self {
        use BlockNumberOrTag::{Earliest, Finalized, Latest, Number, Pending, Safe};
        match tag {
            Latest | Pending | Safe => Self::Present,
            Earliest | Finalized | Number(_) => Self::Past,
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Unfresh {
    Behind,
    InDoubt,
}

impl From<Unfresh> for RpcError {
    fn from(cause: Unfresh) -> Self {
        Self::unavailable(match cause {
            Unfresh::Behind => format!("{STALE}: ask for `finalized`, or the number of a block that it has"),
            Unfresh::InDoubt => {
                "this server cannot find its newest block in the archive, so ask again. If a restore gave that block up, start the server again"
                    .into()
            }
        })
    }
}

impl Freshness {
    pub(super) fn allows(self, claim: Claim, now: Instant) -> Result<(), Unfresh> {
        match claim {
            _ if self.is_in_doubt => Err(Unfresh::InDoubt),
            Claim::Present if self.lasts_until(now).is_none() => Err(Unfresh::Behind),
            Claim::Past | Claim::Present => Ok(()),
        }
    }

    /// When it will be behind, unless it hears more. `None` if it is already.
    pub(super) fn lasts_until(self, now: Instant) -> Option<Instant> {
        self.current_at.map(|at| at + HISTORY_LAG).filter(|end| now < *end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn a_node_that_is_behind_speaks_only_of_the_past_and_one_in_doubt_of_nothing() {
        let (heard, tick) = (Instant::now(), Duration::from_millis(1));
        for (current_at, waited, is_current) in [
            (Some(heard), Duration::ZERO, true),
            (Some(heard), HISTORY_LAG - tick, true),
            (Some(heard), HISTORY_LAG, false),
            (None, Duration::ZERO, false),
        ] {
            let allowed = |is_in_doubt| {
                [Claim::Past, Claim::Present]
                    .map(|it| Freshness { current_at, is_in_doubt }.allows(it, heard + waited))
            };
            assert_eq!(allowed(false), [Ok(()), if is_current { Ok(()) } else { Err(Unfresh::Behind) }]);
            assert_eq!(allowed(true), [Err(Unfresh::InDoubt), Err(Unfresh::InDoubt)]);
        }
    }
}
