//! Keeps a log that may have gone back from serving.
//!
//! Rejoining protects a voter whose disk is empty or old, but not a log in which a quorum's are. So a
//! [doubt](super::trust) is cleared only once witnesses have said what they have, all other nodes have had time to say
//! what they saw, and the voters' newest log has all of it. The voter stops if the log is behind, however late it
//! learns that.
//!
//! This gathers the answers, and an [`Inquiry`] judges them, with the tails of a stream that is open. One holder of each
//! shard is needed. Every other archive, holder, builder, verifier and gateway is a spare witness.
//!
//! An old log and an old config name old witnesses. One that has left, or has given its shards away, shows nothing.

use super::{
    Archive, ArchiveError, Error,
    config_age::ConfigAge,
    ownership::{Witnesses, ends_of},
    raft::{LogId, is_empty},
    reach::{GetHeld, Held},
    revocations::forgotten,
    stream::Ending,
    trust::Doubts,
    voter::Voter,
};
use flotilla_commit::{Inquiry, Risk, Verdict, Witness};
use flotilla_log::{
    ledger::Ledger,
    messages::{Awaited, GetProgress, GetReach, NotLeader, Progress, Reach, Stake},
    roster::swap_hints,
};
use flotilla_net::{Node, Peer, Revocations, control::ListRevoked};
use flotilla_protocol::{Branch, Holder, LogIndex, RecordHash, RecordHeader, Shard, Slot};
use futures::{
    FutureExt, StreamExt,
    future::{join, join_all, select_ok, try_join, try_join4},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use std::{collections::BTreeMap, pin::pin, slice, sync::Arc, time::Duration};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

/// Running followers look for a leader all the time, and are heard within this.
const HEARING: Duration = Duration::from_secs(1);
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(5);
/// A new log stops after this, so a disk that stalls for a moment must not be enough.
const FIRST_ARCHIVE_TIMEOUT: Duration = Duration::from_secs(20);
const ASK_TIMEOUT: Duration = Duration::from_millis(500);
const REPLAY_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const SLOW_RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The name that excuses the archives.
const ARCHIVE: &str = "archive";

/// A witness that holds the log back, and why.
type Objection = (Awaited, Witness);

/// What the voters have said in a doubt.
struct Poll {
    inquiry: Inquiry<Awaited>,
    newest: Held,
}

/// What has been heard from outside the log.
#[derive(Clone, Default)]
struct Heard {
    /// By name.
    chain_nodes: BTreeMap<String, Progress>,
    /// What each of those has seen revoked.
    revocations: BTreeMap<String, Revocations>,
    /// Whether the archive is no further than the log, or why that is not known. `None` before the first try.
    archive: Option<Result<(), String>>,
}

pub(super) struct Guard<'a> {
    pub node: &'a Node,
    pub voter: &'a Voter,
    pub archive: Option<&'a Archive>,
    pub has_chain_nodes: bool,
    pub has_started: bool,
    config_age: ConfigAge,
    /// By name, the voters' newest entries, as heard since the last doubt was raised.
    lasts: Mutex<BTreeMap<String, Held>>,
}

impl<'a> Guard<'a> {
    pub fn new(node: &'a Node, voter: &'a Voter, host: &'a super::Host) -> Self {
        Self {
            node,
            voter,
            archive: host.archive.as_ref(),
            has_chain_nodes: host.has_chain_nodes,
            has_started: host.has_started,
            config_age: ConfigAge::new(host.disk.clone(), &node.net.roster.first_placement()),
            lasts: Mutex::default(),
        }
    }

    /// Compares the log at the start and after each new doubt. Returns only with the reason to stop.
    pub async fn run(self) -> Result<(), Error> {
        try_join(self.watch(), self.note_placements()).await.map(drop)
    }

    async fn note_placements(&self) -> Result<(), Error> {
        let mut noted = 0;
        loop {
            self.voter.feed.wait_for_placement(noted, Duration::MAX).await;
            if let Some(placement) = self.voter.feed.read(|ledger| ledger.placement().cloned()) {
                self.config_age.note(&placement).await?;
                noted = placement.version;
            }
        }
    }

    async fn watch(&self) -> Result<(), Error> {
        let mut belief = self.voter.trust.watch();
        let error = loop {
            let doubts = belief.borrow().open.clone();
            tokio::select! {
                biased;
                _ = async { belief.wait_for(|belief| !belief.open.is_subset(&doubts)).await.is_ok() } => {}
                Err(error) = self.compare(&doubts) => break error,
            }
        };
        self.voter.trust.lose(error.to_string());
        // The other voters need this one's answers to reach the same conclusion, and say so too.
        sleep(SLOW_RETRY_PAUSE).await;
        Err(error)
    }

    /// Returns once everyone has answered and `doubts` are cleared.
    async fn compare(&self, doubts: &Doubts) -> Result<(), Error> {
        let (heard, started) = (watch::Sender::new(Heard::default()), Instant::now());
        self.lasts.lock().clear();
        let holders = self.holders().await?;
        let ask = async |holder| {
            let (progress, revoked) = self.ask_chain_node(holder).await;
            heard.send_modify(|heard| {
                // A restored log has forgotten them. One node's word could shut every other out.
                let is_sole = holders.len() == 1 && !doubts.is_empty();
                for second in heard.revocations.values().chain(is_sole.then_some(&revoked)) {
                    self.node.net.revoked.add(&revoked.common(second));
                }
                heard.revocations.insert(holder.name.clone(), revoked);
                heard.chain_nodes.insert(holder.name.clone(), progress);
            });
        };
        let asking = join_all(holders.iter().map(ask));
        let judging = async {
            if self.has_chain_nodes && !doubts.is_empty() {
                // Any node that runs may know of witnesses that the voters' disks do not.
                swap_hints(self.node, self.node.net.roster.everyone()).await;
            }
            self.judge(doubts, started, &holders, heard.subscribe()).await
        };
        try_join4(asking.map(Ok), self.check_archive(&heard), judging, self.date_config()).await.map(drop)
    }

    async fn date_config(&self) -> Result<(), Error> {
        while self.has_chain_nodes && self.config_age.get().await?.is_none() {
            _ = self.voter.trust.watch().wait_for(|belief| belief.is_sure()).await;
            match self.ask_leader(&GetReach::default()).await.filter(|reach| reach.is_trusted) {
                Some(reach) => {
                    self.config_age.set(reach.placement.map_or(0, |placed| placed.version)).await?
                }
                None => sleep(RETRY_PAUSE).await,
            }
        }
        Ok(())
    }

    fn is_in_doubt(&self) -> bool {
        !self.voter.trust.get().open.is_empty()
    }

    async fn holders(&self) -> Result<Vec<Holder>, Error> {
        let reach = self.reach(&GetReach::default()).await;
        if !self.has_chain_nodes {
            return Ok(Vec::new());
        }
        Ok(reach.chain_nodes(&self.node.net.roster, self.config_age.get().await?))
    }

    /// How far it has come, and what it has seen revoked.
    async fn ask_chain_node(&self, node: &Holder) -> (Progress, Revocations) {
        let peer = self.node.net.peer(&node.spec());
        loop {
            let answers =
                join(peer.call(&GetProgress, ASK_TIMEOUT), peer.call(&ListRevoked, ASK_TIMEOUT)).await;
            if let (Ok(progress), Ok(revoked)) = answers {
                return (progress, revoked);
            }
            if let Some(progress) = self.voter.trust.get().heard_for.get(&node.name) {
                return (*progress, Revocations::default());
            }
            sleep(if self.is_in_doubt() { RETRY_PAUSE } else { SLOW_RETRY_PAUSE }).await;
        }
    }

    /// An answer that is newer than anything heard before this call.
    async fn reach(&self, request: &GetReach) -> Reach {
        self.poll(request).await.0
    }

    /// The same, with what the voters said if there is a doubt.
    async fn poll(&self, request: &GetReach) -> (Reach, Option<Poll>) {
        loop {
            let answer = match self.is_in_doubt() {
                true => self.ask_voters(request).await.map(|(reach, poll)| (reach, Some(poll))),
                false => self.ask_leader(request).await.map(|reach| (reach, None)),
            };
            match answer {
                Some(answer) => return answer,
                None => sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn ask_leader(&self, request: &GetReach) -> Option<Reach> {
        let ask = |voter| {
            let peer = self.voter.log.0.contacts.peer(&voter);
            async move { peer.call(request, ASK_TIMEOUT).await.map_err(|_| NotLeader)? }.boxed()
        };
        select_ok(self.voter.rejoin.candidates().into_iter().map(ask)).await.ok().map(|(reach, _)| reach)
    }

    /// The newest log of a quorum, unless a silent voter may have newer commits and is not excused.
    async fn ask_voters(&self, GetReach { slots, followers }: &GetReach) -> Option<(Reach, Poll)> {
        let request = GetHeld(GetReach { slots: slots.clone(), followers: followers.clone() });
        let (members, peers) = (self.voter.rejoin.configuration(), self.voter.rejoin.voters());
        let ask = |peer: Peer| {
            let request = &request;
            async move { Some((peer.name().to_owned(), peer.call(request, REPLAY_TIMEOUT).await.ok()??)) }
        };
        let (mut asking, mut logs) =
            (FuturesUnordered::from_iter(peers.into_iter().map(ask)), BTreeMap::<_, (Held, _)>::new());
        // Proven voters have every commit, and a dead one would cost each comparison the whole timeout. The newest log
        // becomes a floor, which a voter that cannot write would let nobody reach.
        let unheard = self.voter.rejoin.unheard();
        let was_heard = |name: &str| !unheard.iter().any(|it| it == name);
        while let Some(answer) = asking.next().await {
            logs.extend(answer);
            if members.inquiry(|name| logs.get(name).filter(|_| was_heard(name))?.0.evidence()).is_proven() {
                logs.retain(|name, _| was_heard(name));
                break;
            }
        }
        let mut lasts = self.lasts.lock();
        let sure = logs.iter().filter(|(_, (held, _))| held.evidence().is_some());
        lasts.extend(sure.map(|(name, (held, _))| (name.clone(), held.clone())));
        let running = Vec::from_iter(logs.keys().cloned());
        let (newest, reach) = logs.into_values().max_by_key(|(held, reach)| (held.last, reach.is_trusted))?;
        let inquiry = members.inquiry(|name| lasts.get(name).filter(|it| it.last <= newest.last)?.evidence());
        let is_excused = |it: &Awaited| self.voter.trust.excuses.cover(it);
        if running.len() >= members.quorum() && !inquiry.lacks_voters(is_excused) {
            return Some((reach, Poll { inquiry, newest }));
        }
        let unheard = inquiry.voters.into_iter().filter(|(_, shown)| shown.is_none()).map(|(it, _)| it);
        let (starting, silent): (Vec<_>, Vec<_>) = unheard.partition(|it| running.contains(&it.name));
        match starting.first() {
            // It may yet make a proven majority, and says itself whom it needs.
            Some(Awaited { name, .. }) => self.voter.trust.hold(format!("{name} has yet to finish starting")),
            None => self.voter.trust.wait_for(silent),
        }
        None
    }

    /// On the voters' logs, the tails of the newest one's stream, and the witnesses of both.
    async fn verdict(&self, Poll { inquiry, newest }: Poll, witnesses: Vec<Objection>) -> Verdict<Awaited> {
        let (nodes, mut tails) = (self.voter.rejoin.configuration().nodes, None);
        if let Some((stream, logged)) = newest.stream {
            let peer = |id| Some(self.voter.log.0.contacts.peer(nodes.get(id as usize)?));
            tails = Some(Ending::find(self.voter, stream, logged, peer, &[]).await.inquiry);
        }
        let is_excused = |it: &Awaited| self.voter.trust.excuses.cover(it);
        let verdict = Inquiry { witnesses, ..inquiry }.verdict(is_excused);
        verdict.and(tails.map_or(Verdict::Serve, |it| it.verdict(is_excused)))
    }

    async fn judge(
        &self,
        doubts: &Doubts,
        started: Instant,
        holders: &[Holder],
        mut news: watch::Receiver<Heard>,
    ) -> Result<(), Error> {
        let trust = &self.voter.trust;
        loop {
            let (heard, is_in_doubt) = (news.borrow_and_update().clone(), self.is_in_doubt());
            let has_listened = started.elapsed() > HEARING;
            let mut unlisted = trust.told();
            unlisted.retain(|name, _| !heard.chain_nodes.contains_key(name));
            let all = heard.chain_nodes.values().chain(unlisted.values());
            let request = GetReach {
                slots: all.map(|progress| progress.newest_final.0).collect(),
                followers: if is_in_doubt { trust.followers() } else { BTreeMap::new() },
            };
            let (reach, poll) = self.poll(&request).await;
            if let Some((slot, name)) =
                heard.chain_nodes.iter().map(|(name, it)| (it.newest_final.0, name)).max()
            {
                check_covers(&reach, slot, name)?;
            }
            if let Some(loss) = &reach.loss {
                trust.lose(loss.clone());
            } else if let Some(poll) = poll.filter(|_| is_in_doubt) {
                let mut missing = Self::missing(holders, &heard, &reach);
                unlisted.retain(|name, _| !reach.retired.contains(name));
                let newcomers = self.silent_newcomers(&reach, &heard, &unlisted).await;
                missing.extend(newcomers.iter().map(|name| silent(name, Witness::Needed)));
                for (name, progress) in &unlisted {
                    check_covers(&reach, progress.newest_final.0, name)?;
                    missing.extend(Self::objection(name, progress, &reach));
                }
                if self.has_chain_nodes && reach.has_served() {
                    let keepers = reach.bookmark_keepers(&self.node.net.roster, &self.node.net.revoked.get());
                    let keepers = keepers.iter().filter(|name| !unlisted.contains_key(*name));
                    missing.extend(keepers.map(|name| silent(name, Witness::Spare)));
                }
                if reach.sealed.is_none() {
                    let forgotten = forgotten(self.voter, self.node, &heard.revocations).await;
                    missing.extend(forgotten.into_iter().map(|it| (it, Witness::Needed)));
                }
                let is_emptied = doubts.iter().any(|doubt| doubt.emptied);
                // Then they have cleared a doubt like this one, and no builder looks for a leader, or is heard.
                let do_others_serve = reach.is_trusted && poll.inquiry.is_proven();
                if is_emptied && !reach.is_new && !do_others_serve && !self.has_disks_back(doubts) {
                    missing.extend(self.unheard_builders(&request, &reach));
                }
                let rival = self.rival([&heard.chain_nodes, &unlisted], &reach).await;
                if let Some((name, slot)) = rival {
                    trust.hold(format!(
                        "{name} has another final record for slot {slot} than the log, which no vouch overrides. Stop \
                         every node, and move the wrong directories aside or run `flotilla restore`"
                    ));
                } else if has_listened {
                    let all = heard.chain_nodes.values().chain(unlisted.values());
                    let ahead = all.filter(|node| reach.lacks_sealed(node) || reach.lacks_events(node));
                    let lost_branch = ahead.map(|node| node.sealed.0.max(node.bookmark.0)).max();
                    let newest = poll.newest.last;
                    match self.verdict(poll, missing).await {
                        Verdict::Wait(awaited) => trust.wait_for(awaited),
                        // Even one that is excused gets one try.
                        _ if heard.archive.is_none() => {}
                        _ if reach.is_new && self.has_started => return Err(Error::SecondGenesis),
                        verdict => self.clear(doubts, &verdict, (&reach, newest), lost_branch),
                    }
                }
            } else if !is_in_doubt
                && (heard.chain_nodes.len() == holders.len() || news.changed().await.is_err())
            {
                return Ok(());
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// A witness may have seen a `lost_branch` that is later than the log's.
    fn clear(
        &self,
        doubts: &Doubts,
        verdict: &Verdict<Awaited>,
        (reach, newest): (&Reach, Option<LogId>),
        lost_branch: Option<Branch>,
    ) {
        let may_have_lost = match verdict {
            // The disks that a restore or an earlier release wrote all look like copies.
            Verdict::NewBranch(Risk::Copies) => reach.has_served() && !reach.awaits_cutover,
            Verdict::NewBranch(Risk::Excused) => !reach.is_new,
            Verdict::Serve | Verdict::Wait(_) => false,
        };
        // Another voter's clearing may have come meanwhile, and a leader may serve already.
        let branch = (doubts.iter().max_by_key(|doubt| doubt.branch_after(0)))
            .filter(|_| may_have_lost && self.is_in_doubt())
            .map_or(0, |doubt| doubt.branch_after(lost_branch.unwrap_or(reach.branch)));
        self.voter.rejoin.clear(&doubts.iter().map(|doubt| (doubt.id, branch)).collect(), newest);
    }

    /// Those that may have slots which the log lacks.
    fn missing(holders: &[Holder], heard: &Heard, reach: &Reach) -> Vec<Objection> {
        let has_state =
            |holder: &&Holder| heard.chain_nodes.get(&holder.name).is_some_and(|it| !it.is_bare());
        let witnessed = Vec::from_iter(holders.iter().filter(has_state).flat_map(|it| &it.shards).copied());
        let need = |is_spare| if is_spare { Witness::Spare } else { Witness::Needed };
        let archive = |what| Awaited { name: ARCHIVE.into(), what, stake: Stake::Witness };
        let mut missing = Vec::from_iter(match &heard.archive {
            Some(Ok(())) => None,
            // Nothing is written there until it has been compared.
            Some(Err(error)) => {
                Some((archive(format!("the archive ({error})")), need(!witnessed.is_empty())))
            }
            None => Some((archive("the archive".into()), Witness::Needed)),
        });
        // A holder that has nothing may have given its shards to any node.
        let is_bare = |holder: &Holder| {
            !holder.shards.is_empty() && heard.chain_nodes.get(&holder.name).is_some_and(Progress::is_bare)
        };
        let may_have_moved = reach.finalized > 0 && holders.iter().any(is_bare);
        for Holder { name, shards, .. } in holders {
            match heard.chain_nodes.get(name) {
                None if shards.is_empty() && !may_have_moved => {}
                None => {
                    missing.push(silent(name, need(shards.iter().all(|it| it.is_covered_by(&witnessed)))))
                }
                Some(progress) => missing.extend(Self::objection(name, progress, reach)),
            }
        }
        // Until a slot is verified, the holders may have yet to build their shards.
        if reach.has_served() && reach.has_verified {
            missing.extend(unwitnessed(holders, is_bare).map(|(holder, shard)| {
                let what = format!("a chain node that has {shard}");
                (Awaited { name: holder.name.clone(), what, stake: Stake::Witness }, Witness::Needed)
            }));
        }
        missing
    }

    /// The chain nodes that the log has no record of, and that are yet to be heard. Their answers count next time.
    async fn silent_newcomers(
        &self,
        reach: &Reach,
        heard: &Heard,
        unlisted: &BTreeMap<String, Progress>,
    ) -> Vec<String> {
        let (net, mut names) = (&self.node.net, reach.later_chain_nodes(&self.node.net.roster));
        names.retain(|name| !heard.chain_nodes.contains_key(name) && !unlisted.contains_key(name));
        let peers = Vec::from_iter(names.iter().filter_map(|name| Some(net.peer(&net.roster.get(name)?))));
        let answers = join_all(peers.iter().map(|peer| peer.call(&GetProgress, ASK_TIMEOUT))).await;
        for (peer, answer) in peers.iter().zip(answers) {
            answer.into_iter().for_each(|progress| self.voter.trust.hear_progress(peer.name(), progress));
        }
        names
    }

    /// Whether a voter has started and found too few disks empty, and that is still so. No log fills during a doubt.
    fn has_disks_back(&self, doubts: &Doubts) -> bool {
        let members = self.voter.rejoin.configuration();
        let full = self.lasts.lock().values().filter(|held| !is_empty(held.last)).count();
        doubts.iter().any(|doubt| !doubt.emptied)
            && members.voters.len().saturating_sub(full) < members.quorum()
    }

    /// A chain node whose newest final slot is of another history, and that slot.
    async fn rival(&self, heard: [&BTreeMap<String, Progress>; 2], reach: &Reach) -> Option<(String, Slot)> {
        for (name, progress) in heard[0].iter().chain(heard[1]) {
            let (slot, hash) = progress.newest_final;
            if slot > 0 && self.is_other(slot, hash, reach).await {
                return Some((name.clone(), slot));
            }
        }
        None
    }

    /// What the log lacks, by this node's disk.
    fn objection(name: &str, progress: &Progress, reach: &Reach) -> Option<Objection> {
        let ((_, slot), (_, event)) = (progress.sealed, progress.bookmark);
        let disks = if reach.lacks_sealed(progress) {
            Awaited::seen_by(
                name,
                format_args!("slot {slot}, which {name} saw sealed (`flotilla restore` can bring it back)"),
            )
        } else if reach.lacks_events(progress) {
            Awaited::seen_by(name, format_args!("event number {event}, which {name} saw committed"))
        } else {
            return None;
        };
        Some((disks, Witness::Ahead))
    }

    /// Only a builder that has kept running knows of every frame that it made.
    fn unheard_builders(&self, heard: &GetReach, reach: &Reach) -> Vec<Objection> {
        let unheard = match reach.all_builders(&self.node.net.roster) {
            Some(names) => names.into_iter().filter(|name| !heard.followers.contains_key(name)).collect(),
            None => vec!["builders".to_owned()],
        };
        let before = |name: String| {
            let what = format!("{name} as it ran before most voters' disks were emptied");
            (Awaited { name, what, stake: Stake::Seen }, Witness::Ahead)
        };
        unheard.into_iter().map(before).collect()
    }

    async fn is_other(&self, slot: Slot, hash: RecordHash, reach: &Reach) -> bool {
        let own = match (reach.records.get(&slot), self.archive) {
            (None, Some(archive)) => {
                timeout(ASK_TIMEOUT, archive.hash_of(slot)).await.ok().and_then(Result::ok).flatten()
            }
            (own, _) => own.copied(),
        };
        own.is_some_and(|own| own != hash)
    }

    /// A log that has a history waits for an archive that is out of reach. A new one stops, unless the archive lacks
    /// its id: the mount may be missing on this machine alone, and another voter's check then serves.
    async fn check_archive(&self, heard: &watch::Sender<Heard>) -> Result<(), Error> {
        let tell = |outcome| heard.send_modify(|heard| heard.archive = Some(outcome));
        while let Some(archive) = self.archive {
            let reach = self.reach(&GetReach::default()).await;
            let mut probing = pin!(probe(archive, &reach));
            let is_first = reach.is_new && !reach.is_trusted;
            let patience = if is_first { FIRST_ARCHIVE_TIMEOUT } else { ARCHIVE_TIMEOUT };
            let probed = match timeout(patience, &mut probing).await {
                Ok(probed) => probed,
                Err(_) if is_first => Err(ArchiveError::Silent),
                Err(_) => {
                    tell(Err(ArchiveError::Silent.to_string()));
                    probing.await
                }
            };
            match probed {
                Ok((later, ends)) => {
                    if let Some(slot) = later {
                        check_covers(&self.reach(&GetReach::default()).await, slot, "the archive")?;
                    }
                    if self.accept_if_own(archive, ends).await? {
                        break;
                    }
                    // The archive is not ahead, and chain nodes give their headers only once the log serves.
                    tell(Ok(()));
                }
                Err(error @ ArchiveError::OtherRecord(_)) => return Err(error.into()),
                Err(error) if is_first && !matches!(error, ArchiveError::WrongId(_)) => {
                    return Err(Error::Unchecked(error));
                }
                Err(error) => {
                    self.warn(&error);
                    tell(Err(error.to_string()));
                }
            }
            sleep(SLOW_RETRY_PAUSE).await;
        }
        self.voter.trust.accept_archive();
        tell(Ok(()));
        Ok(())
    }

    fn warn(&self, error: &ArchiveError) {
        metrics::counter!("flotilla_log_archive_failures_total").increment(1);
        tracing::warn!(%error, "cannot compare the log with its archive yet");
        self.voter.trust.doubt_archive(error.to_string());
    }

    /// Lets the log write to the archives if they [end with its own records](super::ownership).
    async fn accept_if_own(
        &self,
        archive: &Archive,
        mut ends: Vec<Arc<RecordHeader>>,
    ) -> Result<bool, Error> {
        let slots = ends.iter().map(|end| end.slot()).collect();
        let reach = self.reach(&GetReach { slots, ..GetReach::default() }).await;
        if ends.iter().all(|end| reach.records.get(&end.slot()) == Some(&end.hash())) {
            ends.clear();
        }
        // Chain nodes give no header while the log is in doubt.
        let holders = if self.is_in_doubt() || ends.is_empty() { Vec::new() } else { self.holders().await? };
        let chain_nodes = holders.iter().map(|holder| self.node.net.peer(&holder.spec())).collect();
        let proof =
            Witnesses { archives: slice::from_ref(archive), chain_nodes }.prove(&reach.anchor, &ends).await;
        match proof {
            Ok(()) => self.voter.trust.accept_archive(),
            Err(error @ ArchiveError::OtherRecord(_)) => return Err(error.into()),
            Err(ref error) => self.warn(error),
        }
        Ok(proof.is_ok())
    }
}

fn silent(name: &str, witness: Witness) -> Objection {
    (Awaited::silent(name, Stake::Witness), witness)
}

/// A shard of which every holder is bare, and one of those.
fn unwitnessed(holders: &[Holder], is_bare: impl Fn(&Holder) -> bool) -> Option<(&Holder, Shard)> {
    let (bare, others): (Vec<_>, Vec<_>) = holders.iter().partition(|holder| is_bare(holder));
    let held = Vec::from_iter(others.into_iter().flat_map(|holder| &holder.shards).copied());
    bare.into_iter().find_map(|it| Some((it, *it.shards.iter().find(|shard| !shard.is_covered_by(&held))?)))
}

/// An archived slot that was not final when the log answered, and the [archives' ends](ends_of).
async fn probe(
    archive: &Archive,
    reach: &Reach,
) -> Result<(Option<Slot>, Vec<Arc<RecordHeader>>), ArchiveError> {
    let later = archive.later_than(reach.finalized).await?;
    if reach.is_new && !reach.is_trusted && later.is_none() {
        archive.check_unshared().await?;
    }
    // An archive that another history has written may end before any of the slots below. This comes first, since it
    // fails while no record can be read, and those would be passed over.
    let ends = ends_of(archive, reach.archived).await;
    for (&slot, &hash) in &reach.records {
        match archive.hash_of(slot).await {
            Ok(Some(archived)) if archived != hash => return Err(ArchiveError::OtherRecord(slot)),
            // Only a log that serves mends a record, so its neighbours must speak for it.
            Err(error) if !error.needs_mending() => return Err(error),
            _ => {}
        }
    }
    let ends = ends?;
    match ends.iter().max_by_key(|end| end.slot()) {
        Some(newest) if reach.branches.exclude(&newest.env) => Err(ArchiveError::OtherRecord(newest.slot())),
        _ => Ok((later, ends)),
    }
}

fn check_covers(reach: &Reach, slot: Slot, holder: &str) -> Result<(), Error> {
    if slot > reach.finalized {
        return Err(Error::Behind { finalized: reach.finalized, holder: holder.into(), slot });
    }
    Ok(())
}

/// What to tell the operator of a follower that is not on the history of this up-to-date ledger.
pub(super) fn loss(ledger: &Ledger, follower: &str, seen: LogIndex) -> String {
    format!(
        "the log has gone back, because most voters' disks are empty or old: it lacks events that {follower} was \
         given, up to number {seen}. It is at number {}, in slot {}, and receipts that it lacks are void. Stop every \
         node. Then put the newest disks back and move the other voters' directories aside, or start all as they \
         are, and vouch if they ask, to give those receipts up",
        ledger.index(),
        ledger.sealed_slot() + 1,
    )
}
