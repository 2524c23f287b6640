//! Which keys no longer count.
//!
//! Each key of a name has a generation, which starts at 0. Revoking raises the least generation that the name's keys
//! must have, so it needs no copy of the key. That number never falls, so two lists merge in any order.
//! An authority with a tag counts its keys' generations apart, under `<name>@<its tag>`.

use crate::Caller;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tokio::sync::watch;

pub type Generation = u64;

/// What a revocation knows a key by.
#[derive(Clone)]
pub(crate) struct Serial {
    pub listed_as: String,
    pub generation: Generation,
}

impl Serial {
    pub fn is_among(&self, revocations: &Revocations) -> bool {
        self.generation < revocations.least(&self.listed_as)
    }
}

pub(crate) fn listed_as(name: &str, tag: Option<&str>) -> String {
    tag.map_or(name.into(), |tag| format!("{name}@{tag}"))
}

/// The least generation that counts, by the name of a node or of the operator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Revocations(pub BTreeMap<String, Generation>);

impl Revocations {
    pub fn least(&self, name: &str) -> Generation {
        self.0.get(name).copied().unwrap_or(0)
    }

    /// Those of one holder, under any authority.
    pub fn of(&self, name: &str) -> Self {
        let own = self.0.iter().filter(|(listed, _)| listed.split('@').next() == Some(name));
        Self(own.map(|(listed, least)| (listed.clone(), *least)).collect())
    }

    /// Whether `other` revokes nothing more than this does.
    pub fn covers(&self, other: &Self) -> bool {
        other.0.iter().all(|(name, least)| *least <= self.least(name))
    }

    /// Says whether that revoked anything more.
    pub fn merge(&mut self, other: &Self) -> bool {
        let is_news = !self.covers(other);
        for (name, &least) in &other.0 {
            if least > self.least(name) {
                self.0.insert(name.clone(), least);
            }
        }
        is_news
    }

    /// What both revoke.
    pub fn common(&self, other: &Self) -> Self {
        let both = self.0.iter().map(|(name, least)| (name.clone(), other.least(name).min(*least)));
        Self(both.filter(|(_, least)| *least > 0).collect())
    }

    /// Grows with every revocation.
    pub fn version(&self) -> u64 {
        self.0.values().fold(0, |sum, least| sum.saturating_add(*least))
    }
}

/// The revocations that one end of connections honours. Clones share them.
#[derive(Clone, Default)]
pub struct Revoked(watch::Sender<Revocations>);

impl Revoked {
    pub fn get(&self) -> Revocations {
        self.0.borrow().clone()
    }

    /// Takes effect on open connections too. Says whether it revoked anything more.
    pub fn add(&self, more: &Revocations) -> bool {
        self.0.send_if_modified(|known| known.merge(more))
    }
}

/// The key at the other end of a connection.
#[derive(Clone)]
pub(crate) struct PeerKey {
    pub holder: Caller,
    serial: Serial,
    revoked: Revoked,
}

impl PeerKey {
    pub fn of(connection: &rustls::CommonState, revoked: &Revoked) -> std::io::Result<Self> {
        let certificate = connection.peer_certificates().and_then(<[_]>::first);
        let (holder, serial) = certificate
            .and_then(Caller::of_certificate)
            .ok_or_else(|| std::io::Error::other("the certificate names no node"))?;
        Ok(Self { holder, serial, revoked: revoked.clone() })
    }

    pub fn is_revoked(&self) -> bool {
        self.serial.is_among(&self.revoked.0.borrow())
    }

    pub fn check(&self) -> std::io::Result<()> {
        if self.is_revoked() { Err(refusal()) } else { Ok(()) }
    }

    /// Waits until it is revoked.
    pub async fn revocation(self) -> std::io::Error {
        _ = self.revoked.0.subscribe().wait_for(|revocations| self.serial.is_among(revocations)).await;
        refusal()
    }
}

fn refusal() -> std::io::Error {
    std::io::Error::other("its key has been revoked")
}
