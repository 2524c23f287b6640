//! Makes it safe to start from an empty disk, or from an old copy of one.
//!
//! A voter cannot tell that its disk has forgotten a vote or an entry. So at every start it asks enough peers
//! to meet any quorum that it was ever part of. It takes their highest vote for its own, which shuts out earlier
//! leaders and candidates. Their newest entry is its *floor*: until its own log reaches that, it does not stand
//! for election or vote for a log that is older. Peers answer while they are starting too, so a whole cluster
//! can restart.
//!
//! Only a peer that is *sure* counts towards "enough", since one that has just started may have forgotten as much. The
//! voter itself counts if it can prove that its disk is the newest. With too few of those, it waits for the peers that an
//! [inquiry](flotilla_commit::Inquiry) needs, and raises a [doubt](crate::server::trust) with them.
//!
//! "Enough" may leave out the leader, which could still be counting a forgotten acknowledgement towards a quorum. So
//! the peers that did answer are first made to *bar* any leader that did not. It may also leave out a candidate that
//! holds a forgotten vote, which [`super::ballot`] deals with. The voter's own earlier process may still be running, so
//! that is barred too, and [shut out](super::incarnation).
//!
//! Nor can a node tell from its disk or its config who votes, so the same [survey](super::survey) finds that out. One
//! that is no member waits until a member calls on it.

use super::{
    Configuration, Custody, Evidence, LEAD_EXPIRY, LogId, MAX_ENTRIES_SENT, Raft, Vote, Wal,
    farewell::{Farewell, Farewells, Keepers, Leave, Warnings, choose_keepers},
    incarnation::{Incarnations, Known},
    standing::{Boot, GetEntries, GetStanding, LeaderId, Standing, Warn},
    survey::{Answers, Survey},
    wal::is_empty,
};
use crate::server::{
    Error,
    trust::{Doubt, Trust},
};
use flotilla_log::{
    client::Contacts,
    ledger::{Clearings, RESTORE_STRIDE, StoreAddress},
    messages::Awaited,
};
use flotilla_net::{Peer, health::UNSERVED};
use futures::{
    StreamExt,
    future::{join_all, ready},
    stream::FuturesUnordered,
};
use openraft::storage::RaftLogStorage;
use parking_lot::Mutex;
use std::{
    collections::BTreeSet,
    convert::Infallible,
    io,
    sync::{
        Arc, OnceLock,
        atomic::{
            AtomicBool,
            Ordering::{Relaxed, SeqCst},
        },
    },
    time::Duration,
};
use tokio::{
    sync::{Notify, RwLock},
    time::{Instant, sleep, timeout_at},
};

/// How long to wait for all peers before settling for enough. Settling may cost an election.
const WAIT_FOR_ALL: Duration = Duration::from_millis(1500);
pub(super) const ASK_TIMEOUT: Duration = Duration::from_millis(500);
/// The answer waits for a sync. If that takes longer, a later try finds it done.
const WARN_TIMEOUT: Duration = WAIT_FOR_ALL;
const RETRY_PAUSE: Duration = Duration::from_millis(25);
/// Named in a vote that was never cast. Such votes spread, and a leader that hears a higher one for itself stays in
/// office with no term to lead.
const NOBODY: u64 = u64::MAX;

pub(in crate::server) struct Rejoin {
    name: String,
    pub(super) boot: Boot,
    contacts: Arc<Contacts>,
    /// That of the last survey.
    heard: Mutex<Configuration>,
    /// False while it waits to be called on.
    takes_part: AtomicBool,
    called: Notify,
    pub(super) farewells: Farewells,
    /// Those of its own last farewell.
    keepers: Mutex<Keepers>,
    /// The voters that did not answer the last survey.
    unheard: Mutex<Vec<String>>,
    pub incarnations: Arc<Incarnations>,
    /// It has passed on its warnings, so it could not pass on a later one.
    has_left: AtomicBool,
    wal: Wal,
    pub custody: Custody,
    trust: Arc<Trust>,
    /// From then on, no earlier process of this voter can give a leader a lease.
    prepared: OnceLock<Instant>,
    floor: Mutex<Option<LogId>>,
    /// Held for reading while Raft handles a message, so that none is half done when the bar rises.
    barred: RwLock<Option<LeaderId>>,
}

impl Rejoin {
    pub fn new(
        name: String,
        contacts: Arc<Contacts>,
        wal: Wal,
        custody: Custody,
        trust: Arc<Trust>,
        incarnations: Arc<Incarnations>,
    ) -> Self {
        let boot = rand::random();
        Self {
            takes_part: wal.configuration().member(&name).is_some().into(),
            name,
            boot,
            keepers: custody.inherit_keepers(boot).into(),
            unheard: Mutex::default(),
            contacts,
            heard: Mutex::default(),
            called: Notify::new(),
            farewells: Farewells::default(),
            incarnations,
            has_left: false.into(),
            barred: wal.notes().barred.into(),
            wal,
            custody,
            trust,
            prepared: OnceLock::new(),
            floor: Mutex::default(),
        }
    }

    /// That of its own log, once that has caught up with its peers'.
    pub fn configuration(&self) -> Configuration {
        let mut newest = self.wal.configuration();
        newest.update(&self.heard.lock());
        newest
    }

    pub fn voters(&self) -> Vec<Peer> {
        self.configuration().addresses().map(|(_, voter)| self.contacts.peer(voter)).collect()
    }

    pub fn others(&self) -> Vec<Peer> {
        self.voters().into_iter().filter(|voter| voter.name() != self.name).collect()
    }

    /// Its voters, and any that it has only been told of.
    pub fn candidates(&self) -> Vec<StoreAddress> {
        let known = self.configuration();
        let told = self.contacts.candidates().into_iter().filter(|other| !known.votes(&other.name));
        known.addresses().map(|(_, voter)| voter.clone()).chain(told).collect()
    }

    /// A voter whose log is behind must still answer one that was added meanwhile.
    pub fn may_be_member(&self, name: &str) -> bool {
        self.contacts.is_candidate(name) || self.configuration().member(name).is_some()
    }

    /// Those that its last survey left out. One whose disk hangs still answers what needs no write.
    pub fn unheard(&self) -> Vec<String> {
        self.unheard.lock().clone()
    }

    pub fn takes_part(&self) -> bool {
        self.takes_part.load(Relaxed)
    }

    pub(super) fn wake(&self) {
        self.called.notify_one();
    }

    pub(super) async fn heed(
        &self,
        caller: &str,
        Warn { boot, bar, doubt, incarnations }: Warn,
    ) -> Option<Standing> {
        self.incarnations.learn(&incarnations);
        self.wake();
        doubt.into_iter().for_each(|doubt| self.trust.raise(doubt));
        self.farewells.note_start(caller, boot);
        self.keep_warnings(bar).await.ok()?;
        Some(self.standing(caller).await)
    }

    /// Raises the bar, and makes it and the incarnations durable.
    async fn keep_warnings(&self, bar: Option<LeaderId>) -> io::Result<()> {
        let barred = self.raise_bar(bar).await;
        let noting = self.wal.note(|notes| {
            notes.barred = notes.barred.max(barred);
            self.incarnations.add_to(notes);
        });
        noting.await
    }

    fn own_evidence(&self) -> Evidence {
        match (self.has_left.load(SeqCst), self.trust.get().is_sure()) {
            (true, _) => Evidence::Suspect,
            (_, true) => Evidence::Proven,
            _ => self.custody.evidence(),
        }
    }

    /// `None` until the voter has heard its peers, who may know that its disk is old, and once it has left.
    pub fn evidence(&self) -> Option<Evidence> {
        (self.prepared.get().is_some() && !self.has_left.load(SeqCst)).then(|| self.own_evidence())
    }

    fn warning(&self, bar: Option<LeaderId>, doubt: Option<Doubt>) -> Warn {
        Warn { boot: self.boot, bar, doubt, incarnations: self.incarnations.known() }
    }

    /// Says whether it keeps the caller's farewell.
    pub(super) async fn see_off(&self, caller: &str, leave: Leave) -> bool {
        let Warnings { barred, incarnations } = &leave.warnings;
        self.incarnations.learn(incarnations);
        self.raise_bar(*barred).await;
        self.incarnations.counts(caller, incarnations.own) && self.farewells.keep(caller, leave)
    }

    pub(super) async fn standing(&self, caller: &str) -> Standing {
        let (barred, evidence) = (self.raise_bar(None).await, self.own_evidence());
        let (configuration, vote) = (self.wal.configuration(), self.wal.standing().0);
        let (floor, belief) = (*self.floor.lock(), self.trust.get());
        let (is_sure, cleared) = (belief.is_sure() && !self.has_left.load(SeqCst), belief.cleared.clone());
        Standing {
            boot: self.boot,
            vote,
            configuration,
            floor,
            barred,
            is_sure,
            evidence,
            cleared,
            kept: self.farewells.of(caller),
            stopped: self.farewells.stopped(),
            incarnations: self.incarnations.known(),
            tally: self.wal.notes().tally,
            sync: self.wal.delay(),
        }
    }

    /// Whether a node is sure, can write, and has nearly all of this one's log. `None` if it does not answer.
    pub async fn is_current(&self, node: &StoreAddress) -> Option<bool> {
        let index = |last: Option<LogId>| last.map_or(0, |last| last.index);
        let own = index(self.wal.standing().1);
        let other = self.contacts.peer(node).call(&GetStanding, ASK_TIMEOUT).await.ok()?;
        Some(other.is_sure && other.sync < UNSERVED && index(other.last()) + MAX_ENTRIES_SENT >= own)
    }

    /// Clears doubts that were judged by a log which ends at `newest`. That disk may have come back since the floor was
    /// set, and no older log may win the election that follows.
    pub fn clear(&self, cleared: &Clearings, newest: Option<LogId>) {
        let mut floor = self.floor.lock();
        if newest > (*floor).max(self.wal.standing().1) {
            *floor = newest;
            self.trust.fall_behind();
        }
        self.trust.clear(cleared);
    }

    /// Takes over what other voters have cleared, for ever. They may reach an archive or a node that this one cannot.
    pub async fn share_clearings(&self) {
        let share = |peer: Peer| async move {
            while !self.trust.get().open.is_empty() {
                if let Ok(standing) = peer.call(&GetStanding, ASK_TIMEOUT).await {
                    let is_news =
                        self.trust.get().open.iter().any(|it| standing.cleared.contains_key(&it.id));
                    self.clear(&standing.cleared, standing.floor.max(standing.last()).filter(|_| is_news));
                }
                sleep(4 * RETRY_PAUSE).await;
            }
        };
        loop {
            _ = self.trust.watch().wait_for(|belief| !belief.open.is_empty()).await;
            let others = self.candidates().into_iter().filter(|other| other.name != self.name);
            let sharing = join_all(others.map(|other| share(self.contacts.peer(&other))));
            _ = timeout_at(Instant::now() + WAIT_FOR_ALL, sharing).await;
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Finds out whether a later process has replaced this one. No leader calls a voter that has moved, at its old address.
    pub async fn look_for_successor(&self, is_called: impl Fn() -> bool) -> Infallible {
        loop {
            sleep(WAIT_FOR_ALL).await;
            if !is_called() {
                let answers = standings(self.others().into_iter()).await;
                answers.values().for_each(|peer| self.incarnations.learn(&peer.incarnations));
            }
        }
    }

    async fn raise_bar(&self, bar: Option<LeaderId>) -> Option<LeaderId> {
        let barred = *self.barred.read().await;
        if bar <= barred {
            return barred;
        }
        let mut barred = self.barred.write().await;
        *barred = bar.max(*barred);
        *barred
    }

    /// Runs the handling of a message from `sender`. If that is barred, gives a vote to answer it with instead:
    /// a higher one, so that it steps down and can stand again. It may have the only log that can win.
    pub(super) async fn admit<T>(&self, sender: Vote, handling: impl Future<Output = T>) -> Result<T, Vote> {
        let barred = self.barred.read().await;
        match barred.filter(|barred| sender.leader_id <= *barred) {
            None => Ok(handling.await),
            Some(barred) => Err(Vote::new(barred.term, NOBODY)),
        }
    }

    /// A leader may hold a lease from this voter's last process, which no disk shows.
    pub(super) fn may_vote_for(&self, log: Option<LogId>) -> bool {
        self.prepared.get().is_some_and(|at| at.elapsed() >= LEAD_EXPIRY) && log >= *self.floor.lock()
    }

    /// Gives this node's id, once it is a member and Raft may start, and what its disk shows for its tail in a stream.
    pub async fn prepare(&self) -> Result<(u64, Evidence), Error> {
        let (id, survey) = self.survey(true).await?;
        *self.keepers.lock() = Keepers::Noted(Vec::new());
        self.custody.note_keepers([self.boot; 2], []);
        let evidence = match &survey.farewell {
            Some(farewell) if farewell.tail <= self.wal.tail().store.reach() => Evidence::Proven,
            Some(_) => Evidence::Suspect,
            None => self.custody.evidence(),
        };
        survey.cleared().for_each(|cleared| self.trust.clear(cleared));
        self.doubt_unless_sure(&survey).await;
        {
            let mut floor = self.floor.lock();
            *floor = survey.floor().max(*floor);
        }
        let own = self.wal.standing().0;
        let leader_id = survey.highest_vote().into_iter().fold(own.leader_id, Ord::max);
        // A leader must be elected again: it may have forgotten entries that it sent in its term.
        if leader_id > own.leader_id || leader_id.node_id == id {
            self.wal.clone().save_vote(&Vote { leader_id, committed: false }).await?;
        }
        if !survey.is_sure() {
            self.extend_log(&survey).await?;
        }
        self.prepared.get_or_init(Instant::now);
        Ok((id, evidence))
    }

    /// Makes this process its voter's newest. Its disk then looks unbroken, so what is known against it is stored first.
    async fn claim(&self) -> io::Result<()> {
        self.custody.drop_unconfirmed().await?;
        self.incarnations.claim(self.boot);
        self.keep_warnings(None).await
    }

    /// Stops Raft, and leaves a [farewell](super::farewell) with some peers. `None` if too few answer, or it needs
    /// none. Its acceptor must have stopped.
    pub async fn leave(&self, raft: &Raft) -> Option<()> {
        raft.shutdown().await.ok()?;
        let (standing, members) = (self.wal.standing(), self.wal.configuration());
        let tail = self.wal.tail().store.reach();
        // This syncs every earlier write too.
        self.wal.clone().save_vote(&standing.0).await.ok()?;
        self.has_left.store(true, SeqCst);
        let warnings =
            &Warnings { barred: self.raise_bar(None).await, incarnations: self.incarnations.known() };
        let ask = |(id, voter)| {
            let peer = self.contacts.peer(voter);
            async move {
                let answer = peer.call(&GetStanding, ASK_TIMEOUT).await.ok()?;
                (answer.is_sure && peer.name() != self.name)
                    .then_some(((id, peer, answer.kept.ticket), answer.sync))
            }
        };
        let answers = FuturesUnordered::from_iter(members.addresses().map(ask)).filter_map(ready);
        let peers = choose_keepers(answers, members.quorum() - 1).await?;
        let belief = self.trust.get().clone();
        if !belief.is_sure() || !members.votes(&self.name) || peers.len() + 1 < members.quorum() {
            return None;
        }
        self.custody.note_keepers([self.boot; 2], peers.iter().map(|(id, ..)| *id));
        let keepers = peers.iter().map(|(_, peer, _)| peer.name().into()).collect();
        let farewell = &Farewell {
            boot: self.boot,
            standing,
            tail,
            members: members.since,
            cleared: belief.cleared,
            keepers,
        };
        let tell = |(_, peer, ticket): (u64, Peer, u64)| async move {
            let leave = Leave { farewell: farewell.clone(), ticket, warnings: warnings.clone() };
            peer.call(&leave, ASK_TIMEOUT).await == Ok(true)
        };
        (!join_all(peers.into_iter().map(tell)).await.contains(&false)).then_some(())
    }

    /// Those that answered, with their answers.
    fn peers_of<'a>(&self, survey: &'a Survey) -> Vec<(Peer, &'a Standing)> {
        let voters = survey.configuration.addresses();
        voters.filter_map(|(_, it)| Some((self.contacts.peer(it), survey.answers.get(&it.name)?))).collect()
    }

    /// Raft copies nothing in a doubt, so the log would wait for a voter that alone had the newest entries and died
    /// meanwhile. This log takes them only if they continue it, so it outranks none that their source does not. An
    /// empty one stays empty.
    async fn extend_log(&self, survey: &Survey) -> Result<(), Error> {
        let Some((peer, newest)) = self.peers_of(survey).into_iter().max_by_key(|(_, it)| it.last()) else {
            return Ok(());
        };
        while let Some(last) =
            self.wal.standing().1.filter(|last| last.index > 0 && Some(*last) < newest.last())
        {
            let (mut entries, committed) =
                peer.call(&GetEntries(last), ASK_TIMEOUT).await.unwrap_or_default();
            entries.retain(|entry| Some(entry.log_id) <= newest.last());
            if entries.is_empty() || !super::bodies::fetch(&self.wal, &peer, &entries, committed).await {
                break;
            }
            self.wal.extend(entries).await?;
        }
        Ok(())
    }

    /// Returns once this voter has reached its floor and may stand for election.
    pub async fn catch_up(&self) -> Result<(), Error> {
        // The floor may be an entry that was never committed and has since been lost, so it is asked for again.
        let lower_floor = async {
            loop {
                sleep(10 * RETRY_PAUSE).await;
                let (_, survey) = self.survey(false).await?;
                let fresh = survey.floor();
                if fresh < *self.floor.lock() {
                    self.doubt_unless_sure(&survey).await;
                    *self.floor.lock() = fresh;
                }
            }
        };
        let reached = async {
            while !self.note_if_caught_up() {
                sleep(RETRY_PAUSE).await;
            }
        };
        tokio::select! {
            biased;
            () = reached => Ok(()),
            failure = lower_floor => failure,
        }
    }

    fn note_if_caught_up(&self) -> bool {
        let floor = self.floor.lock();
        (self.wal.standing().1 >= *floor).then(|| self.trust.catch_up()).is_some()
    }

    /// Catches up again whenever a [clearing](Self::clear) raises the floor.
    pub async fn keep_up(&self) -> Result<(), Error> {
        loop {
            _ = self.trust.watch().wait_for(|belief| !belief.caught_up).await;
            self.catch_up().await?;
        }
    }

    /// Returns once all these peers have the doubt, so that no leader that this voter helps is without it.
    async fn doubt_unless_sure(&self, survey: &Survey) {
        if survey.is_sure() {
            return;
        }
        let logs = survey.answers.values().map(Standing::last).chain([self.wal.standing().1]);
        let doubt = Doubt::new(logs.filter(|last| is_empty(*last)).count() >= survey.configuration.quorum());
        self.trust.raise(doubt);
        let request = &self.warning(None, Some(doubt));
        let tell = |peer: Peer| async move {
            let silent = Awaited::voter(peer.name());
            while !matches!(peer.call(request, ASK_TIMEOUT).await, Ok(Some(_)))
                && !self.trust.excuses.cover(&silent)
            {
                self.trust.wait_for(vec![silent.clone()]);
                sleep(RETRY_PAUSE).await;
            }
        };
        let (peers, _): (Vec<_>, Vec<_>) = self.peers_of(survey).into_iter().unzip();
        join_all(peers.into_iter().map(tell)).await;
    }

    /// Waits until this node is a member and has enough answers. Gives its id too.
    async fn survey(&self, claims: bool) -> Result<(u64, Survey), Error> {
        loop {
            if !self.takes_part() {
                sleep(10 * RETRY_PAUSE).await;
                self.called.notified().await;
                self.takes_part.store(true, Relaxed);
            }
            let (first, successors) = self.ask_around().await?;
            self.heard.lock().clone_from(&first.configuration);
            let is_excused = |it: &Awaited| self.trust.excuses.cover(it);
            let is_enough = |survey: &Survey| survey.awaited(is_excused).is_none();
            let successors = successors.iter().map(|name| Awaited::voter(name));
            let successors = Vec::from_iter(successors.filter(|it| !is_excused(it)));
            if first.configuration.member(&self.name).is_none() {
                self.takes_part.store(false, Relaxed);
            } else if !successors.is_empty() {
                self.trust.wait_for(successors);
            } else if let Some(silent) = first.awaited(is_excused) {
                self.trust.wait_for(silent);
            } else if let Some(survey) = self.bar_silent(first, claims).await?.filter(is_enough)
                && let Some(id) = survey.configuration.member(&self.name)
            {
                // Its own disk may have forgotten them.
                self.keep_warnings(survey.answers.values().map(|peer| peer.barred).max().flatten()).await?;
                self.heard.lock().clone_from(&survey.configuration);
                let names = survey.configuration.addresses().map(|(_, voter)| voter.name.clone());
                *self.unheard.lock() =
                    names.filter(|name| *name != self.name && !survey.answers.contains_key(name)).collect();
                return Ok((id, survey));
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Waits a while for every voter of the newest log that it hears of. Also gives any silent successors.
    async fn ask_around(&self) -> Result<(Survey, Vec<String>), Error> {
        let (mut newest, deadline) = (self.wal.configuration(), Instant::now() + WAIT_FOR_ALL);
        let (mut asked, mut asking) = (BTreeSet::from([self.name.clone()]), FuturesUnordered::new());
        let (own, mut more, mut answers) = (newest.last, self.candidates(), Answers::new());
        while newest.addresses().any(|(_, it)| it.name != self.name && !answers.contains_key(&it.name))
            || !self.silent_successors(&newest, &answers).is_empty()
        {
            more.extend(newest.addresses().map(|(_, voter)| voter.clone()));
            for voter in more.drain(..).filter(|voter| asked.insert(voter.name.clone())) {
                asking.push(ask(self.contacts.peer(&voter)));
            }
            let Ok(Some((name, answer))) = timeout_at(deadline, asking.next()).await else {
                // A peer that has gone on meanwhile would seem to lack its own start.
                let answered = newest.addresses().filter(|(_, it)| answers.contains_key(&it.name));
                let fresh = standings(answered.map(|(_, it)| self.contacts.peer(it))).await;
                answers.extend(fresh);
                break;
            };
            newest.update(&answer.configuration);
            answers.insert(name, answer);
        }
        // Logs that began at different restores share no entry, and Raft would overwrite one with the other.
        let logs =
            answers.values().map(Standing::last).chain([own]).filter(|last| !is_empty(*last)).flatten();
        if logs.map(|last| last.leader_id.term / RESTORE_STRIDE).collect::<BTreeSet<_>>().len() > 1 {
            return Err(Error::MixedRestores);
        }
        let successors = self.silent_successors(&newest, &answers);
        Ok((self.survey_of(newest, answers), successors))
    }

    /// Leaves out the answers of processes that have been replaced, and discounts disks that lack a start or an entry.
    fn survey_of(&self, configuration: Configuration, mut answers: Answers) -> Survey {
        answers.values().for_each(|peer| self.incarnations.learn(&peer.incarnations));
        answers.retain(|name, peer| self.incarnations.counts(name, peer.incarnations.own));
        let tallies = answers.values().map(|peer| peer.tally.clone()).chain([self.wal.notes().tally]);
        let tallies = Vec::from_iter(tallies);
        // The start that it lacks may have waited on an empty disk, until this one was put back.
        let discount = |name: &str, known: &Known, evidence: Evidence, last| {
            let most = if self.incarnations.is_unbroken(name, known) {
                Evidence::Proven
            } else {
                Evidence::Original
            };
            match evidence.min(most) {
                Evidence::Original if tallies.iter().any(|it| it.outdates(name, last)) => Evidence::Suspect,
                evidence => evidence,
            }
        };
        for (name, peer) in &mut answers {
            peer.evidence = discount(name, &peer.incarnations, peer.evidence, peer.last());
        }
        let (known, last) = (self.incarnations.known(), self.wal.standing().1);
        self.custody.limit(discount(&self.name, &known, self.custody.evidence(), last));
        let (evidence, keepers) = (self.custody.evidence(), self.keepers.lock());
        Survey::new(&self.name, self.wal.standing(), evidence, &keepers, configuration, answers)
    }

    /// An empty log has the config's voters, who may have handed their votes to others that the roster names.
    fn silent_successors(&self, newest: &Configuration, answers: &Answers) -> Vec<String> {
        let named =
            self.contacts.candidates().into_iter().map(|it| it.name).filter(|_| is_empty(newest.last));
        named
            .filter(|name| *name != self.name && !newest.votes(name) && !answers.contains_key(name))
            .collect()
    }

    /// Has the same peers bar each silent voter from any term in which it may have been elected, and gives their
    /// answers as of then. A quorum held the vote for such a term, so the highest vote among them is no lower.
    /// A peer whose disk hangs gives no answer to this, and is silent from then on.
    async fn bar_silent(&self, mut survey: Survey, claims: bool) -> io::Result<Option<Survey>> {
        loop {
            if claims {
                self.claim().await?;
            }
            let warning = &self.warning(bar_for(&survey), None);
            let ask_again = |peer: Peer| async move {
                Some((peer.name().into(), peer.call(warning, WARN_TIMEOUT).await.ok()??))
            };
            let (peers, _): (Vec<_>, Vec<_>) = self.peers_of(&survey).into_iter().unzip();
            let answers = join_all(peers.into_iter().map(ask_again)).await;
            survey = self.survey_of(survey.configuration, answers.into_iter().flatten().collect());
            // A silent voter that was elected meanwhile has not heard of this start.
            if bar_for(&survey) <= warning.bar {
                return Ok(self.incarnations.is_current().then_some(survey));
            }
        }
    }
}

fn bar_for(survey: &Survey) -> Option<LeaderId> {
    let highest = survey.highest_vote()?;
    let holder = survey.configuration.nodes.get(highest.node_id as usize);
    if holder.is_some_and(|it| survey.answers.contains_key(&it.name)) {
        just_below(highest)
    } else {
        Some(highest)
    }
}

/// No lower than any other id under which a voter may lead, even one that this node has never heard of.
pub(super) fn just_below(highest: LeaderId) -> Option<LeaderId> {
    let term = highest.term.checked_sub((highest.node_id == 0).into())?;
    Some(Vote::new(term, highest.node_id.checked_sub(1).unwrap_or(NOBODY)).leader_id)
}

/// Of those that answer the first time.
async fn standings(peers: impl Iterator<Item = Peer>) -> Answers {
    let ask = async |peer: Peer| Some((peer.name().into(), peer.call(&GetStanding, ASK_TIMEOUT).await.ok()?));
    join_all(peers.map(ask)).await.into_iter().flatten().collect()
}

async fn ask(peer: Peer) -> (String, Standing) {
    loop {
        match peer.call(&GetStanding, ASK_TIMEOUT).await {
            Ok(standing) => return (peer.name().into(), standing),
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}
