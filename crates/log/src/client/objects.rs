//! Chain nodes' objects in the archive. Log nodes read and write them, so nobody else needs the archive's keys.

use super::{LogClient, LogError, stores::Store};
use crate::messages::{GetObject, ListObjects, PutObject, StoreError};
use bytes::Bytes;
use flotilla_protocol::rpc::Request;
use std::{ops::Range, sync::Arc, time::Duration};

const TIMEOUT: Duration = Duration::from_secs(30);

impl LogClient {
    /// Returns once the archive has these bytes, which the name must identify. As for a record, the writer's word is
    /// not enough: another machine reads them back.
    pub async fn put_object(&self, name: &str, bytes: Bytes) -> Result<(), LogError> {
        let (stores, get) = (self.in_turn(name), |range| GetObject { name: name.into(), range });
        if let (Some(_), first) = ask_any(&stores, &get(Some(0..1))).await?
            && let (Some(_), _) = ask_any(&apart_from(&first, &stores), &get(Some(0..1))).await?
        {
            return Ok(());
        }
        let ((), writer) = ask_any(&stores, &PutObject { name: name.into(), bytes: bytes.clone() }).await?;
        match ask_any(&apart_from(&writer, &stores), &get(None)).await?.0 {
            Some(stored) if stored == bytes => Ok(()),
            Some(_) => Err(LogError::Archive(format!("{name} is there already, with other contents"))),
            None => Err(LogError::Archive(format!("{} does not share it", writer.peer.name()))),
        }
    }

    /// All of an object, or a range. The caller checks the bytes.
    pub async fn get_object(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes, LogError> {
        let (found, _) = ask_any(&self.in_turn(name), &GetObject { name: name.into(), range }).await?;
        found.ok_or_else(|| LogError::Archive(format!("it has no object shards/{name}")))
    }

    /// The last parts of the names in a folder. A cluster with no archive has none.
    pub async fn list_objects(&self, folder: &str) -> Result<Vec<String>, LogError> {
        Ok(ask_any(&self.in_turn(folder), &ListObjects(folder.into())).await?.0)
    }

    fn in_turn(&self, name: &str) -> Vec<Arc<Store>> {
        let mut stores = self.0.stores.all().to_vec();
        let first = name.bytes().map(usize::from).sum::<usize>() % stores.len();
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

async fn ask_any<T, R>(stores: &[Arc<Store>], request: &R) -> Result<(T, Arc<Store>), LogError>
where
    R: Request<Response = Result<T, StoreError>>,
{
    let mut failure = LogError::Unavailable;
    for store in stores {
        match store.peer.call(request, TIMEOUT).await {
            Ok(Ok(answer)) => return Ok((answer, store.clone())),
            Ok(Err(error)) => failure = LogError::Archive(error.to_string()),
            Err(_) => store.shun(),
        }
    }
    Err(failure)
}
