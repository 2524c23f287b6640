//! The transactions that had receipts, or were being redone, and are in no slot that a restore brings back.
//!
//! They are redone, as after a reorg. Sealing what is left of their slot would give it the hashes of a lost block,
//! which may have had more in it. After a frame that is lost, only those whose results [stay the same](crate::rehearsal) are.

use crate::{
    rehearsal::{AllKept, Kept},
    remains::Remains,
};
use alloy_primitives::Bytes;
use flotilla_commit::Ledger as _;
use flotilla_log::ledger::{FrameRef, Ledger};
use flotilla_protocol::{Branch, EncodedPart, Frame, RecordHeader, RedoSource, Reorg, SignedEntry, Slot};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, fmt, sync::Arc};

/// A voter's ledger as it stopped.
pub struct LastLedger {
    pub ledger: Ledger,
    /// The id of its log.
    pub log: u64,
    /// The Raft term and index of its last entry.
    pub last: (u64, u64),
}

impl LastLedger {
    /// The one that it is on, or the least that it will take when it starts.
    pub fn branch(&self) -> Branch {
        self.ledger.branch().max(self.ledger.history().branch)
    }

    /// What follows `newest` in the latest of these logs that has it. Within a log, Raft's order says which voter
    /// has all that was committed. If that has a stream open, any voter in it may have more with receipts.
    pub fn owed_after(all: &[Self], newest: &RecordHeader) -> Option<Owed> {
        let mut owing = Vec::from_iter(all.iter().filter_map(|it| Some((it, it.ledger.owed_after(newest)?))));
        let log = owing.iter().max_by_key(|(it, _)| (it.branch(), it.last))?.0.log;
        owing.retain(|(it, _)| it.log == log);
        let open = owing.iter().max_by_key(|(it, _)| it.last)?.0.ledger.stream().cloned();
        let tail =
            |it: &Self| (open.is_some() && it.ledger.stream() == open.as_ref()).then(|| it.ledger.place());
        let (_, (reorg, frames)) = owing.into_iter().max_by_key(|(it, _)| (tail(it), it.last))?;
        Some(Owed { reorg, frames, gap: None })
    }
}

/// The redo that a restored log begins with, and the frames that it needs.
pub struct Owed {
    pub reorg: Reorg,
    pub frames: Vec<FrameRef>,
    pub gap: Option<Gap>,
}

impl Owed {
    /// Those that its frames are in.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.frames.iter().map(|frame| frame.slot)
    }

    /// Whether its log has given up `next`, in a history that ends with `last`. A log on that branch or an earlier
    /// one may only be behind.
    pub fn gives_up(&self, next: &RecordHeader, last: &RecordHeader) -> bool {
        // The redo would open the branch after the log's own.
        self.reorg.open.branch > last.env.branch + 1 && self.reorg.dropped.first() != Some(&next.hash())
    }

    /// The signed bytes of all that it redoes from these frames.
    pub fn transactions(&self, remains: &Remains) -> impl Iterator<Item = Bytes> {
        self.reorg.redo.sources.iter().flat_map(|source| match source {
            RedoSource::Competing(raw) => vec![raw.clone()],
            source => abandoned(source, remains).into_iter().map(|entry| entry.raw).collect(),
        })
    }

    pub fn has_frames_after_gap(&self, remains: &Remains) -> bool {
        let are_left = self.reorg.redo.sources.iter().filter_map(|source| match source {
            RedoSource::Abandoned { frame, count: 1.., .. } => Some(remains.frames.contains_key(frame)),
            _ => None,
        });
        are_left.skip_while(|is_left| *is_left).any(|is_left| is_left)
    }

    /// What follows a lost transaction may revert without it, which would be final. So of that, only the `kept` is redone.
    fn cut_at_gap(&mut self, remains: &mut Remains, mut kept: AllKept) {
        let mut listed = BTreeSet::from_iter(self.frames.iter().map(|frame| frame.hash));
        let sources = &mut Arc::make_mut(&mut self.reorg.redo).sources;
        for (place, source) in std::mem::take(sources).into_iter().enumerate() {
            match (&source, &mut self.gap) {
                (RedoSource::Abandoned { frame, count, .. }, gap) if !remains.frames.contains_key(frame) => {
                    if *count > 0 {
                        gap.get_or_insert_default().0.push(Void::Lost(*count));
                    }
                }
                (RedoSource::Abandoned { skip, .. }, Some(Gap(void))) => {
                    let kept = kept.remove(&place);
                    let is_void = |place| kept.as_ref().is_none_or(|kept| !kept.places.contains(place));
                    let entries = Vec::from_iter((*skip..).zip(abandoned(&source, remains)));
                    // A failed entry must never run.
                    let ran = entries.iter().filter(|(place, entry)| entry.gas_used > 0 && is_void(place));
                    void.extend(ran.map(|(_, entry)| Void::Signed(entry.raw.clone())));
                    if let Some(Kept { frame, places }) = kept {
                        let hash = frame.header.hash();
                        sources.push(RedoSource::Abandoned {
                            frame: hash,
                            skip: 0,
                            count: places.len() as u64,
                        });
                        if listed.insert(hash) {
                            self.frames.push(FrameRef::new(hash, &frame.header, Vec::new()));
                        }
                        remains.frames.insert(hash, frame);
                    }
                }
                (RedoSource::Competing(raw), Some(Gap(void))) => void.push(Void::Signed(raw.clone())),
                _ => sources.push(source),
            }
        }
    }

    /// Drops what `remains` has no frame for, and gives the frames of the rest.
    pub fn limit_to(&mut self, mut remains: Remains, kept: AllKept) -> Remains {
        self.cut_at_gap(&mut remains, kept);
        self.frames.retain(|frame| remains.frames.contains_key(&frame.hash));
        // Every voter gets them all.
        self.frames.iter_mut().for_each(|frame| frame.holders.clear());
        let frames =
            self.frames.iter().filter_map(|frame| remains.frames.remove_entry(&frame.hash)).collect();
        Remains { frames, ..Remains::default() }
    }
}

/// The lost transactions, and the later ones that are not redone, in their old order. It is stored.
#[derive(Default, Serialize, Deserialize)]
pub struct Gap(Vec<Void>);

#[derive(Serialize, Deserialize)]
enum Void {
    /// So many, whose bytes no disk has.
    Lost(u64),
    Signed(Bytes),
}

impl Gap {
    pub fn followed_by(self, later: Self) -> Self {
        Self(self.0.into_iter().chain(later.0).collect())
    }

    /// A line for each: its signed bytes in hex, or `lost`.
    pub fn lines(&self) -> String {
        let lines = self.0.iter().map(|void| match void {
            Void::Lost(count) => "lost\n".repeat(*count as usize),
            Void::Signed(raw) => format!("{raw}\n"),
        });
        lines.collect()
    }
}

impl fmt::Display for Gap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let lost: u64 = self.0.iter().map(|void| if let Void::Lost(count) = void { *count } else { 0 }).sum();
        let signed = self.0.iter().filter(|void| matches!(void, Void::Signed(_))).count();
        write!(
            f,
            "{lost} unfinal transactions cannot be redone. The {signed} others that would not have their old \
             results without them are void too. None has used its nonce"
        )
    }
}

/// In the published order. What cannot be decoded cannot be redone either.
pub fn signed_entries(frame: &Frame) -> Vec<SignedEntry> {
    let parts = frame.body.iter().flat_map(EncodedPart::decode_signed);
    let mut entries = Vec::from_iter(parts.flat_map(|part| part.transactions));
    entries.sort_by_key(|entry| entry.rank);
    entries
}

fn abandoned(source: &RedoSource, remains: &Remains) -> Vec<SignedEntry> {
    let RedoSource::Abandoned { frame, skip, count } = source else { return Vec::new() };
    signed_entries(&remains.frames[frame]).into_iter().skip(*skip as usize).take(*count as usize).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_log::{
        body::Body,
        ledger::Item,
        messages::{Offer, PutShare},
        shares::Share,
    };
    use flotilla_log_server::{
        server::offline::LogDisk,
        testing::{TestLog, made_up_frame},
    };
    use flotilla_net::testing::specs;
    use flotilla_protocol::{Chain, Params, Tip, cluster::Role};
    use std::time::Duration;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_frame_that_only_a_stream_has_chosen_is_owed() {
        let mut log = TestLog::start(Params::default(), specs(Role::Builder, 1)).await;
        let (cluster, builder) = (log.nodes.cluster.clone(), log.client("builder-0"));
        let (genesis, epoch) =
            (RecordHeader::genesis(&cluster.params), builder.take_epoch(0).await.unwrap().epoch);
        let mut tip = Tip::open(genesis.child(0, 0), cluster.params.chains);
        let frame = made_up_frame(&mut tip, epoch, 0, [(Chain::new(1).unwrap(), "paid".into())]);
        let (hash, appender) = (frame.header.hash(), builder.appender(epoch));
        let net = log.nodes.node("builder-0").net;

        // It is never proposed, and the last voter never hears of it.
        let offer = async {
            loop {
                appender.heartbeat();
                for voter in ["log-0", "log-1"] {
                    let item =
                        Item::SentFrame { header: frame.header.clone().into(), origins: Arc::default() };
                    let (share, offer) = (Share::whole(hash, &Body::pack(&frame).packed), Offer(epoch, item));
                    let put =
                        PutShare { share, offer, relay_to: Vec::new(), is_for_followers: true, cuts: false };
                    _ = net.peer(cluster.node(voter).unwrap()).call(&put, Duration::from_secs(60)).await;
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        let chosen = async { while builder.committed().await.map_or(0, |it| it.place.index) == 0 {} };
        tokio::select! {
            () = offer => unreachable!(),
            () = chosen => {}
        }

        let mut ledgers = Vec::new();
        for voter in ["log-0", "log-1", "log-2"] {
            log.stop_node(voter).await;
        }
        for voter in ["log-0", "log-1", "log-2"] {
            let disk = LogDisk::open(&cluster, &log.nodes.node(voter).data_dir, true).await.unwrap();
            ledgers.push(LastLedger {
                ledger: disk.ledger().unwrap().clone(),
                log: 0,
                last: disk.last_entry(),
            });
        }
        let owed = LastLedger::owed_after(&ledgers, &genesis).unwrap();
        assert_eq!(Vec::from_iter(owed.frames.iter().map(|frame| frame.hash)), [hash]);
    }
}
