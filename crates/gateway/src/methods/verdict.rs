//! The answer to a send that gets no receipt. Every one is chosen here, from what the gateway knows. No I/O.

use crate::{
    error::RpcError,
    send::{Outcome, Search},
};
use alloy_primitives::TxHash;
use flotilla_protocol::Refusal;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// `eth_sendRawTransaction`.
    Plain,
    /// `eth_sendRawTransactionSync`.
    Sync,
}

/// What the gateway knows of a transaction, apart from this send of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Known {
    Nothing,
    /// It had a receipt here, or was left with a builder. It may have been dropped since, or never have run.
    Earlier,
    /// It is part of a redo, or may be. The builder then executes or drops it by itself, whatever happens to a resend.
    Unsettled,
    Executed,
}

/// Why a send has no receipt.
#[derive(Debug)]
pub enum Failure {
    Refused(RpcError),
    /// It joined an earlier send that was still pending, and that was refused.
    JoinedRefused(Refusal),
    Unknown(String),
    /// It has executed, but the hash might be a second one, and `already known` might make its only sender pay again.
    OriginUnknown,
}

impl Failure {
    /// `None` if it has executed.
    pub fn of(outcome: Outcome, is_repeat: bool) -> Option<Self> {
        match outcome {
            Outcome::Executed(..) | Outcome::ExecutedEarlier(..) => None,
            Outcome::Refused(cause @ Refusal::AwaitsRedo) => Some(Self::Unknown(cause.to_string())),
            Outcome::Refused(refusal) if is_repeat => Some(Self::JoinedRefused(refusal)),
            Outcome::Refused(refusal) => Some(Self::Refused(refusal.into())),
            Outcome::Unknown(cause) => Some(Self::Unknown(cause)),
        }
    }
}

pub fn verdict(method: Method, hash: TxHash, failure: Failure, known: Known) -> RpcError {
    let unknown = |cause: &str| RpcError::OutcomeUnknown { hash, cause: cause.into() };
    let refusal = match failure {
        Failure::OriginUnknown => return unknown("it has executed, perhaps through another gateway"),
        _ if (method, known) == (Method::Plain, Known::Executed) => return RpcError::AlreadyKnown,
        Failure::Unknown(cause) => return unknown(&cause),
        // The gateway held it when this copy came, so only the first is told that a wait ran out.
        Failure::JoinedRefused(
            refusal @ (Refusal::Overloaded { .. } | Refusal::NonceTooHigh { .. } | Refusal::Expired),
        ) => {
            return unknown(&format!("it was already pending, and that send was refused: {refusal}"));
        }
        Failure::JoinedRefused(refusal) => refusal.into(),
        Failure::Refused(refusal) => refusal,
    };
    let is_conclusive = Search::before_error(&refusal).is_conclusive();
    match (known, refusal) {
        (Known::Executed, _) => unknown("it has just executed"),
        (Known::Unsettled, _) => unknown("a redo may execute it, or may have"),
        (Known::Earlier, _) if !is_conclusive => {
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
    use flotilla_protocol::Overload;
    use std::time::Duration;

    #[test]
    fn only_what_has_executed_is_already_known_and_nothing_that_may_is_refused() {
        const KNOWN: i32 = 0;
        let (load, gap) =
            (Overload::NoBuilder.retry_in(Duration::ZERO), Refusal::NonceTooHigh { expected: 0, got: 1 });
        let refused = |refusal: &Refusal| Failure::Refused(refusal.clone().into());
        // For a gateway that knows nothing, an earlier send, a revoked receipt and a standing one.
        let table: [(&dyn Fn() -> Failure, _, _); 9] = [
            (&|| Failure::OriginUnknown, [4; 4], [4; 4]),
            (&|| refused(&load), [-32005, 4, 4, KNOWN], [-32005, 4, 4, 4]),
            (&|| Failure::Refused(RpcError::NotReady(TxHash::ZERO)), [5, 4, 4, KNOWN], [5, 4, 4, 4]),
            (&|| refused(&Refusal::NonceTaken), [-32000, -32000, 4, KNOWN], [-32000, -32000, 4, 4]),
            (&|| refused(&gap), [6, 6, 4, KNOWN], [6, 6, 4, 4]),
            (&|| Failure::JoinedRefused(load.clone()), [4, 4, 4, KNOWN], [4; 4]),
            (&|| Failure::JoinedRefused(gap.clone()), [4, 4, 4, KNOWN], [4; 4]),
            (
                &|| Failure::JoinedRefused(Refusal::NonceTaken),
                [-32000, -32000, 4, KNOWN],
                [-32000, -32000, 4, 4],
            ),
            (&|| Failure::Unknown("no full gateway answers".into()), [4, 4, 4, KNOWN], [4; 4]),
        ];
        for (failure, plain, sync) in table {
            for (method, expected) in [(Method::Plain, plain), (Method::Sync, sync)] {
                let code = |known| match verdict(method, TxHash::ZERO, failure(), known) {
                    RpcError::AlreadyKnown => KNOWN,
                    error => error.code(),
                };
                let codes = [Known::Nothing, Known::Earlier, Known::Unsettled, Known::Executed].map(code);
                assert_eq!(codes, expected, "{method:?}, {:?}", failure());
            }
        }
    }
}
