//! Which gateway each of a frame's transactions came from.
//!
//! Clients take each hash for a payment, so of several gateways that hold the same bytes, only one may give it. The log
//! commits the builder's choice with the frame, so all gateways agree on it whatever becomes of the builder.
//! It is in no hash, and the log keeps it only among its recent events.

use serde::{Deserialize, Serialize};

/// Names one run of one gateway.
pub type Session = u64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origins {
    sessions: Vec<Session>,
    /// For each rank in the frame, a place in `sessions`.
    places: Vec<u16>,
}

impl Origins {
    /// `None` for a transaction that no gateway submitted, as in a redo.
    pub fn of(&self, rank: u32) -> Option<Session> {
        self.sessions.get(usize::from(*self.places.get(rank as usize)?)).copied()
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }
}

/// In order of rank.
impl FromIterator<Session> for Origins {
    fn from_iter<All: IntoIterator<Item = Session>>(all: All) -> Self {
        let mut sessions = Vec::new();
        let place = |session| {
            let place = sessions.iter().position(|known| *known == session).unwrap_or_else(|| {
                sessions.push(session);
                sessions.len() - 1
            });
            u16::try_from(place).expect("a frame has fewer transactions")
        };
        Self { places: all.into_iter().map(place).collect(), sessions }
    }
}
