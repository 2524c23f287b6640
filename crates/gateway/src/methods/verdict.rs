//! The answer to a send that gets no receipt. Every one is chosen here, from what the gateway knows. No I/O.
//!
//! Whoever refuses a send looks only at that copy, and an earlier one may have executed.

use crate::{
    error::RpcError,
    limits,
    send::{
        Method, Origin, Outcome,
        copies::{Answer, answer},
    },
};
use alloy_primitives::TxHash;
use flotilla_protocol::{Overload, Refusal};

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
    /// Refused, and then not found in the whole history. That says nothing of a run that a reorg has revoked.
    Absent(RpcError, Origin),
    /// Turned away, and not found to have executed. A builder may still hold a copy that the gateway remembers.
    Screened(RpcError),
    /// Turned away, while nobody could say whether it had executed.
    Unscreened(RpcError),
    /// Not refused, for this cause.
    Doubt(Origin, String),
}

pub struct Verdict {
    pub error: RpcError,
    /// It is given only once the caller's time is up.
    pub is_held: bool,
}

impl From<RpcError> for Verdict {
    fn from(error: RpcError) -> Self {
        Self { error, is_held: false }
    }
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
    pub fn of(outcome: Outcome) -> Option<Self> {
        Some(match outcome {
            Outcome::Executed(..) | Outcome::ExecutedEarlier(..) | Outcome::ExecutedUnseen(..) => {
                return None;
            }
            Outcome::Unknown(cause) => Self::Doubt(Origin::Unknown, cause),
            Outcome::Refused(owed @ Refusal::AwaitsRedo) => Self::Doubt(Origin::Elsewhere, owed.to_string()),
            Outcome::RefusedAfterGap(owed @ Refusal::AwaitsRedo) => {
                Self::Doubt(Origin::Unknown, owed.to_string())
            }
            Outcome::Refused(refusal) => Self::Refused(refusal.into()),
            Outcome::RefusedAfterGap(refusal) => Self::RefusedAfterGap(refusal.into()),
        })
    }

    /// Whose copy it is, if the transaction turns out to have run.
    pub fn origin(&self) -> Origin {
        match self {
            Self::Refused(_) | Self::Screened(_) | Self::Unscreened(_) => Origin::Elsewhere,
            Self::RefusedAfterGap(_) => Origin::Unknown,
            Self::Absent(_, origin) | Self::Doubt(origin, _) => *origin,
        }
    }

    /// What is left of it once a search has found nothing.
    pub fn once_absent(self) -> Self {
        let origin = self.origin();
        match self {
            Self::Refused(refusal) if Search::before(&refusal) == Search::IfRemembered => {
                Self::Screened(refusal)
            }
            Self::Refused(refusal) | Self::RefusedAfterGap(refusal) => Self::Absent(refusal, origin),
            _ => self,
        }
    }

    /// What is left of it once a search has failed.
    pub fn once_unsearched(self, error: &RpcError) -> Self {
        match self {
            Self::Refused(refusal) if Search::before(&refusal) == Search::IfInReach => {
                Self::Unscreened(refusal)
            }
            _ => Self::Doubt(self.origin(), format!("the history is {error}")),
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

/// For a transaction whose receipt stands.
pub fn success(method: Method, hash: TxHash, origin: Origin) -> Result<(), Verdict> {
    match answer(method, origin, true) {
        Answer::Success => Ok(()),
        other => Err(worded(other, method, hash, "it has executed, perhaps through another gateway".into())),
    }
}

pub fn verdict(method: Method, hash: TxHash, failure: Failure, known: Known) -> Verdict {
    assert!(!failure.needs_search(known, || false), "a refusal has skipped its search");
    assert!(!failure.needs_screen(known), "a refusal was not screened");
    // The ledger shows enough to deny a copy. A success takes the entry itself.
    let answer = match answer(method, failure.origin(), known == Known::Executed) {
        Answer::Success => Answer::Doubt,
        other => other,
    };
    let in_doubt = |cause: &str| worded(answer, method, hash, cause.into());
    let (has_not_executed, refusal) = match failure {
        Failure::Doubt(_, cause) => return in_doubt(&cause),
        Failure::Absent(refusal, _) => (true, refusal),
        Failure::Screened(refusal) => (false, refusal),
        Failure::Unscreened(refusal) => {
            let (retry_after_ms, reason) = match refusal {
                RpcError::Refused(Refusal::Overloaded { retry_after_ms, reason }) => {
                    (retry_after_ms, reason.name())
                }
                _ => (limits::RETRY_AFTER_MS, "not_ready"),
            };
            let as_no_effect = answer == Answer::NoEffect;
            (false, RpcError::Unscreened { hash, retry_after_ms, reason, as_no_effect })
        }
        Failure::Refused(refusal) | Failure::RefusedAfterGap(refusal) => {
            (Search::before(&refusal) == Search::Needless, refusal)
        }
    };
    match (known, refusal) {
        (Known::Executed, _) => in_doubt("it has just executed"),
        (Known::Unsettled, _) => in_doubt("a redo may execute it, or may have"),
        (Known::Earlier, _) if !has_not_executed => {
            in_doubt("it was sent before, and the gateway cannot look it up now")
        }
        (_, RpcError::Refused(Refusal::NonceTooHigh { expected, got })) => {
            RpcError::NonceGap { expected, got }.into()
        }
        (_, refusal) => refusal.into(),
    }
}

fn worded(answer: Answer, method: Method, hash: TxHash, cause: String) -> Verdict {
    let error = match answer {
        Answer::Duplicate if method == Method::Plain => RpcError::AlreadyKnown,
        Answer::Duplicate => RpcError::AlreadyExecuted(hash),
        Answer::NoEffect => RpcError::NoEffect { hash, cause },
        Answer::Doubt | Answer::DoubtAtTimeout => RpcError::OutcomeUnknown { hash, cause },
        Answer::Success => unreachable!("it is no error"),
    };
    Verdict { error, is_held: answer == Answer::DoubtAtTimeout }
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
        let absent = |refusal: Refusal| Failure::Absent(refusal.into(), Origin::Elsewhere);
        let doubt = |origin| Failure::Doubt(origin, "no full gateway answers".into());
        // For a gateway that knows nothing, an earlier send, a revoked receipt and a standing one.
        let table: [(&dyn Fn() -> Failure, _); 8] = [
            (&|| Failure::Unscreened(LOAD.into()), [4, 4, 4, KNOWN]),
            (&|| Failure::Unscreened(RpcError::NotReady(TxHash::ZERO)), [4, 4, 4, KNOWN]),
            (&|| Failure::Screened(LOAD.into()), [-32005, 4, 4, KNOWN]),
            (&|| Failure::Screened(RpcError::NotReady(TxHash::ZERO)), [5, 4, 4, KNOWN]),
            (&|| Failure::Refused(GAP.into()), [6, 6, 4, KNOWN]),
            (&|| absent(LOAD), [-32005, -32005, 4, KNOWN]),
            (&|| absent(Refusal::NonceTaken), [-32000, -32000, 4, KNOWN]),
            (&|| doubt(Origin::Elsewhere), [4, 4, 4, KNOWN]),
        ];
        for (failure, plain) in table {
            let with = |doubt, known| {
                plain.map(|code| {
                    if code == 4 {
                        doubt
                    } else if code == KNOWN {
                        known
                    } else {
                        code
                    }
                })
            };
            for (method, expected) in
                [(Method::Plain, plain), (Method::Resend, with(4, 4)), (Method::Sync, with(-32011, -32010))]
            {
                let code = |known| match verdict(method, TxHash::ZERO, failure(), known) {
                    Verdict { is_held: true, .. } => panic!("a copy that has no effect is held"),
                    Verdict { error: RpcError::AlreadyKnown, .. } => KNOWN,
                    Verdict { error, .. } => error.code(),
                };
                assert_eq!(ALL_KNOWN.map(code), expected, "{method:?}, {:?}", failure());
            }
        }
    }

    #[test]
    fn a_copy_that_may_have_run_is_never_denied_and_only_the_one_that_did_gets_an_early_code_4() {
        let after_gap = |refusal| Failure::of(Outcome::RefusedAfterGap(refusal)).unwrap();
        let revoked = &ALL_KNOWN[2..];
        let table: [(&dyn Fn() -> Failure, _, _); 6] = [
            (&|| Failure::Doubt(Origin::Here, String::new()), &ALL_KNOWN[..], false),
            (&|| Failure::Doubt(Origin::Unknown, String::new()), &ALL_KNOWN, true),
            (&|| after_gap(Refusal::AwaitsRedo), &ALL_KNOWN, true),
            (&|| after_gap(LOAD).once_unsearched(&RpcError::Superseded), &ALL_KNOWN, true),
            (&|| after_gap(LOAD).once_absent(), revoked, true),
            (&|| after_gap(LOAD), &[Known::Unsettled], true),
        ];
        for (failure, knowns, is_open) in table {
            for method in [Method::Plain, Method::Sync, Method::Resend] {
                for known in knowns {
                    let Verdict { error, is_held } = verdict(method, TxHash::ZERO, failure(), *known);
                    let expected = (4, is_open && method == Method::Sync);
                    assert_eq!((error.code(), is_held), expected, "{method:?}, {known:?}, {:?}", failure());
                }
            }
        }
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
            let failure = Failure::of(outcome).unwrap();
            let needs = ALL_KNOWN.map(|known| failure.needs_search(known, || false));
            assert_eq!(needs, [true, true, false, true], "{failure:?}");
        }
    }

    #[test]
    fn remembered_bytes_that_meet_overload_are_looked_up_and_never_refused() {
        let failure = Failure::Refused(LOAD.into());
        assert_eq!([true, false].map(|reach| failure.needs_search(Known::Earlier, || reach)), [true, false]);
        assert_eq!(
            verdict(Method::Resend, TxHash::ZERO, failure.once_absent(), Known::Earlier).error.code(),
            4
        );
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
