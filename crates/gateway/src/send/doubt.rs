//! Which refusals leave it in doubt whether the same bytes executed earlier. No I/O.

use crate::error::RpcError;
use flotilla_protocol::{Overload, Refusal};

/// How hard the history is searched for a transaction before a refusal of it stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Search {
    /// The refusal shows that it has not executed.
    Needless,
    /// The refusal invites a new signature, so a search that fails leaves the outcome unknown.
    Thorough,
    /// The refusal asks for the same bytes again and must be prompt, so it stands if the search fails.
    Brief,
    /// The same for a client that is over its quota, and so may cause little work.
    Rationed,
    /// The refusal sheds load, to which a search would add.
    Unaffordable,
}

impl Search {
    pub fn before(refusal: &Refusal) -> Self {
        use Overload::*;
        match refusal {
            // The nonce is checked before the balance.
            Refusal::InvalidSender | Refusal::NonceTooHigh { .. } | Refusal::InsufficientFunds { .. } => {
                Self::Needless
            }
            // No client gets this as a refusal.
            Refusal::AwaitsRedo => Self::Needless,
            Refusal::Overloaded { reason, .. } => match reason {
                Paused | NoBuilder | Halted | LogFull | ShardUnavailable | RedoStalled | SenderLimit => {
                    Self::Brief
                }
                Quota => Self::Rationed,
                Connections | Reads | SlowConnection | GatewayBehind | GatewayFull | Signatures
                | Forwarding | Execution | Verification | PoolFull | EarlierNonceRefused | EarlyNonces
                | ColdReads => Self::Unaffordable,
            },
            _ => Self::Thorough,
        }
    }

    pub fn before_error(error: &RpcError) -> Self {
        match error {
            RpcError::Refused(refusal) => Self::before(refusal),
            RpcError::NotReady(_) => Self::Brief,
            _ => Self::Needless,
        }
    }

    /// Whether a refusal that outlasts it shows that the transaction has not executed.
    pub fn is_conclusive(self) -> bool {
        matches!(self, Self::Needless | Self::Thorough)
    }
}
