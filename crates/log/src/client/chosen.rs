//! Puts the frames that a [stream](flotilla_commit) has chosen ahead of the ledger's notices of them. No I/O.

use crate::{ledger::Notice, messages::Accepted};
use flotilla_commit::{Ack, Learner, Lost, Place};
use flotilla_probe::{Step, step};
use flotilla_protocol::{Event, LogIndex, SlotEnv};

pub(super) struct Chosen {
    learner: Learner<Accepted>,
    /// The ledger's, as of the last notice.
    place: Place,
    index: LogIndex,
}

impl Chosen {
    /// For a follower that has had this replay, which leads to `index`.
    pub fn after(replay: &[Notice], index: LogIndex) -> Self {
        let place = replay.iter().fold(Place::default(), place_after);
        Self { learner: Learner::new(place), place, index }
    }

    /// Gives the notice to pass on. A frame that was given early leaves only its index to tell.
    pub fn notice(&mut self, index: LogIndex, notice: Notice) -> Result<Notice, Lost> {
        let place = self.place;
        (self.place, self.index) = (place_after(place, &notice), index);
        match &notice {
            Notice::Frame(frame) => {
                let is_new = self.learner.meet(&Accepted {
                    place,
                    frame: frame.clone(),
                    origins: Default::default(),
                })?;
                Ok(if is_new { notice } else { Notice::Other(Event::Heartbeat) })
            }
            _ if self.place != place => self.learner.turn(self.place).map(|()| notice),
            _ => Ok(notice),
        }
    }

    pub fn hear(&mut self, ack: Ack<Accepted>) {
        self.learner.hear(ack);
    }

    /// The notices of the next frame, if it is chosen. They leave the index where it was.
    pub fn take(&mut self) -> Option<[(LogIndex, Notice); 2]> {
        let Accepted { frame, origins, .. } = self.learner.take()?;
        step(Step::Reached("a frame ahead of the ledger"));
        metrics::counter!("flotilla_log_early_frames_total").increment(1);
        Some(
            [Notice::Other(Event::Origins(origins)), Notice::Frame(frame)].map(|notice| (self.index, notice)),
        )
    }
}

fn place_after(place: Place, notice: &Notice) -> Place {
    let opening = |env: &SlotEnv| Place { branch: env.branch, slot: env.slot, index: 0, ..place };
    match notice {
        Notice::Frame(_) => Place { index: place.index + 1, ..place },
        Notice::Other(Event::Start { open, .. } | Event::Sealed { next: open, .. }) => opening(open),
        Notice::Other(Event::Reorg(reorg)) => opening(&reorg.open),
        Notice::Other(Event::Epoch(lease) | Event::CaughtUp { lease, .. }) => {
            Place { epoch: lease.epoch, ..place }
        }
        Notice::Other(_) => place,
    }
}
