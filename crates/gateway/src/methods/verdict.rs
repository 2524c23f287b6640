//! The answer to a send that gets no receipt. Every one is chosen here, from what the gateway knows. No I/O.
//!
//! Whoever refuses a send looks only at that copy, and an earlier one may have executed.

use crate::{error::RpcError, limits, send::Outcome};
use alloy_primitives::TxHash;
use flotilla_protocol::{Overload, Refusal};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// `eth_sendRawTransaction`.
    Plain,
    /// `eth_sendRawTransactionSync`.
    Sync,
    /// The same with `resend`, which asks for the receipt whichever copy executed.
    Resend,
}

/// What the gateway has in memory of a transaction, apart from this send of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Known {
    Nothing,
    /// It was in a frame, or was left with a builder. It may have been dropped since, or never have run.
    Earlier,
    /// It is part of a redo, or may be. The builder then executes or drops it by itself, whatever happens to a resend.
    Unsettled,
    Executed,
}

/// Why a send has no receipt.
#[derive(Debug)]
pub enum Failure {
    Refused(RpcError),
    /// Refused, but this very send may have executed in frames that the gateway skipped.
    RefusedAfterGap(RpcError),
    /// Refused, and then not found in the whole history.
    Absent(RpcError),
    /// Turned away, and not found to have executed. A builder may still hold a copy that the gateway remembers.
    Screened(RpcError),
    /// Turned away, while nobody could say whether it had executed.
    Unscreened(RpcError),
    Unknown(String),
    /// The same, where only another copy can execute.
    Rivalled(String),
    /// It has executed, but the hash might be a second one, and `already known` might make its only sender pay again.
    OriginUnknown,
}

/// When the history is searched for a transaction before a refusal of it stands. The last two kinds are otherwise
/// [screened](crate::send::Sender::screen).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Search {
    /// It has no signer, or the builder found its nonce unused.
    Needless,
    Always,
    /// The refusal tells of a fault, and promise 8 wants it even if that fault has taken the history down.
    IfInReach,
    /// The refusal sheds load, to which a search would add. Only bytes that the gateway remembers are worth one.
    IfRemembered,
}

impl Search {
    fn before(refusal: &RpcError) -> Self {
        use Overload::*;
        match refusal {
            RpcError::Refused(
                Refusal::InvalidSender | Refusal::NonceTooHigh { .. } | Refusal::InsufficientFunds { .. },
            ) => Self::Needless,
            RpcError::Refused(Refusal::Overloaded { reason, .. }) => match reason {
                Paused | Quota => Self::Always,
                NoBuilder | Halted | LogFull | ShardUnavailable => Self::IfInReach,
                Connections | Reads | SlowConnection | GatewayBehind | GatewayFull | Signatures
                | Forwarding | Execution | Verification | PoolFull | SenderLimit | EarlierNonceRefused
                | EarlyNonces | ColdReads | RedoStalled => Self::IfRemembered,
            },
            RpcError::NotReady(_) => Self::IfInReach,
            _ => Self::Always,
        }
    }
}

impl Failure {
    /// `None` if it has executed.
    pub fn of(outcome: Outcome, is_repeat: bool) -> Option<Self> {
        let (refusal, refused): (_, fn(_) -> _) = match outcome {
            Outcome::Executed(..) | Outcome::ExecutedEarlier(..) => return None,
            Outcome::Unknown(cause) => return Some(Self::Unknown(cause)),
            Outcome::Refused(refusal) => (refusal, Self::Refused),
            Outcome::RefusedAfterGap(refusal) => (refusal, Self::RefusedAfterGap),
        };
        Some(match refusal {
            Refusal::AwaitsRedo => Self::Rivalled(refusal.to_string()),
            // The gateway held it when this copy came, so only the first is told that a wait ran out.
            Refusal::Overloaded { .. } | Refusal::NonceTooHigh { .. } | Refusal::Expired if is_repeat => {
                Self::Rivalled(format!("it was already pending, and that send was refused: {refusal}"))
            }
            _ => refused(refusal.into()),
        })
    }

    /// Whether this send can have no effect, whatever becomes of other copies.
    pub fn is_void(&self) -> bool {
        matches!(self, Self::Refused(_) | Self::Screened(_) | Self::Rivalled(_))
    }

    /// What is left of it once a search has found nothing.
    pub fn once_absent(self) -> Self {
        match self {
            Self::Refused(refusal) if Search::before(&refusal) == Search::IfRemembered => {
                Self::Screened(refusal)
            }
            Self::Refused(refusal) | Self::RefusedAfterGap(refusal) => Self::Absent(refusal),
            _ => self,
        }
    }

    /// What is left of it once a search has failed.
    pub fn once_unsearched(self, error: &RpcError) -> Self {
        match self {
            Self::Refused(refusal) if Search::before(&refusal) == Search::IfInReach => {
                Self::Unscreened(refusal)
            }
            Self::Refused(_) => Self::Rivalled(format!("the history is {error}")),
            _ => Self::Unknown(format!("the history is {error}")),
        }
    }

    /// Whether the history must be searched before the [`verdict`].
    pub fn needs_search(&self, known: Known, is_in_reach: impl FnOnce() -> bool) -> bool {
        match self {
            _ if known == Known::Unsettled => false,
            Self::RefusedAfterGap(_) => true,
            Self::Refused(refusal) => match Search::before(refusal) {
                Search::Always => true,
                // Amid a fault, one that is in doubt already is answered at once.
                Search::IfInReach => known == Known::Nothing && is_in_reach(),
                Search::IfRemembered => known == Known::Earlier && is_in_reach(),
                Search::Needless => false,
            },
            _ => false,
        }
    }

    /// Whether a screen that finds nothing settles it.
    pub fn needs_only_screen(&self, known: Known) -> bool {
        self.needs_screen(known) && !self.needs_search(known, || true)
    }

    /// Whether it must at least be screened. What the gateway remembers is never refused without a search.
    pub fn needs_screen(&self, known: Known) -> bool {
        known == Known::Nothing
            && matches!(self, Self::Refused(refusal) if Search::before(refusal) != Search::Needless)
    }
}

pub fn verdict(method: Method, hash: TxHash, failure: Failure, known: Known) -> RpcError {
    let unknown = |cause: &str| RpcError::OutcomeUnknown { hash, cause: cause.into() };
    assert!(!failure.needs_search(known, || false), "a refusal has skipped its search");
    assert!(!failure.needs_screen(known), "a refusal was not screened");
    let (has_not_executed, refusal) = match failure {
        Failure::OriginUnknown => return unknown("it has executed, perhaps through another gateway"),
        _ if (method, known) == (Method::Plain, Known::Executed) => return RpcError::AlreadyKnown(None),
        Failure::Unknown(cause) | Failure::Rivalled(cause) => return unknown(&cause),
        _ if (method, known) == (Method::Sync, Known::Executed) => return RpcError::AlreadyKnown(Some(hash)),
        Failure::Absent(refusal) => (true, refusal),
        Failure::Screened(refusal) => (false, refusal),
        Failure::Unscreened(refusal) => {
            let (retry_after_ms, reason) = match refusal {
                RpcError::Refused(Refusal::Overloaded { retry_after_ms, reason }) => {
                    (retry_after_ms, reason.name())
                }
                _ => (limits::RETRY_AFTER_MS, "not_ready"),
            };
            (false, RpcError::Unscreened { hash, retry_after_ms, reason })
        }
        Failure::Refused(refusal) | Failure::RefusedAfterGap(refusal) => {
            (Search::before(&refusal) == Search::Needless, refusal)
        }
    };
    match (known, refusal) {
        (Known::Executed, _) => unknown("it has just executed"),
        (Known::Unsettled, _) => unknown("a redo may execute it, or may have"),
        (Known::Earlier, _) if !has_not_executed => {
            unknown("it was sent before, and the gateway cannot look it up now")
        }
        (_, RpcError::Refused(Refusal::NonceTooHigh { expected, got })) => {
            RpcError::NonceGap { expected, got }
        }
        (_, refusal) => refusal,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    const ALL_KNOWN: [Known; 4] = [Known::Nothing, Known::Earlier, Known::Unsettled, Known::Executed];
    const GAP: Refusal = Refusal::NonceTooHigh { expected: 0, got: 1 };
    const LOAD: Refusal = Overload::Execution.retry_in(Duration::ZERO);

    #[test]
    fn only_what_has_executed_is_already_known_and_nothing_that_may_is_refused() {
        const KNOWN: i32 = 0;
        let joined = |refusal| Failure::of(Outcome::Refused(refusal), true).unwrap();
        // For a gateway that knows nothing, an earlier send, a revoked receipt and a standing one.
        let table: [(&dyn Fn() -> Failure, _, _); 11] = [
            (&|| Failure::OriginUnknown, [4; 4], [4; 4]),
            (&|| Failure::Unscreened(LOAD.into()), [4, 4, 4, KNOWN], [4; 4]),
            (&|| Failure::Unscreened(RpcError::NotReady(TxHash::ZERO)), [4, 4, 4, KNOWN], [4; 4]),
            (&|| Failure::Screened(LOAD.into()), [-32005, 4, 4, KNOWN], [-32005, 4, 4, 4]),
            (&|| Failure::Screened(RpcError::NotReady(TxHash::ZERO)), [5, 4, 4, KNOWN], [5, 4, 4, 4]),
            (&|| Failure::Refused(GAP.into()), [6, 6, 4, KNOWN], [6, 6, 4, 4]),
            (&|| Failure::Absent(LOAD.into()), [-32005, -32005, 4, KNOWN], [-32005, -32005, 4, 4]),
            (
                &|| Failure::Absent(Refusal::NonceTaken.into()),
                [-32000, -32000, 4, KNOWN],
                [-32000, -32000, 4, 4],
            ),
            (&|| joined(LOAD), [4, 4, 4, KNOWN], [4; 4]),
            (&|| joined(GAP), [4, 4, 4, KNOWN], [4; 4]),
            (&|| Failure::Unknown("no full gateway answers".into()), [4, 4, 4, KNOWN], [4; 4]),
        ];
        for (failure, plain, sync) in table {
            for (method, expected) in [(Method::Plain, plain), (Method::Resend, sync)] {
                let code = |known| match verdict(method, TxHash::ZERO, failure(), known) {
                    RpcError::AlreadyKnown(_) => KNOWN,
                    error => error.code(),
                };
                assert_eq!(ALL_KNOWN.map(code), expected, "{method:?}, {:?}", failure());
            }
        }
    }

    #[test]
    fn a_sync_send_is_already_known_only_if_its_own_copy_was_refused() {
        let answer = |failure| verdict(Method::Sync, TxHash::ZERO, failure, Known::Executed);
        let answers = [Failure::Refused(LOAD.into()), Failure::Unknown("late".into())].map(answer);
        assert_eq!(
            answers.map(|it| (it.code(), it.to_string() == "already known")),
            [(-32010, true), (4, false)]
        );
    }

    #[test]
    fn a_refusal_that_says_nothing_of_the_nonce_waits_for_the_history() {
        let closed = [Overload::Paused, Overload::Quota].map(|reason| reason.retry_in(Duration::ZERO));
        let invalid = [
            Refusal::FeeCapTooLow,
            Refusal::GasCap,
            Refusal::Poisonous,
            Refusal::Expired,
            Refusal::NonceTaken,
            Refusal::NonceTooLow { expected: 1, got: 0 },
            Refusal::Invalid("exceeds block gas limit".into()),
        ];
        let outcomes = invalid.into_iter().chain(closed).map(Outcome::Refused);
        for outcome in outcomes.chain([Outcome::RefusedAfterGap(LOAD)]) {
            let failure = Failure::of(outcome, false).unwrap();
            let needs = ALL_KNOWN.map(|known| failure.needs_search(known, || false));
            assert_eq!(needs, [true, true, false, true], "{failure:?}");
        }
    }

    #[test]
    fn remembered_bytes_that_meet_overload_are_looked_up_and_never_refused() {
        let failure = Failure::Refused(LOAD.into());
        assert_eq!([true, false].map(|reach| failure.needs_search(Known::Earlier, || reach)), [true, false]);
        assert_eq!(verdict(Method::Sync, TxHash::ZERO, failure.once_absent(), Known::Earlier).code(), 4);
    }

    #[test]
    fn overload_is_only_screened_and_so_is_a_fault_if_a_search_would_wait() {
        let needs = |refusal: RpcError| {
            [true, false]
                .map(|reach| Failure::Refused(refusal.clone()).needs_search(Known::Nothing, || reach))
        };
        assert_eq!(needs(RpcError::NotReady(TxHash::ZERO)), [true, false]);
        assert_eq!(needs(RpcError::overloaded(Overload::Halted)), [true, false]);
        assert_eq!(needs(LOAD.into()), [false; 2]);
        for refusal in [LOAD.into(), RpcError::NotReady(TxHash::ZERO)] {
            let failure = Failure::Refused(refusal);
            assert_eq!(ALL_KNOWN.map(|known| failure.needs_screen(known)), [true, false, false, false]);
        }
    }
}
