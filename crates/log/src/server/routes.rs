//! Answers the requests in [`crate::messages`].

use super::{
    Archive, ArchiveError, Voter,
    ancestry::Ancestry,
    arrivals::{Arrival, Arrivals},
    guard,
    pacer::Pacer,
    pieces::Pieces,
    reach, seals,
    store::Store,
    time::{self, ReadClocks},
    trust::{branch_offset, unused_branch},
};
use crate::{
    LogClient,
    body::{Body, MAX_FRAME_BYTES},
    ledger::{Command, Ledger, Listing, Notice, Outcome, Proposal, Rejection, StoreAddress},
    messages::*,
    time::{GetTime, VouchForTime},
};
use bytes::Bytes;
use flotilla_archive::ARCHIVE_AHEAD;
use flotilla_net::{Caller, Revocations, Router};
use flotilla_protocol::{EncodedPart, Event, Placement, RecordHeader, Rules, cluster::Role, rpc::Request};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::timeout;

/// How many records verifiers are shown.
const WORK_AHEAD: usize = 8;
/// A final slot passes to the next node whenever it has waited this many more slots for the archive.
const ARCHIVE_TURN: u64 = 8;
/// A reader hears of a seal from the leader, up to about this long before other voters do.
const SEAL_DELAY: Duration = Duration::from_millis(40);
/// About the size of a notice of a seal or of roots.
const RECORD_NOTICE_BYTES: usize = 20 << 10;

/// Builds a router whose handlers share one piece of state.
struct Routes<S>(Router, Arc<S>);

impl<S: Send + Sync + 'static> Routes<S> {
    /// `only` names the one role that may ask.
    fn add<R: Request, F>(self, only: Option<Role>, handler: fn(Arc<S>, Caller, R) -> F) -> Self
    where
        F: Future<Output = R::Response> + Send + 'static,
    {
        let state = self.1.clone();
        let allowed = move |caller: &Caller| only.is_none() || only == caller.role;
        Self(self.0.route_if(allowed, move |caller, request| handler(state.clone(), caller, request)), self.1)
    }
}

/// What a node can read without Raft.
pub(super) struct Shelves {
    pub store: Arc<Store>,
    pub archive: Option<Archive>,
    /// How many archived records the scrub could not mend.
    pub unmended: AtomicU64,
    /// As in the newest [`Duties`].
    pub may_write_archive: AtomicBool,
    pub arrivals: Arrivals,
    pub pieces: Pieces,
    pub pacer: Pacer,
    /// For calling other log nodes.
    pub log: LogClient,
}

impl Shelves {
    fn archive(&self) -> Result<&Archive, StoreError> {
        self.archive.as_ref().ok_or(StoreError::Invalid("there is no archive".into()))
    }

    fn source(&self, source: Source) -> Result<Archive, StoreError> {
        let place = match source {
            Source::Any => return self.archive().cloned(),
            Source::First => 0,
            Source::Second => 1,
        };
        self.archive()?.copies().into_iter().nth(place).ok_or(StoreError::NoSuchArchive)
    }
}

impl From<ArchiveError> for StoreError {
    fn from(error: ArchiveError) -> Self {
        Self::Failed(error.to_string())
    }
}

pub(super) fn of_store(router: Router, shelves: Arc<Shelves>) -> Router {
    Routes(router, shelves)
        .add(Some(Role::Builder), put)
        .add(Some(Role::Builder), put_piece)
        .add(Some(Role::Log), |node, _, request: GetPiece| async move {
            node.pieces.wait(request).await.inspect(|piece| node.pacer.note_frames(piece.len()))
        })
        .add(None, |node, caller, request: AwaitBodies| async move {
            let new = node.arrivals.wait(&caller.name, request, BODIES_POLL).await;
            node.pacer.note_frames(new.bodies.iter().map(Bytes::len).sum());
            new
        })
        .add(Some(Role::Log), |node, _, HasBodies(frames)| async move {
            frames.iter().map(|frame| node.store.has_body(frame)).collect()
        })
        .add(None, |node, _, GetBody(hash)| async move { node.store.body(hash).await })
        .add(None, |node, _, GetParts { frames, chains }| async move {
            let _turn = node.pacer.turn().await?;
            let parts = node.store.parts(frames, chains).await?;
            node.pacer.pace(bytes_of(parts.iter().flatten())).await;
            Ok(parts)
        })
        .add(None, |node, _, ReadArchive { slot, chains, offset, source }| async move {
            let page = offset..offset.saturating_add(ARCHIVE_PAGE_BYTES);
            let pieces = node.source(source)?.read(slot, chains, page).await?;
            node.pacer.pace(pieces.iter().map(Bytes::len).sum()).await;
            Ok(pieces)
        })
        .add(Some(Role::Log), |node, _, CheckArchived(slot, hash)| async move {
            Ok(node.archive()?.check(slot, hash).await?)
        })
        .add(Some(Role::Chain), |node, _, HasRecord(slot)| async move {
            match node.archive()?.info(slot).await {
                Err(error) if error.is_loss() => Ok(!error.is_not_found()),
                found => Ok(found.map(|_| true)?),
            }
        })
        .add(None, |node, _, CheckArchives { within }| async move {
            timeout(within, node.archive()?.check_id()).await.or(Err(ArchiveError::Silent))??;
            Ok(node.unmended.load(Relaxed))
        })
        .add(Some(Role::Chain), |node, _, CheckObject { name, hash }| async move {
            Ok(node.archive()?.check_object(&name, &format!("{hash:x}")).await?)
        })
        .add(Some(Role::Chain), |node, _, PutObject { name, bytes }| async move {
            node.pacer.pace(bytes.len()).await;
            Ok(node.archive()?.put_object(&name, bytes).await?)
        })
        .add(Some(Role::Chain), |node, _, GetObject { name, range, source }| async move {
            let found = match node.source(source) {
                Err(StoreError::NoSuchArchive) => None,
                archive => archive?.get_object(&name, range).await?,
            };
            node.pacer.pace(found.as_ref().map_or(0, Bytes::len)).await;
            Ok(found)
        })
        .add(Some(Role::Chain), |node, _, ListObjects(folder)| async move {
            let Some(archive) = &node.archive else { return Ok(Vec::new()) };
            Ok(archive.list_objects(&folder).await?)
        })
        .0
}

fn bytes_of<'a>(parts: impl Iterator<Item = &'a Vec<EncodedPart>>) -> usize {
    parts.flatten().map(|part| part.0.len()).sum()
}

async fn put(node: Arc<Shelves>, caller: Caller, PutBody { body, share }: PutBody) -> Result<(), StoreError> {
    keep(&node, caller, unpack(body)?, share).await
}

async fn put_piece(node: Arc<Shelves>, caller: Caller, request: PutPiece) -> Result<(), StoreError> {
    let Some(&own) = request.holders.get(usize::from(request.place)) else {
        return Err(StoreError::Invalid("a piece is for none of its holders".into()));
    };
    let body = unpack(node.pieces.exchange(&node.log, &request).await?)?;
    if body.frame.header.hash() != request.frame {
        return Err(StoreError::Invalid("the pieces make another frame".into()));
    }
    keep(&node, caller, body, Some(Share::among(&request.holders, own))).await
}

fn unpack(body: Bytes) -> Result<Body, StoreError> {
    if body.len() > MAX_FRAME_BYTES {
        return Err(StoreError::Invalid(format!("a frame may take {MAX_FRAME_BYTES} bytes")));
    }
    Body::unpack(body).map_err(|error| StoreError::Invalid(error.to_string()))
}

/// Passes a builder's body on to `share` of the followers, and syncs it.
async fn keep(node: &Shelves, caller: Caller, body: Body, share: Option<Share>) -> Result<(), StoreError> {
    if let Some(share) = share {
        let hash = body.frame.header.hash();
        node.arrivals.add(Arrival { builder: caller.name, hash, share, body: body.packed.clone() });
    }
    node.store.put(body).await
}

pub(super) fn of_voter(
    router: Router,
    voter: Arc<Voter>,
    shelves: Arc<Shelves>,
    ancestry: Option<Arc<Ancestry>>,
) -> Router {
    let router = Routes(router, voter.clone())
        .add(None, |voter, caller, AwaitLead(seen)| async move {
            voter.searches.note(&caller);
            seen.into_iter().for_each(|seen| voter.trust.hear(&caller.name, seen));
            _ = timeout(IDLE_POLL, voter.leading.subscribe().wait_for(|leading| *leading)).await;
            let answer = voter.lead(|roster, _| roster.hear(&caller));
            if let (Err(NotLeader), Some(role)) = (answer, caller.role) {
                voter.seekers.note(caller.name, role);
            }
            answer
        })
        .add(None, |voter, caller, Propose(command)| async move {
            if !may_propose(&voter, &caller, &command) {
                return Ok(Err(Rejection::Forbidden));
            }
            propose(&voter, &caller, command).await
        })
        .add(None, |voter, _, GetStatus| async move {
            begin_history(&voter).await?;
            voter.read_confirmed(|ledger| ledger.status(voter.name().into())).await
        })
        .add(None, |voter, _, Subscribe { with_frames }| async move {
            begin_history(&voter).await?;
            voter
                .read_confirmed(|ledger| {
                    (ledger.replay(with_frames), Cursor { index: ledger.index(), mark: ledger.mark() })
                })
                .await
        })
        .add(None, |voter, _, ListUnfinal(only)| async move {
            voter.confirm_lead().await?;
            Ok(voter.feed.read(|ledger| {
                ledger
                    .unfinal_frames()
                    .filter(|frame| only.is_none_or(|hash| hash == frame.hash))
                    .cloned()
                    .collect()
            }))
        })
        .add(None, |voter, _, ListOpen { slot, from }| async move {
            voter.feed.read(|ledger| {
                ledger
                    .open_frames()
                    .iter()
                    .skip(from)
                    .take_while(|frame| frame.slot == slot)
                    .cloned()
                    .collect()
            })
        })
        .add(None, |voter, _, ListStores| async move { stores(&voter) })
        .add(None, placement)
        .add(None, attend)
        .add(None, |voter, _, GetRevocations| async move {
            voter.read_confirmed(|ledger| ledger.revocations().clone()).await
        })
        .add(None, |voter, _, GetReleases| async move {
            let rules = voter.feed.read(Ledger::rules);
            voter.lead(|roster, _| roster.attendance.releases(rules))
        })
        .add(None, |voter, _, GetTime| async move { time::tell(&voter).await })
        .add(Some(Role::Log), |voter, _, ReadClocks| async move { voter.time.read() })
        .add(Some(Role::Verifier), work)
        .add(Some(Role::Log), report)
        .0;
    let timed = voter.clone();
    let router = router.route_operator(move |VouchForTime(vouched)| {
        let voter = timed.clone();
        async move { time::vouch(&voter, vouched).await }
    });
    let trust = voter.trust.clone();
    let router = router.route_operator(move |Vouch| {
        trust.vouch();
        std::future::ready(())
    });
    let trust = voter.trust.clone();
    let router = router.route_operator(move |AnswerFor(name, progress)| {
        trust.hear_for(name, progress);
        std::future::ready(())
    });
    Routes(router, Arc::new((voter, shelves, ancestry)))
        .add(None, |node, caller, request| async move { poll(&node.0, &node.1.pacer, caller, request).await })
        .add(Some(Role::Log), |node, _, request| async move {
            reach::of_leader(&node.0, &node.1.store, request).await
        })
        .add(Some(Role::Log), |node, _, request| async move {
            reach::of_held(&node.0, &node.1.store, request).await
        })
        .add(
            None,
            |node, _, request| async move { lookup(&node.0, &node.1, node.2.as_deref(), request).await },
        )
        .0
}

fn may_propose(voter: &Voter, caller: &Caller, command: &Command) -> bool {
    match command {
        Command::TakeEpoch { .. } | Command::Append { .. } => caller.role == Some(Role::Builder),
        Command::Verdicts(_) | Command::Share(_) | Command::Reject { .. } => {
            caller.role == Some(Role::Verifier)
        }
        Command::Reorg { .. } | Command::Place(_) => caller.is_operator(),
        Command::Revoke(_) => {
            caller.is_operator() || voter.peers.iter().any(|peer| peer.name() == &*caller.name)
        }
        Command::Archived(_) => caller.role == Some(Role::Log),
        Command::Join(_)
        | Command::JumpTime(_)
        | Command::Branch { .. }
        | Command::Reopen(_)
        | Command::Begin(_) => false,
    }
}

async fn propose(voter: &Voter, caller: &Caller, command: Command) -> Result<Outcome, NotLeader> {
    if let Err(rejection) = command.check_size() {
        return Ok(Err(rejection));
    }
    if let Command::Append { epoch, .. } = command
        && voter.feed.read(|ledger| ledger.is_holder(&caller.name, epoch))
    {
        voter.lead(|roster, _| roster.hear_builder(epoch))?;
    }
    if let Command::Append { items, .. } = &command
        && let Err(rejection) = seals::vet(voter, items).await?
    {
        return Ok(Err(rejection));
    }
    begin_history(voter).await?;
    let mut _turn = None;
    if let Command::Revoke(revocations) = &command
        && caller.is_operator()
    {
        // The operator has made sure of a quorum only without the keys that it knew to be revoked.
        _turn = Some(voter.revoking.lock().await);
        if !voter.read_confirmed(|ledger| revocations.covers(ledger.revocations())).await? {
            return Ok(Err(Rejection::Invalid("another key has just been revoked".into())));
        }
    }
    write(voter, &caller.name, command).await
}

/// After a doubt the log begins a history, and leaves a restored or vouched branch, before anyone sees its open slot.
async fn begin_history(voter: &Voter) -> Result<(), NotLeader> {
    if voter.feed.read(Ledger::awaits_branch) {
        let (least, offset) = (unused_branch(), branch_offset());
        _ = write(voter, voter.name(), Command::Branch { least, offset }).await?;
    }
    let unsettled = voter.unsettled();
    if !unsettled.is_empty() {
        _ = write(voter, voter.name(), Command::Begin(unsettled)).await?;
    }
    Ok(())
}

pub(super) async fn write(voter: &Voter, author: &str, command: Command) -> Result<Outcome, NotLeader> {
    let written = voter.leading_raft()?.client_write(Proposal { author: author.into(), command }).await;
    written.map(|response| response.data).map_err(|_| NotLeader)
}

async fn poll(voter: &Voter, pacer: &Pacer, caller: Caller, request: Poll) -> Result<Polled, NotLeader> {
    voter.hear(&caller)?;
    let Poll { with_frames, after } = request;
    // A new leader may not have applied all that the follower has seen.
    let is_ahead = |ledger: &Ledger| after.index > ledger.index();
    if !(voter.feed.read(is_ahead) && voter.read_confirmed(is_ahead).await?) {
        voter.feed.wait_for_notices(after.index, with_frames, request.hold()).await;
    }
    voter.confirm_lead().await?;
    let epoch = voter.feed.read(|ledger| ledger.lease().epoch);
    let silence = (epoch, voter.lead(|roster, acked| roster.builder_silence(epoch, acked))?);
    let news = voter.feed.news(after, with_frames, silence);
    if matches!(news, Polled::OtherHistory) {
        voter.trust.lose(voter.feed.read(|ledger| guard::loss(ledger, &caller.name, after)));
    }
    if let (false, Polled::News { notices, .. }) = (with_frames, &news) {
        // Hundreds of followers of records are woken at once, and frames must not wait behind them.
        let is_large = |(_, notice): &&(_, Notice)| {
            matches!(notice, Notice::Other(Event::Sealed { .. } | Event::Verified { .. }))
        };
        pacer.pace(notices.iter().filter(is_large).count() * RECORD_NOTICE_BYTES).await;
    }
    Ok(news)
}

async fn work(
    voter: Arc<Voter>,
    caller: Caller,
    GetWork { seen_version, cores }: GetWork,
) -> Result<Work, NotLeader> {
    voter.lead(|roster, _| roster.hear_verifier(caller.name.clone(), cores))?;
    voter.hear(&caller)?;
    voter.feed.wait_for_work(seen_version, IDLE_POLL).await;
    let verifiers = voter.lead(|roster, _| roster.live_verifiers())?;
    Ok(voter.feed.read(|ledger| Work {
        records: ledger.unverified().take(WORK_AHEAD).collect(),
        verifiers,
        placement: ledger.placement_version(),
        version: ledger.work_version(),
    }))
}

async fn placement(
    voter: Arc<Voter>,
    _: Caller,
    GetPlacement { after }: GetPlacement,
) -> Result<Option<Arc<Placement>>, NotLeader> {
    let Some(after) = after else { return voter.read_confirmed(|ledger| ledger.placement().cloned()).await };
    voter.lead(|_, _| ())?;
    voter.feed.wait_for_placement(after, PLACEMENT_POLL).await;
    Ok(voter.feed.read(|ledger| ledger.placement().filter(|placed| placed.version > after).cloned()))
}

async fn attend(
    voter: Arc<Voter>,
    caller: Caller,
    Attend { release, revocations: seen }: Attend,
) -> Result<(Rules, Option<Revocations>), NotLeader> {
    voter.lead(|roster, _| roster.attendance.hear(&caller.name, release))?;
    voter.feed.wait_for_revocations(seen, ATTEND_POLL).await;
    Ok(voter.feed.read(|ledger| {
        (ledger.rules(), Some(ledger.revocations()).filter(|now| Some(now.version()) != seen).cloned())
    }))
}

fn stores(voter: &Voter) -> Result<Vec<StoreInfo>, NotLeader> {
    let addresses = voter.feed.read(|ledger| ledger.stores().to_vec());
    voter.lead(|roster, _| {
        let describe = |address: StoreAddress| {
            let (alive, has_room) = roster.store(&address.name);
            StoreInfo { address, alive, has_room }
        };
        addresses.into_iter().map(describe).collect()
    })
}

async fn report(voter: Arc<Voter>, caller: Caller, report: Report) -> Result<Duties, NotLeader> {
    voter.lead(|roster, _| roster.hear_store(caller.name.clone(), report.has_room))?;
    let address = StoreAddress { name: caller.name.to_string(), host: report.host, port: report.port };
    if !voter.feed.read(|ledger| ledger.stores().contains(&address)) {
        tracing::info!(?address, "a log node is joining");
        _ = propose(&voter, &caller, Command::Join(address.clone())).await?;
    }
    let stores = stores(&voter)?;
    let you = stores.iter().position(|store| store.address == address).ok_or(NotLeader)?;
    if report.archive_matches {
        voter.trust.accept_archive();
    }
    let may_write_archive = voter.trust.get().archive_matches;
    // Live nodes take slots to the archive in turn.
    let live: Vec<_> = (0..stores.len()).filter(|&id| stores[id].alive || id == you).collect();
    Ok(voter.feed.read(|ledger| {
        let status = ledger.status(String::new());
        let turn = |slot: u64| slot + (status.finalized - slot) / ARCHIVE_TURN;
        let is_yours =
            |slot: &u64| may_write_archive && live[(turn(*slot) % live.len() as u64) as usize] == you;
        Duties {
            you: you as u16,
            finalized: status.finalized,
            archived: status.archived,
            keep_from: ledger.keep_from(),
            to_archive: ledger.unarchived().take(ARCHIVE_AHEAD).filter(is_yours).collect(),
            may_write_archive,
            stores,
        }
    }))
}

async fn lookup(
    voter: &Voter,
    shelves: &Shelves,
    ancestry: Option<&Ancestry>,
    Lookup { slot, with_frames }: Lookup,
) -> Result<Found, NotLeader> {
    if with_frames && voter.lead(|_, _| ()).is_err() {
        voter.feed.wait_for_seal(slot, SEAL_DELAY).await;
    }
    let is_leader = voter.confirm_lead().await;
    let (held, status) = voter.feed.read(|ledger| {
        let genesis = || Listing::new(RecordHeader::genesis(ledger.params()).into(), Vec::new());
        (
            if slot == 0 { Some(genesis()) } else { ledger.listing(slot).cloned() },
            Ledger::status(ledger, String::new()),
        )
    });
    // The slot that a restore began from may have its frames in the archive only.
    let held = held.filter(|held| !held.frames.is_empty() || held.info.header.frames == 0);
    let trim =
        |listing: Listing| if with_frames { listing } else { Listing { frames: [].into(), ..listing } };
    // An unfinal slot may have changed, and only the leader would know. A reader of frames checks the hash.
    if !with_frames && slot > status.finalized || slot > status.sealed {
        is_leader?;
    }
    let archive = ancestry.filter(|_| slot <= status.archived);
    match held {
        // Nobody restores an archived slot's bodies, though the ledger may list it for as long as finality waits.
        Some(listing) if slot > 0 && archive.is_some() => return Ok(Found::InArchive(trim(listing))),
        Some(listing) => return Ok(Found::OnLog(trim(listing))),
        None if slot > status.sealed => return Ok(Found::NotSealed),
        None => {}
    }
    let stored = shelves.store.listing(slot).await.ok().flatten().map(trim);
    Ok(match (stored, archive) {
        (Some(listing), Some(_)) => Found::InArchive(listing),
        (Some(listing), None) => Found::OnLog(listing),
        (None, None) => Found::Missing,
        (None, Some(archive)) => match archive.info(slot).await {
            Ok(info) => Found::InArchive(Listing { info, frames: [].into() }),
            Err(error) => {
                tracing::error!(slot, %error, "cannot read the archive");
                Found::Missing
            }
        },
    })
}
