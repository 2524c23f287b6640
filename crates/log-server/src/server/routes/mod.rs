//! Answers the requests in [`flotilla_log::messages`].

mod archive;
mod bodies;
mod extracts;
mod following;
mod health;
mod leader;
mod listings;
mod members;
mod nodes;
mod reach;
mod shares;
mod time;
mod upkeep;
mod work;

pub(super) use leader::{propose, write, write_once};

use super::{Archive, Voter, ancestry::Ancestry, arrivals::Arrivals, pacer::Pacer, store::Store};
use flotilla_log::{LogClient, shares::Assembler};
use flotilla_net::{Caller, Router};
use flotilla_protocol::{Slot, cluster::Role, rpc::Request};
use parking_lot::Mutex;
use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64},
};

/// Builds a router whose handlers share one piece of state.
struct Routes<S>(Router, Arc<S>);

impl<S: Send + Sync + 'static> Routes<S> {
    /// `only` names the one role that may ask.
    fn add<R: Request, F>(self, only: Option<Role>, handler: fn(Arc<S>, Caller, R) -> F) -> Self
    where
        F: Future<Output = R::Response> + Send + 'static,
    {
        self.add_if(move |caller| only.is_none() || only == caller.role, handler)
    }

    fn add_if<R: Request, F>(
        self,
        allowed: impl Fn(&Caller) -> bool + Send + Sync + 'static,
        handler: fn(Arc<S>, Caller, R) -> F,
    ) -> Self
    where
        F: Future<Output = R::Response> + Send + 'static,
    {
        let state = self.1.clone();
        Self(self.0.route_if(allowed, move |caller, request| handler(state.clone(), caller, request)), self.1)
    }

    fn add_for_operator<R: Request, F>(self, handler: fn(Arc<S>, R) -> F) -> Self
    where
        F: Future<Output = R::Response> + Send + 'static,
    {
        let state = self.1.clone();
        Self(self.0.route_operator(move |request| handler(state.clone(), request)), self.1)
    }
}

/// What a node can read without Raft.
pub(super) struct Shelves {
    pub node: flotilla_net::Node,
    pub store: Arc<Store>,
    pub archive: Option<Archive>,
    /// How many archived records the scrub could not mend.
    pub unmended: AtomicU64,
    /// A slot that this node has failed to archive, and why. It stays until some node has archived it.
    pub unarchived: Mutex<Option<(Slot, String)>>,
    /// As in the newest [`flotilla_log::messages::Duties`].
    pub may_write_archive: AtomicBool,
    pub votes: AtomicBool,
    pub arrivals: Arrivals,
    pub extracts: super::extracts::Extracts,
    pub voter: Arc<Voter>,
    pub assembler: Mutex<Assembler>,
    pub pacer: Pacer,
    /// For calling other log nodes.
    pub log: LogClient,
}

pub(super) fn of_store(router: Router, shelves: Arc<Shelves>) -> Router {
    let router = shares::add(router, shelves.clone());
    let router = bodies::add(router, shelves.clone());
    let router = extracts::add(router, shelves.clone());
    archive::add(router, shelves)
}

pub(super) fn of_voter(
    router: Router,
    voter: Arc<Voter>,
    shelves: Arc<Shelves>,
    ancestry: Option<Arc<Ancestry>>,
) -> Router {
    let router = leader::add(router, voter.clone());
    let router = health::add(router, voter.clone());
    let router = members::add(router, voter.clone());
    let router = nodes::add(router, voter.clone());
    let router = time::add(router, voter.clone());
    let router = upkeep::add(router, voter.clone());
    let router = work::add(router, voter.clone());
    let router = following::add(router, voter.clone(), shelves.clone());
    let router = reach::add(router, voter.clone(), shelves.clone());
    listings::add(router, voter, shelves, ancestry)
}
