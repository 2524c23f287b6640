//! Which gateways each of a frame's transactions came from.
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
    /// The later copies, by ascending rank.
    copies: Vec<(u32, Session)>,
}

impl Origins {
    /// Adds the next rank, given who submitted it first and who after that.
    pub fn push(&mut self, first: Session, later: &[Session]) {
        let place = self.sessions.iter().position(|known| *known == first).unwrap_or_else(|| {
            self.sessions.push(first);
            self.sessions.len() - 1
        });
        self.copies.extend(later.iter().map(|session| (self.places.len() as u32, *session)));
        self.places.push(place.try_into().expect("a frame has fewer transactions"));
    }

    /// Who submitted it first. `None` for a transaction that no gateway did, as in a redo.
    pub fn of(&self, rank: u32) -> Option<Session> {
        self.sessions.get(usize::from(*self.places.get(rank as usize)?)).copied()
    }

    /// All who wait for its receipt.
    pub fn all_of(&self, rank: u32) -> impl Iterator<Item = Session> {
        let later = self.copies[self.copies.partition_point(|(of, _)| *of < rank)..].iter();
        self.of(rank)
            .into_iter()
            .chain(later.map_while(move |(of, session)| (*of == rank).then_some(*session)))
    }

    /// In ascending order.
    pub fn ranks_of(&self, session: Session) -> impl Iterator<Item = u32> {
        (0..self.places.len() as u32).filter(move |rank| self.all_of(*rank).any(|named| named == session))
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }
}
