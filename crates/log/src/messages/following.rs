//! Following the log's commits.

use super::NotLeader;
use crate::ledger::{Mark, Notice, Status};
use flotilla_protocol::{Branch, Epoch, Event, LogIndex, RecordHeader, SlotEnv, codec, request};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The longest between pushes to a follower of frames, and so how stale their report of silence can be.
const FRAMES_BEAT: Duration = Duration::from_millis(50);
/// The same for records, which hundreds of nodes may follow.
const RECORDS_BEAT: Duration = Duration::from_millis(500);

/// Linearizable. Gives the ledger's replay, and where that leads. A long one is left out: ask for its [`Pages`].
#[derive(Serialize, Deserialize)]
pub struct Subscribe {
    pub with_frames: bool,
}
request!(Subscribe, "log.subscribe", Result<(Vec<Notice>, Cursor), NotLeader>);

/// The same as a stream, for a replay that may not fit in one message.
#[derive(Serialize, Deserialize)]
pub struct Pages {
    pub with_frames: bool,
}
request!(Pages, "log.pages", Result<(Vec<Notice>, Cursor), NotLeader>);

/// How far a follower has come, and on which history.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Cursor {
    pub index: LogIndex,
    pub mark: Mark,
}

/// A stream, which ends after anything but news.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Follow {
    pub with_frames: bool,
    pub after: Cursor,
    /// Otherwise it is for a voter that follows the leader, which gives only news.
    pub at_leader: bool,
}
request!(Follow, "log.follow", Result<Push, NotLeader>);

impl Follow {
    pub fn beat(&self) -> Duration {
        if self.with_frames { FRAMES_BEAT } else { RECORDS_BEAT }
    }
}

pub type Push = Result<News, Gap>;

/// Why a follower cannot go on from where it is.
#[derive(Serialize, Deserialize)]
pub enum Gap {
    /// It must start again.
    TooFarBehind,
    /// The log has lost something that it was given.
    OtherHistory,
}

#[derive(Serialize, Deserialize)]
pub struct News {
    /// All that are wanted, up to `through`.
    #[serde(with = "codec::packed")]
    pub notices: Vec<(LogIndex, Abridged)>,
    pub through: Cursor,
    /// For followers of frames.
    pub lead: Option<Lead>,
    /// For followers of records. It is the voter's own, and may be a moment old.
    pub status: Option<Status>,
}

/// What only the leader knows.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Lead {
    pub epoch: Epoch,
    /// Of that epoch's holder.
    pub silence: Duration,
    /// The log was on this branch at this time or later, as a quorum has confirmed.
    pub confirmed: Option<(Branch, Uptime)>,
}

/// A reading of a voter's monotonic clock. Only those of one boot compare.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Uptime {
    pub boot: u64,
    pub micros: u64,
}

#[derive(Serialize, Deserialize)]
pub struct GetUptime;
request!(GetUptime, "log.uptime", Result<Uptime, NotLeader>);

/// A notice without what the stream has already told.
#[derive(Serialize, Deserialize)]
pub enum Abridged {
    Whole(Notice),
    /// Neither has its ancestors, which would be most of the bytes.
    Sealed {
        record: Box<RecordHeader>,
        next: SlotEnv,
    },
}

/// Each end of a stream has one. It keeps the slot that the last seal opened.
#[derive(Default)]
pub struct Abridger(Option<SlotEnv>);

impl Abridger {
    pub fn abridge(&mut self, notice: Notice) -> Abridged {
        let bare = |env: &SlotEnv| SlotEnv { ancestors: [].into(), ..env.clone() };
        if let Notice::Other(Event::Sealed { record, next }) = &notice
            && self.0.replace(next.clone()).is_some_and(|opened| opened == record.env)
        {
            let record = RecordHeader { env: bare(&record.env), ..(**record).clone() };
            return Abridged::Sealed { record: record.into(), next: bare(next) };
        }
        Abridged::Whole(notice)
    }

    /// `None` if the result does not have the hash that it should.
    pub fn restore(&mut self, abridged: Abridged) -> Option<Notice> {
        let notice = match abridged {
            Abridged::Whole(notice) => notice,
            Abridged::Sealed { mut record, next } => {
                record.env = self.0.take()?;
                // Before rules 4, `parent_source` travels only as the last ancestor, and no hash covers it.
                let SlotEnv { parent, ancestors, parent_source, .. } =
                    record.child(next.branch, next.timestamp);
                let next = (parent == next.parent).then_some(SlotEnv { ancestors, parent_source, ..next })?;
                Notice::Other(Event::Sealed { record: record.into(), next })
            }
        };
        if let Notice::Other(Event::Sealed { next, .. }) = &notice {
            self.0 = Some(next.clone());
        }
        Some(notice)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_protocol::{Params, Rules, Tip};

    #[test]
    fn seals_come_out_whole_under_all_rules_and_across_each_upgrade() {
        let (params, [mut sender, mut receiver]) =
            (Params { rules: Rules::V1, ..Params::default() }, <[Abridger; 2]>::default());
        let mut next = RecordHeader::genesis(&params).child(0, 0);
        for rules in [Rules::V1, Rules::V2, Rules::V3, Rules::V4].into_iter().flat_map(|rules| [rules; 3]) {
            let record = RecordHeader::empty(next, params.chains);
            next = record.child(0, 0).upgraded(rules);
            let notice = Notice::Other(Event::Sealed { record: record.into(), next: next.clone() });
            let bytes = codec::encode(&sender.abridge(notice.clone()));
            assert_eq!(receiver.restore(codec::decode(&bytes).unwrap()), Some(notice));
        }
    }

    #[test]
    fn a_seal_is_pushed_without_ancestors_only_after_its_parents_and_comes_out_whole() {
        let (params, [mut sender, mut receiver]) = (Params::default(), <[Abridger; 2]>::default());
        let mut tip = Tip::open(RecordHeader::genesis(&params).child(0, 0), params.chains);
        for slot in 1..300 {
            let record = tip.seal(slot).into();
            let notice = Notice::Other(Event::Sealed { record, next: tip.env().clone() });
            if slot != 280 {
                let abridged = sender.abridge(notice.clone());
                let bytes = codec::encode(&abridged);
                assert_eq!(bytes.len() > 4000, slot == 281, "slot {slot}");
                assert_eq!(receiver.restore(codec::decode(&bytes).unwrap()), Some(notice));
            }
        }
    }
}
