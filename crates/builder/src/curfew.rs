//! What the network takes while its bridge might freeze, which would void all since the last checkpoint. No I/O.

use flotilla_machine::exit::{is_delivery, is_plain_withdrawal};
use flotilla_protocol::{ChainIds, Slot, Transaction};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Curfew {
    #[default]
    Off,
    /// `BridgeOnly` once the network is past this slot. Checkpoints can be on time, and yet fall ever further behind.
    After(Slot),
    /// Only what the next checkpoint may need, and what takes money out.
    BridgeOnly,
    Total,
}

impl Curfew {
    /// What is in force in this slot.
    pub(crate) fn at(self, slot: Slot) -> Self {
        match self {
            Self::After(last) if slot > last => Self::BridgeOnly,
            other => other,
        }
    }

    pub(crate) fn level(self) -> u8 {
        match self {
            Self::Off | Self::After(_) => 0,
            Self::BridgeOnly => 1,
            Self::Total => 2,
        }
    }

    pub(crate) fn notice(self) -> Option<&'static str> {
        match self {
            Self::Off | Self::After(_) => None,
            Self::BridgeOnly => Some(
                "the bridge's checkpoints are late or paused, so it takes only deliveries and withdrawals",
            ),
            Self::Total => Some("the bridge's portal is frozen, so it takes no transaction"),
        }
    }

    pub(crate) fn bars(self, transaction: &Transaction, ids: ChainIds) -> bool {
        match self {
            Self::Off | Self::After(_) => false,
            Self::BridgeOnly => !is_delivery(transaction) && !is_plain_withdrawal(transaction, ids),
            Self::Total => true,
        }
    }
}
