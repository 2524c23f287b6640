//! Sizes offers by what the engine last had time for. Workers run all that is offered, so the rest is wasted.
//!
//! The common line is never held to a size: a new storm leaves it only by being offered. The others have one together. There
//! is one for each line that may lead them, since they share by time and their costs differ.

use flotilla_protocol::rpc::builder::LineId;
use std::collections::BTreeMap;

/// So that a frame is always worth making.
const LEAST: usize = 64;

#[derive(Default)]
pub struct Fits(BTreeMap<LineId, Fit>);

struct Fit {
    most: usize,
    /// The last offer of that size all had its turn.
    had_room: bool,
}

/// What one offer took from the lines other than the common one.
#[derive(Clone, Copy, Default)]
pub struct Share {
    /// The first of those lines. `None` in a turn that the common line does not lead, which is too rare to learn from.
    leader: Option<LineId>,
    pub offered: usize,
    /// How many had no turn.
    pub cut: usize,
}

impl Fits {
    /// For an offer from these lines.
    pub fn share(&mut self, order: &[(LineId, usize)]) -> Share {
        self.0.retain(|leader, _| order.iter().any(|(line, _)| line == leader));
        let leader = if let [(LineId::Common, _), (leader, _), ..] = order { Some(*leader) } else { None };
        Share { leader, ..Share::default() }
    }

    /// How many more it may take.
    pub fn room(&self, share: &Share) -> usize {
        let fit = share.leader.and_then(|leader| self.0.get(&leader));
        fit.map_or(usize::MAX, |fit| fit.most.saturating_sub(share.offered))
    }

    /// One slow frame says little, so a size falls by steps and is soon lifted again.
    pub fn note(&mut self, Share { leader, offered, cut }: Share) {
        let Some(leader) = leader else { return };
        let ran = offered - cut;
        if cut > ran / 8 && offered >= LEAST {
            let most = (ran + ran / 8).max(offered - offered / 4).max(LEAST);
            self.0.insert(leader, Fit { most, had_room: false });
        } else if let Some(fit) = self.0.get_mut(&leader).filter(|_| cut == 0) {
            let more = if std::mem::replace(&mut fit.had_room, true) { fit.most } else { fit.most / 4 };
            fit.most = fit.most.saturating_add(more);
        }
    }
}
