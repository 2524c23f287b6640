//! What the network takes while its bridge might freeze, which would void all since the last checkpoint. No I/O.

use flotilla_machine::exit::{is_delivery, is_plain_withdrawal};
use flotilla_protocol::{ChainIds, Transaction};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Curfew {
    #[default]
    Off,
    /// Only what the next checkpoint may need, and what takes money out.
    BridgeOnly,
    Total,
}

impl Curfew {
    pub(crate) fn bars(self, transaction: &Transaction, ids: ChainIds) -> bool {
        match self {
            Self::Off => false,
            Self::BridgeOnly => !is_delivery(transaction) && !is_plain_withdrawal(transaction, ids),
            Self::Total => true,
        }
    }
}
