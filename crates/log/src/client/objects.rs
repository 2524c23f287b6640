//! Chain nodes' objects in the archive. Log nodes read and write them, so nobody else needs the archive's keys.

use super::{LogClient, LogError, stores::Store};
use crate::messages::{CheckObject, GetObject, HasRecord, ListObjects, PutObject, Source, StoreError};
use bytes::Bytes;
use flotilla_archive::{ObjectState, object_names, readable_names};
use flotilla_protocol::{Slot, codec, rpc::Request};
use std::{ops::Range, sync::Arc, time::Duration};

const TIMEOUT: Duration = Duration::from_secs(30);

impl LogClient {
    /// Returns once every archive has these bytes, which the name must identify. As for a record, no one node's word is
    /// enough: another machine reads all of them back, whoever wrote them.
    pub async fn put_object(&self, name: &str, bytes: Bytes) -> Result<(), LogError> {
        for name in object_names(name) {
            if self.create_object(&name, &bytes).await? == ObjectState::Whole {
                return Ok(());
            }
            tracing::warn!("shards/{name} in the archive is damaged, and may be removed");
        }
        Err(LogError::Archive(format!("shards/{name} and its spares are damaged: remove them")))
    }

    /// Writes the object wherever there is none, and says what another machine then finds.
    async fn create_object(&self, name: &str, bytes: &Bytes) -> Result<ObjectState, LogError> {
        let (stores, check) =
            (self.in_turn(name), CheckObject { name: name.into(), hash: codec::hash_bytes(bytes) });
        let exists = |state: &ObjectState| *state != ObjectState::Absent;
        let mut failure = LogError::Unavailable;
        for writer in &stores {
            let attempt = async {
                if !exists(&ask(writer, &check).await?) {
                    ask(writer, &PutObject { name: name.into(), bytes: bytes.clone() }).await?;
                }
                let stored = Some(find(&apart_from(writer, &stores), &check, exists).await?).filter(exists);
                stored.ok_or_else(|| LogError::Archive(format!("{} does not share it", writer.peer.name())))
            };
            match attempt.await {
                Ok(stored) => return Ok(stored),
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    /// All of an object, or a range, that `is_whole` accepts.
    pub async fn get_object(
        &self,
        name: &str,
        range: Option<Range<u64>>,
        is_whole: impl Fn(&[u8]) -> bool,
    ) -> Result<Bytes, LogError> {
        let mut failure = LogError::ObjectLost(name.into());
        for name in readable_names(name) {
            for source in [Source::Any, Source::First, Source::Second] {
                let request = GetObject { name: name.clone(), range: range.clone(), source };
                match find(&self.in_turn(&name), &request, Option::is_some).await {
                    Ok(Some(bytes)) if is_whole(&bytes) => return Ok(bytes),
                    Ok(Some(_)) => continue,
                    Ok(None) => {}
                    // The other archive may have a spare.
                    Err(error @ LogError::Archive(_)) => failure = error,
                    Err(error) => return Err(error),
                }
                if source == Source::Any {
                    break;
                }
            }
        }
        Err(failure)
    }

    /// The last parts of the names in a folder. A cluster with no archive has none.
    pub async fn list_objects(&self, folder: &str) -> Result<Vec<String>, LogError> {
        find(&self.in_turn(folder), &ListObjects(folder.into()), |names| !names.is_empty()).await
    }

    /// Whether an archived slot's record has left every archive, or is in cold storage. One that is damaged, or whose
    /// archive fails, has not.
    pub async fn is_moved_off(&self, slot: Slot) -> Result<bool, LogError> {
        Ok(!find(&self.in_turn(&slot.to_string()), &HasRecord(slot), |has| *has).await?)
    }

    fn in_turn(&self, name: &str) -> Vec<Arc<Store>> {
        self.stores_from(name.bytes().map(usize::from).sum())
    }

    /// The nodes to ask for something in the archive, in order.
    pub(super) fn stores_from(&self, turn: usize) -> Vec<Arc<Store>> {
        // The answers keep the list up to date.
        self.report_round_trips();
        let mut stores = self.0.stores.remaining();
        let first = turn % stores.len();
        stores.rotate_left(first);
        stores.sort_by_cached_key(|store| store.is_suspect());
        stores
    }
}

/// Those on other hosts or, if the log has only one host, all others.
fn apart_from(one: &Store, stores: &[Arc<Store>]) -> Vec<Arc<Store>> {
    let is_elsewhere = |store: &Arc<Store>| store.address.host != one.address.host;
    let has_one_host = !stores.iter().any(is_elsewhere);
    stores
        .iter()
        .filter(|store| store.id != one.id && (has_one_host || is_elsewhere(store)))
        .cloned()
        .collect()
}

/// The first answer that `is_found`. One machine may have an old copy of the archive, so it alone cannot say that there is none.
async fn find<T, R>(stores: &[Arc<Store>], request: &R, is_found: fn(&T) -> bool) -> Result<T, LogError>
where
    R: Request<Response = Result<T, StoreError>>,
{
    let (mut denials, mut failure) = (Vec::<(&Store, T)>::new(), None);
    for store in stores {
        let is_apart = |other: &Store| apart_from(other, stores).iter().any(|apart| apart.id == store.id);
        match ask(store, request).await {
            Ok(answer) if is_found(&answer) || denials.iter().any(|(other, _)| is_apart(other)) => {
                return Ok(answer);
            }
            Ok(nothing) => denials.push((store, nothing)),
            Err(LogError::Unavailable) => _ = failure.get_or_insert(LogError::Unavailable),
            Err(error) => failure = Some(error),
        }
    }
    match failure {
        Some(failure) if denials.len() < 2 => Err(failure),
        _ => denials.pop().map(|(_, nothing)| nothing).ok_or(LogError::Unavailable),
    }
}

async fn ask<T, R>(store: &Store, request: &R) -> Result<T, LogError>
where
    R: Request<Response = Result<T, StoreError>>,
{
    let answer = store.peer.call(request, TIMEOUT).await.inspect_err(|_| store.shun());
    answer.or(Err(LogError::Unavailable))?.map_err(|error| LogError::Archive(error.to_string()))
}
