//! Raft's messages, both ways.

use super::{
    Raft, Snapshot, SnapshotMeta, Types, Vote, Wal,
    addresses::Address,
    appends,
    backoff::{GetLag, LONGEST_ROUND, SYNCS_IN_ROUND},
    ballot::Ballots,
    bodies::Supply,
    farewell::Leave,
    handover::{GetFitness, fitness},
    incarnation::{Incarnation, Incarnations},
    standing::{Boot, GetEntries, GetStanding, Warn},
    tally::Tally,
};
use crate::{
    disk::Hangs,
    server::{Voter, store::Need, trust::Trust},
};
use bytes::Bytes;
use flotilla_log::{LogClient, ledger::StoreAddress};
use flotilla_net::{Caller, Router};
use flotilla_protocol::{cluster::Role, request, rpc::Request};
use futures::{Stream, StreamExt, future::BoxFuture, stream::BoxStream};
use openraft::{
    EmptyNode, RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{
        AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
        VoteRequest, VoteResponse,
    },
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::timeout;

pub(super) const TIMEOUT: Duration = Duration::from_secs(1);

// An answer of `None` means that the voter is not taking part yet, is in doubt, or has barred the sender.

#[derive(Serialize, Deserialize)]
pub(super) struct Canvass {
    request: VoteRequest<Types>,
    /// A pre-vote binds nobody.
    binding: bool,
}
request!(Canvass, "raft.vote", Option<(VoteResponse<Types>, Boot)>);

#[derive(Serialize, Deserialize)]
pub(super) struct Install(Vote, SnapshotMeta, Bytes);
request!(Install, "raft.snapshot", Option<SnapshotResponse<Types>>);

#[derive(Serialize, Deserialize)]
pub(super) struct Transfer(TransferLeaderRequest<Types>);
request!(Transfer, "raft.transfer", Option<TransferLeaderResponse<Types>>);

/// Answers other members. Any other log node may only ask how this one stands.
pub(in crate::server) fn routes(router: Router, voter: &Arc<Voter>) -> Router {
    let router = route(router, voter, appends::receive);
    let router = route(router, voter, |voter, _, Supply(packed)| async move {
        voter.wal.bodies().take_packed(packed, Need::Quorum).await.ok()
    });
    let router = route(router, voter, |voter, raft, Canvass { request, binding }| async move {
        let response = match binding {
            _ if !voter.rejoin.may_vote_for(request.last_log_id) => None,
            true => voter.rejoin.admit(request.vote, raft.vote(request)).await.ok()?.ok(),
            // Never barred, because the answer is how a candidate that is terms behind finds that out.
            false => raft.pre_vote(request).await.ok(),
        };
        Some((response?, voter.rejoin.boot))
    });
    let router = route(router, voter, |voter, raft, Install(vote, meta, snapshot)| async move {
        let install = raft.install_full_snapshot(vote, Snapshot { meta, snapshot });
        voter.rejoin.admit(vote, install).await.ok()?.ok()
    });
    let router = route(router, voter, |voter, _, GetFitness { leader, boot }| async move {
        boot.into_iter().for_each(|boot| voter.rejoin.farewells.note_running(&leader, boot));
        fitness(&voter, &leader)
    });
    let router = route(router, voter, |voter, raft, Transfer(request)| async move {
        voter.succession.begin(request.from_leader().leader_id.term);
        voter.rejoin.admit(*request.from_leader(), raft.handle_transfer_leader(request)).await.ok()?.ok()
    });
    let wal = voter.wal.clone();
    let router = router.route_if(is_peer(voter), move |_, GetEntries(after)| {
        std::future::ready((wal.entries_after(after), wal.committed()))
    });
    let wal = voter.wal.clone();
    let router = router.route_if(is_peer(voter), move |_, GetLag| std::future::ready(wal.lag()));
    let wal = voter.wal.clone();
    let router = router.route_if(is_peer(voter), move |_, tally: Tally| {
        let wal = wal.clone();
        // A disk that fails stops the node.
        async move { _ = wal.note(|notes| notes.tally.update(tally)).await }
    });
    let keeper = voter.clone();
    let router = router.route_if(is_peer(voter), move |caller, request: Leave| {
        let keeper = keeper.clone();
        async move { keeper.rejoin.see_off(&caller.name, request).await }
    });
    let (voter, asked) = (voter.clone(), voter.clone());
    let router = router.route_role(Role::Log, move |caller, GetStanding| {
        let voter = asked.clone();
        async move { voter.rejoin.standing(&caller.name).await }
    });
    router.route_if(is_peer(&voter), move |caller, request: Warn| {
        let voter = voter.clone();
        async move { voter.rejoin.heed(&caller.name, request).await }
    })
}

fn is_peer(voter: &Arc<Voter>) -> impl Fn(&Caller) -> bool + use<> {
    let voter = voter.clone();
    move |caller| caller.role == Some(Role::Log) && voter.rejoin.may_be_member(&caller.name)
}

fn route<R, T, F>(router: Router, voter: &Arc<Voter>, handler: fn(Arc<Voter>, Raft, R) -> F) -> Router
where
    R: Request<Response = Option<T>>,
    F: Future<Output = Option<T>> + Send + 'static,
{
    let voter = voter.clone();
    router.route_if(is_peer(&voter), move |_, request| {
        voter.rejoin.wake();
        let raft = voter.raft.get().filter(|_| voter.trust.get().open.is_empty());
        let handling = raft.map(|raft| handler(voter.clone(), raft.clone(), request));
        async { handling?.await }
    })
}

#[derive(Clone)]
pub(in crate::server) struct Voters {
    wal: Wal,
    log: LogClient,
    /// By id.
    addresses: Arc<Mutex<BTreeMap<u64, Arc<Address>>>>,
    ballots: Arc<Ballots>,
    incarnations: Arc<Incarnations>,
    hangs: Hangs,
    trust: Arc<Trust>,
}

impl Voters {
    pub fn new(
        wal: Wal,
        log: LogClient,
        hangs: Hangs,
        trust: Arc<Trust>,
        incarnations: Arc<Incarnations>,
    ) -> Self {
        let ballots = Ballots::new(incarnations.clone()).into();
        Self { wal, log, addresses: Arc::default(), ballots, incarnations, hangs, trust }
    }

    /// A node joins the log before any entry makes it a member.
    fn link(&self, target: u64) -> Link {
        self.link_to(target, || self.wal.configuration().nodes.swap_remove(target as usize))
    }

    pub(super) fn link_to(&self, id: u64, address: impl FnOnce() -> StoreAddress) -> Link {
        let new = || Address::new(&address(), self.log.clone()).into();
        Link { target: self.addresses.lock().entry(id).or_insert_with(new).clone(), voters: self.clone() }
    }
}

impl RaftNetworkFactory<Types> for Voters {
    type Network = Link;

    async fn new_client(&mut self, target: u64, _: &EmptyNode) -> Link {
        self.link(target)
    }
}

pub(in crate::server) struct Link {
    target: Arc<Address>,
    voters: Voters,
}

impl Link {
    pub(super) fn trust(&self) -> &Trust {
        &self.voters.trust
    }

    pub(super) fn wal(&self) -> &Wal {
        &self.voters.wal
    }

    pub(super) fn newest(&self) -> Option<Incarnation> {
        self.voters.incarnations.newest(self.target.name())
    }

    pub(super) async fn call<T, R>(&self, request: &R, timeout: Duration) -> Result<T, Unreachable<Types>>
    where
        R: Request<Response = Option<T>>,
    {
        // Heartbeats need no disk, and would keep this voter in office.
        if self.voters.hangs.any() {
            return Err(Unreachable::from_string("this voter's disk hangs"));
        }
        let answer = self.target.call(request, timeout).await;
        let answer = answer.map_err(|error| Unreachable::new(&error))?;
        answer.ok_or_else(|| Unreachable::from_string("the voter is not taking part"))
    }
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        appends::send(self, request, 0).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Result<AppendResult<Types>, RPCError<Types>>>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        Box::pin(std::future::ready(Ok(appends::send_all(self, requests).boxed())))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let vote = request.vote;
        // A vote's sync may wait behind others.
        let patience = LONGEST_ROUND.max(self.wal().lag().saturating_mul(SYNCS_IN_ROUND));
        let (response, boot) = self.call(&Canvass { request, binding: true }, patience).await?;
        if response.vote_granted {
            let members = self.voters.wal.configuration();
            let needed = members.quorum() - usize::from(members.voters.contains(&vote.leader_id.node_id));
            let confirming =
                timeout(TIMEOUT, self.voters.ballots.confirm(vote, needed, self.target.clone(), boot));
            confirming.await.map_err(|late| Unreachable::new(&late))?;
        }
        Ok(response)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.call(&Canvass { request, binding: false }, TIMEOUT).await?.0)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.call(&Transfer(request), TIMEOUT).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let install = Install(vote, snapshot.meta, snapshot.snapshot);
        let send = async {
            // One that is lost on its way to a silent voter would hold up the next for its whole time limit.
            if self.target.is_silent() {
                self.target.call(&GetLag, TIMEOUT).await.map_err(|error| Unreachable::new(&error))?;
            }
            self.call(&install, option.hard_ttl()).await
        };
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            answer = send => Ok(answer?),
        }
    }
}
