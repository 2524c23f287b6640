//! One gateway's subscription to reorgs, across reconnections. No I/O.

use crate::history::{GatewayId, Lapse, Micros};
use flotilla_protocol::Branch;

#[derive(Clone, Default)]
pub struct Subscription {
    is_confirmed: bool,
    /// The newest that the gateway has shown on a socket with a confirmed subscription.
    branch: Option<Branch>,
    /// When the last such socket was lost, until another shows a branch.
    lost: Option<Micros>,
}

impl Subscription {
    pub fn confirm(&mut self) {
        self.is_confirmed = true;
    }

    pub fn lose(&mut self, at: Micros) {
        self.is_confirmed = false;
        self.lost.get_or_insert(at);
    }

    /// Takes the branch of a status on the current socket. The first after a reconnection tells what was missed.
    pub fn show(&mut self, gateway: GatewayId, branch: Branch) -> Option<Lapse> {
        if !self.is_confirmed {
            return None;
        }
        let (before, lost) = (self.branch.replace(branch), self.lost.take());
        Some(Lapse { gateway, at: lost?, before: before?, after: branch })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lapse_lasts_from_the_old_sockets_last_branch_until_a_new_subscription() {
        let mut subscription = Subscription::default();
        subscription.confirm();
        assert_eq!([3, 4].map(|branch| subscription.show(1, branch)), [None, None]);
        subscription.lose(10);
        subscription.lose(20);
        assert_eq!(subscription.show(1, 5), None);
        subscription.confirm();
        assert_eq!(subscription.show(1, 6), Some(Lapse { gateway: 1, at: 10, before: 4, after: 6 }));
        assert_eq!(subscription.show(1, 7), None);
    }
}
