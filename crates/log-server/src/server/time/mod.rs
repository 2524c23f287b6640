//! The network's time, from which slots get their timestamps.
//!
//! Each voter counts it on its monotonic clock, and [steers](steer) towards the voters' median wall clock. A voter that
//! starts takes another's count, so neither a restart nor an election moves time. It jumps only through the log: when
//! no voter has a count and the [allowance](Ledger::allowed_time_jump) covers the gap, or when the operator vouches.
//! Where voters disagree, a panel of other nodes' clocks settles it. A jump also needs a [census] of all
//! machines to bear it out. A count that has fallen behind is dropped.

mod census;
mod panel;
mod steer;

pub use steer::CLOCK_TOLERANCE;

use super::{Voter, routes::write};
use census::{Verdict, Witness};
use flotilla_log::{
    ledger::{Command, Ledger, TimeJump},
    messages::NotLeader,
    time::NetworkTime,
};
use flotilla_net::{
    Network, Peer,
    control::{NameMachine, ReadWallClock},
};
use flotilla_protocol::{cluster::Role, request};
use futures::future::{join, join_all};
use panel::PANEL;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, iter::repeat_n, time::Duration};
use steer::{MAX_LAG, Reading, Round};
use tokio::time::{Instant, sleep};

const ROUND_INTERVAL: Duration = Duration::from_millis(250);
const READ_TIMEOUT: Duration = Duration::from_millis(500);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// How far the median may be from the time that the operator vouches for.
const VOUCH_TOLERANCE: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub(super) struct ReadClocks;
request!(ReadClocks, "log.clocks", Reading);

/// A wall clock, and when it was read.
type Sample = (Duration, Instant);
/// Nodes' answers, with their names.
type Census = Vec<(String, Witness)>;

pub(super) struct Timekeeper {
    net: Network,
    last: Mutex<Correction>,
    /// Held by a leader from its decision on a jump until its count has made it.
    jumping: tokio::sync::Mutex<()>,
}

/// What the newest round gave.
#[derive(Clone, Copy)]
struct Correction {
    at: Instant,
    count: Option<Duration>,
    median: Option<Duration>,
    is_disputed: bool,
}

impl Correction {
    fn as_of(self, at: Instant) -> Self {
        let later = |time: Duration| time.saturating_add(at - self.at);
        Self { at, count: self.count.map(later), median: self.median.map(later), ..self }
    }
}

impl Timekeeper {
    pub fn new(net: Network) -> Self {
        let last = Correction { at: Instant::now(), count: None, median: None, is_disputed: false };
        Self { net, last: last.into(), jumping: Default::default() }
    }

    pub fn read(&self) -> Reading {
        Reading { wall: self.net.clock.now(), count: self.last.lock().as_of(Instant::now()).count }
    }

    /// The panel's wall clocks, and when each was read. `for_census` it also asks the rest, and gives all the answers.
    async fn consult(&self, other_voters: &[Peer], for_census: bool) -> (Vec<Option<Sample>>, Census) {
        let is_voter =
            |name: &str| name == self.net.name() || other_voters.iter().any(|it| it.name() == name);
        let members = self.net.roster.members();
        let voters = Vec::from_iter(members.iter().filter(|node| is_voter(&node.name)));
        let seats = [&voters[..], &panel::choose(&members, is_voter)].concat();
        // The rest of a single host could add no machine.
        let asks_all = for_census && members.iter().any(|node| node.host != members[0].host);
        let rest = members.iter().filter(|node| asks_all && node.role != Role::Log && !seats.contains(node));
        let asked = Vec::from_iter(seats.iter().copied().chain(rest));
        let peers = Vec::from_iter(asked.iter().map(|node| self.net.peer(node)));
        let name = async |peer: &Peer| peer.call(&NameMachine, READ_TIMEOUT).await.ok()?;
        let read =
            async |peer: &Peer| Some((peer.call(&ReadWallClock, READ_TIMEOUT).await.ok()?, Instant::now()));
        let (names, mut clocks) =
            join(join_all(peers.iter().map(name)), join_all(peers[voters.len()..].iter().map(read))).await;
        // The voters' clocks are read with their counts.
        let walls = repeat_n(None, voters.len()).chain(clocks.iter().map(|it| it.map(|(wall, _)| wall)));
        let witnesses = (asked.iter().zip(names.clone()).zip(walls))
            .map(|((node, machine), wall)| {
                (node.name.clone(), Witness { host: node.host.clone(), machine, wall })
            })
            .collect();
        let hosts = seats.iter().map(|node| node.host.as_str());
        clocks.truncate(panel::recount(&Vec::from_iter(hosts.zip(names)), voters.len()));
        (clocks, witnesses)
    }

    pub fn running(&self) -> Option<NetworkTime> {
        let Correction { count, median, .. } = self.last.lock().as_of(Instant::now());
        count.map(|now| NetworkTime::Running { now, clocks: median })
    }
}

/// Keeps this voter's count right. A leader also warns of clocks that need the operator.
pub(super) async fn keep(voter: &Voter) -> ! {
    let mut next_warning = Instant::now();
    loop {
        correct(voter, false).await;
        let gap = voter.time.running().and_then(|time| time.trouble()).filter(|_| *voter.leading.borrow());
        if let Some(gap) = gap.filter(|_| Instant::now() >= next_warning) {
            tracing::warn!("{gap}");
            next_warning = Instant::now() + WARNING_INTERVAL;
        }
        sleep(ROUND_INTERVAL).await;
    }
}

/// Reads the clocks, and steers by them. The panel's count only in a dispute, or if it `may_jump`.
async fn correct(voter: &Voter, may_jump: bool) -> (Round, Vec<Witness>) {
    let began = Instant::now();
    let ask = async |peer: &Peer| Some((peer.call(&ReadClocks, READ_TIMEOUT).await.ok()?, Instant::now()));
    let (others, is_disputed) = (voter.rejoin.others(), voter.time.last.lock().is_disputed);
    let consult = async {
        if is_disputed || may_jump {
            voter.time.consult(&others, may_jump).await
        } else {
            (vec![None; PANEL], Census::new())
        }
    };
    let (answers, (clocks, census)) = join(join_all(others.iter().map(ask)), consult).await;
    let last_timestamp = Duration::from_secs(voter.feed.read(Ledger::latest_timestamp));
    let mut last = voter.time.last.lock();
    let now = Instant::now();
    // A voter that was paused meanwhile cannot tell how old the answers are.
    let is_fresh = now - began <= 2 * READ_TIMEOUT;
    let walls =
        others.iter().zip(&answers).filter_map(|(peer, answer)| Some((peer.name(), answer.as_ref()?.0.wall)));
    let walls = BTreeMap::from_iter(walls.chain([(voter.time.net.name(), voter.time.net.clock.now())]));
    let witnesses = Vec::from_iter(census.into_iter().map(|(name, witness)| {
        let wall = witness.wall.or(walls.get(name.as_str()).copied()).filter(|_| is_fresh);
        Witness { wall, ..witness }
    }));
    let answers = answers.into_iter().flatten().filter(|_| is_fresh);
    let clocks = clocks
        .iter()
        .map(|it| it.filter(|_| is_fresh).map(|(wall, received)| wall.saturating_add(now - received)));
    let own = Reading { wall: voter.time.net.clock.now(), count: last.as_of(now).count };
    let readings = answers.map(|(reading, received)| reading.after(now - received)).chain([own]);
    let round = Round::new(readings.collect(), others.len() + 1, &Vec::from_iter(clocks));
    let count = round.steer(own.count, now - last.at, last_timestamp);
    *last = Correction { at: now, count, median: round.median(), is_disputed: round.is_disputed() };
    (round, witnesses)
}

/// For the leader. If no voter has a count, it starts one where it may.
pub(super) async fn tell(voter: &Voter) -> Result<NetworkTime, NotLeader> {
    voter.lead(|_, _| ())?;
    if let Some(time) = voter.time.running() {
        return Ok(time);
    }
    let ((round, witnesses), read_at) = (correct(voter, true).await, Instant::now());
    let _turn = voter.time.jumping.lock().await;
    let (None, Some(clocks)) = (voter.time.running(), round.settled()) else {
        return Ok(voter.time.running().unwrap_or(NetworkTime::Disputed));
    };
    let decide = |ledger: &Ledger| (ledger.allowed_time_jump(clocks.as_secs()), ledger.last_known_time());
    let verdict = census::judge(clocks, &witnesses);
    let others = if let Verdict::Contradicted(median) = verdict { Some(median) } else { None };
    let is_unwitnessed = verdict == Verdict::Unwitnessed;
    let stopped =
        |last| NetworkTime::Stopped { at: Duration::from_secs(last), clocks, others, is_unwitnessed };
    match voter.read_confirmed(decide).await? {
        (_, last) if verdict != Verdict::Confirmed => return Ok(stopped(last)),
        (Some(allowed), _) => jump(voter, clocks, read_at, allowed.unconfirmed).await?,
        // Timestamps stand still. No count starts, so clocks that are then put right cause no gap.
        (None, last) if (1..=MAX_LAG.as_secs()).contains(&last.saturating_sub(clocks.as_secs())) => {}
        (None, last) => return Ok(stopped(last)),
    }
    Ok(voter.time.running().unwrap_or(NetworkTime::Running { now: clocks, clocks: Some(clocks) }))
}

/// For the leader. Moves time to the voters' median, and says false instead if that is not about `vouched`.
pub(super) async fn vouch(voter: &Voter, vouched: Duration) -> Result<bool, NotLeader> {
    voter.lead(|_, _| ())?;
    let (median, read_at) = (correct(voter, false).await.0.sure_median(), Instant::now());
    let Some(clocks) = median.filter(|median| median.abs_diff(vouched) <= VOUCH_TOLERANCE) else {
        return Ok(false);
    };
    let _turn = voter.time.jumping.lock().await;
    jump(voter, clocks, read_at, 0).await?;
    tracing::info!(unix_seconds = clocks.as_secs(), "the operator has vouched for the voters' clocks");
    Ok(true)
}

/// The log has the jump before any count does, so no timestamp escapes the allowance.
async fn jump(voter: &Voter, to: Duration, at: Instant, unconfirmed: u64) -> Result<(), NotLeader> {
    _ = write(voter, voter.name(), Command::JumpTime(TimeJump { to: to.as_secs(), unconfirmed })).await?;
    let mut last = voter.time.last.lock();
    *last = Correction { at, count: Some(to), median: Some(to), ..*last };
    Ok(())
}
