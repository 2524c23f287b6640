//! The ledger's part in [streams](flotilla_commit), which give receipts ahead of it.

use super::{
    Applied, Clearings, Command, Effects, Item, Ledger, MembersCommand, Outcome, Proposal, Rejection,
};
use flotilla_commit::{Digest, Hold, Place, Register, Span, Store, Stream, StreamId};
use flotilla_protocol::{Epoch, ExtendError, Position, Tip, codec};
use serde::{Deserialize, Serialize};

/// Only the leader proposes these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StreamCommand {
    /// Its members are the voters as of this [version](super::Members::version).
    Open { version: u64, stream: Stream },
    /// An append of items that some member has accepted.
    Take { stream: StreamId, epoch: Epoch, items: Vec<Item> },
    /// It also [begins](Command::Begin) a history, so no leader finds it closed on a vouch and still on its branch.
    Close { stream: StreamId, end: Place, cleared: Clearings },
}

/// A frame or a seal, as its builder offered it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Streamed {
    digest: Digest,
    pub epoch: Epoch,
    pub author: String,
    pub item: Item,
}

impl Streamed {
    pub fn new(epoch: Epoch, author: &str, item: Item) -> Self {
        let digest =
            *codec::digest("streamed", &(epoch, author, &item)).first_chunk().expect("it has 32 bytes");
        Self { digest, epoch, author: author.into(), item }
    }
}

impl Item {
    /// Its digest is left empty.
    pub fn span(&self, epoch: Epoch) -> Span {
        let place = place_of(epoch, self.position());
        let end = match self.header() {
            Some(_) => Place { index: place.index.saturating_add(1), ..place },
            None => Place { slot: place.slot.saturating_add(1), index: 0, ..place },
        };
        Span { place, end, digest: Digest::default() }
    }
}

fn place_of(epoch: Epoch, Position { branch, slot, index, .. }: Position) -> Place {
    Place { epoch, branch, slot, index }
}

impl flotilla_commit::Item for Streamed {
    fn place(&self) -> Place {
        place_of(self.epoch, self.item.position())
    }

    fn end(&self) -> Place {
        self.item.span(self.epoch).end
    }

    fn digest(&self) -> Digest {
        self.digest
    }
}

impl flotilla_commit::Ledger for Ledger {
    type Item = Streamed;
    type Tip = Tip;

    fn register(&self) -> &Register {
        &self.streams
    }

    fn place(&self) -> Place {
        place_of(self.lease.epoch, self.tip.position())
    }

    fn tip(&self) -> Tip {
        self.tip.clone()
    }

    fn admit(&self, tip: &mut Tip, Streamed { epoch, author, item, .. }: &Streamed) -> Result<(), Hold> {
        let checked = match item {
            _ if !self.is_holder(author, *epoch) => Err(Rejection::Fenced(self.lease.clone())),
            _ if item.position() != tip.position() => Err(Rejection::Extend(ExtendError::NotAtTip)),
            Item::SentFrame { header, .. } => {
                self.check_frame(tip, header).and_then(|()| tip.extend(header).map_err(Rejection::Extend))
            }
            // The builder may have heard of a verdict sooner.
            Item::Seal(seal) if self.check_seal(tip, seal).is_err() => return Err(Hold::NotYet),
            Item::Seal(seal) => {
                tip.apply_seal(*seal);
                Ok(())
            }
            _ => Err(Rejection::Invalid("the item is in an earlier release's form".into())),
        };
        checked.map_err(|why| {
            if why == Rejection::WindowFull { Hold::NotYet } else { Hold::Invalid(why.to_string()) }
        })
    }
}

impl Ledger {
    /// The one that is open.
    pub fn stream(&self) -> Option<&Stream> {
        self.streams.stream()
    }

    /// `None` while one is open, there is no builder, or the log's nodes are changing. A log that may have gone back has a
    /// far later branch, so its ids pass any that it has given up.
    pub fn next_stream(&self) -> Option<StreamId> {
        let is_building = self.lease.holder.is_some() && !self.awaits_cutover();
        (is_building && self.stream().is_none() && self.members.change.is_none())
            .then(|| self.streams.next_id().max(self.branch()))
    }

    /// For a restore: takes what a stopped voter had accepted in the open stream, which may have receipts.
    pub fn take_tail(&mut self, store: &Store<Streamed>) {
        let Some(stream) = self.stream().map(|open| open.id) else { return };
        for Streamed { epoch, author, item, .. } in
            store.items(stream, place_of(self.lease.epoch, self.tip.position())).cloned()
        {
            let command = Command::Stream(StreamCommand::Take { stream, epoch, items: vec![item] });
            _ = self.apply(Proposal { author, command }, &mut Effects::default());
        }
    }

    /// Whether the open stream must close first, because the command could move the tip, change the voters, or change what
    /// an acceptor was promised.
    pub fn stream_bars(&self, author: &str, command: &Command) -> bool {
        self.stream().is_some()
            && match command {
                Command::TakeEpoch { current, .. } => *current == self.lease.epoch,
                Command::Append { epoch, items } => {
                    self.is_holder(author, *epoch)
                        && items.iter().any(|it| it.position().branch == self.branch())
                }
                Command::Reorg { branch, .. } => *branch == self.branch(),
                Command::Reject { whole, .. } => *whole,
                Command::Begin(cleared) => !self.unsettled(cleared).is_empty(),
                Command::Members(command) => matches!(command, MembersCommand::Change { .. }),
                Command::Prioritise(_, settings) => settings.is_some(),
                Command::Configure(_)
                | Command::Reopen(_)
                | Command::Branch { .. }
                | Command::Cutover { .. } => true,
                Command::Verdicts(_)
                | Command::Share(_)
                | Command::Join(_)
                | Command::Archived(_)
                | Command::Place(_)
                | Command::Revoke(_)
                | Command::JumpTime(_)
                | Command::Stream(_) => false,
            }
    }

    pub(super) fn apply_stream(
        &mut self,
        author: &str,
        command: StreamCommand,
        out: &mut Effects,
    ) -> Outcome {
        let is_done = match command {
            StreamCommand::Open { version, stream } => {
                version == self.members.version && self.next_stream().is_some() && self.streams.open(&stream)
            }
            StreamCommand::Take { stream, epoch, items } if self.streams.takes_from(stream) => {
                return self.append(author, epoch, items, out);
            }
            StreamCommand::Take { .. } => false,
            StreamCommand::Close { stream, end, cleared } => {
                let is_closed =
                    self.streams.close(stream, end, place_of(self.lease.epoch, self.tip.position()));
                if self.stream().is_none() {
                    self.begin_history(&cleared, out)?;
                }
                is_closed
            }
        };
        is_done.then_some(Applied::Done).ok_or(Rejection::OtherStream)
    }
}
