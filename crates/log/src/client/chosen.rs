//! Puts the frames and seals that a [stream](flotilla_commit) has chosen ahead of the ledger's notices of them. No I/O.

use crate::{
    ledger::Notice,
    messages::{Accepted, Reached},
};
use flotilla_commit::{Ack, Digest, Item, Learner, Lost, Place, Span};
use flotilla_probe::{Step, step};
use flotilla_protocol::{Event, FrameHeader, LogIndex, Seal, Slot, Tip};

/// What a follower is to hand over next.
pub(super) enum News {
    Notice(Notice),
    /// Its record is made from the frames' headers, which come with their bodies.
    Seal(Seal),
}

pub(super) struct Chosen {
    learner: Learner<Accepted>,
    /// As of the last notice.
    ledger: Reached,
}

impl Chosen {
    /// For a follower that has had this replay, which leads to `index`.
    pub fn after(replay: &[Notice], index: LogIndex) -> Self {
        let mut ledger = Reached::default();
        replay.iter().for_each(|notice| pass(&mut ledger, index, notice));
        Self { learner: Learner::new(ledger.place), ledger }
    }

    /// Gives the notice to pass on. A frame that was given early leaves only its index to tell.
    pub fn notice(&mut self, index: LogIndex, notice: Notice) -> Result<Notice, Lost> {
        let place = self.ledger.place;
        pass(&mut self.ledger, index, &notice);
        let span = |digest| Span { place, end: self.ledger.place, digest };
        match &notice {
            Notice::Frame(frame) => {
                let is_new = self.learner.meet(&span(*frame.hash.first_chunk().expect("it has 32 bytes")))?;
                Ok(if is_new { notice } else { Notice::Other(Event::Heartbeat) })
            }
            Notice::Other(Event::Sealed { .. }) => {
                self.learner.meet(&span(Digest::default())).map(|_| notice)
            }
            _ if self.ledger.place != place => self.learner.turn(self.ledger.place).map(|()| notice),
            _ => Ok(notice),
        }
    }

    pub fn hear(&mut self, ack: Ack<Accepted>) {
        self.learner.hear(ack);
    }

    /// Of the next item if it is chosen, with where that ends. It leaves the index where it was.
    pub fn take(&mut self) -> Option<(LogIndex, Vec<News>, Place)> {
        let item = self.learner.take()?;
        let end = item.end();
        let news = match item {
            Accepted::Frame(_, frame, origins) => {
                step(Step::Reached("a frame ahead of the ledger"));
                metrics::counter!("flotilla_log_early_frames_total").increment(1);
                let notices = [Notice::Other(Event::Origins(origins)), Notice::Frame(frame)];
                notices.map(News::Notice).into()
            }
            Accepted::Seal(_, seal) => {
                step(Step::Reached("a seal ahead of the ledger"));
                vec![News::Seal(seal)]
            }
        };
        Some((self.ledger.index, news, end))
    }
}

fn pass(reached: &mut Reached, index: LogIndex, notice: &Notice) {
    match notice {
        Notice::Frame(_) => {
            *reached = Reached { index, place: Place { index: reached.place.index + 1, ..reached.place } }
        }
        Notice::Other(event) => reached.pass(index, event),
    }
}

/// Keeps the open slot of the events that a follower hands over, to seal it ahead of the ledger.
#[derive(Clone, Default)]
pub(super) struct Sealer(Option<Tip>);

impl Sealer {
    /// `None` if the seal is for another tip.
    pub fn seal(&mut self, seal: Seal) -> Option<Event> {
        let tip = self.0.as_mut().filter(|tip| tip.position() == seal.position)?;
        Some(Event::Sealed { record: tip.apply_seal(seal).into(), next: tip.env().clone() })
    }

    /// Whether it has sealed this slot already.
    pub fn has_sealed(&self, slot: Slot) -> bool {
        self.0.as_ref().is_some_and(|tip| slot < tip.env().slot)
    }

    pub fn pass(&mut self, event: &Event) {
        let (after, open) = match event {
            Event::Frame(frame) => return self.extend(&frame.header),
            Event::Extract(extract) => return self.extend(&extract.header),
            Event::Start { base: record, open } | Event::Sealed { record, next: open } => (record, open),
            Event::Reorg(reorg) => (&reorg.fork, &reorg.open),
            _ => return,
        };
        self.0 = Some(Tip::open(open.clone(), after.blocks.len() as u8));
    }

    fn extend(&mut self, header: &FrameHeader) {
        self.0.take_if(|tip| tip.extend(header).is_err());
    }
}
