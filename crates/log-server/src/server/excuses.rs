//! Whom the operator has told this voter not to wait for. No I/O.

use flotilla_log::messages::{Awaited, Stake, Ticket, VOUCH_TERM, Vouch};
use parking_lot::Mutex;
use tokio::time::Instant;

pub(super) struct Excuses {
    process: u64,
    started: Instant,
    last: Mutex<Vouch>,
}

impl Default for Excuses {
    fn default() -> Self {
        Self { process: rand::random(), started: Instant::now(), last: Mutex::default() }
    }
}

impl Excuses {
    /// Gives the ticket for the next. One with no ticket only looks, and leaves another operator's word alone.
    pub fn hear(&self, vouch: Vouch) -> Ticket {
        if vouch.ticket.is_some_and(|(process, _)| process == self.process) {
            *self.last.lock() = vouch;
        }
        (self.process, self.started.elapsed())
    }

    pub fn cover(&self, Awaited { name, stake, .. }: &Awaited) -> bool {
        let Vouch { without, running, ticket } = &*self.last.lock();
        ticket.is_some_and(|(_, given)| self.started.elapsed().saturating_sub(given) < VOUCH_TERM)
            && without.contains(name)
            && (*stake != Stake::Voter || !running.contains(name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::advance;

    #[tokio::test(start_paused = true)]
    async fn a_vouch_excuses_whom_it_names_for_one_term_from_its_ticket_and_in_one_process() {
        let (excuses, restarted) = (Excuses::default(), Excuses::default());
        let [named, running, other] = ["log-1", "log-2", "log-3"].map(Awaited::voter);
        let ticket = Some(excuses.hear(Vouch::default()));
        let vouch = || Vouch {
            without: ["log-1", "log-2"].map(String::from).into(),
            running: [running.name.clone()].into(),
            ticket,
        };
        advance(VOUCH_TERM / 2).await;
        excuses.hear(vouch());
        restarted.hear(vouch());
        excuses.hear(Vouch::default());
        assert!(
            excuses.cover(&named)
                && !excuses.cover(&running)
                && !excuses.cover(&other)
                && !restarted.cover(&named)
        );
        advance(VOUCH_TERM / 2).await;
        assert!(!excuses.cover(&named));
        excuses.hear(vouch());
        assert!(!excuses.cover(&named), "it was held up on its way");
    }
}
