//! Copies one frame's body to the log's nodes.

use super::stores::{Store, Stores, patience};
use crate::{
    COPIES, SYNCED_COPIES,
    ledger::StoreId,
    messages::{PutBody, Share, StoreError},
};
use bytes::Bytes;
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

const RETRY_PAUSE: Duration = Duration::from_millis(20);
const PUT_TIMEOUT: Duration = Duration::from_secs(5);
/// A node that owes acknowledgements for this much is sent no more. Repair gives it its copies later.
const MAX_UPLOADING_BYTES: usize = 32 << 20;

/// Returns the body's holders once enough have synced it. The last copy goes on being sent.
/// `turn` counts frames, and spreads them over the nodes.
pub(super) async fn upload(stores: &Stores, body: Bytes, turn: usize) -> Result<Vec<StoreId>, String> {
    let (acks, mut answers) = mpsc::channel(COPIES);
    let (mut synced, mut sending) = (Vec::new(), Vec::new());
    let (mut wanted, mut first_choice) = (COPIES, true);
    loop {
        let all = stores.all();
        if synced.len() >= SYNCED_COPIES.min(all.len()) {
            return Ok(synced.into_iter().chain(sending).take(COPIES).collect());
        }
        let mut spare: Vec<_> = all.iter().cycle().skip(turn * COPIES % all.len()).take(all.len()).collect();
        spare.retain(|store| {
            let tried = synced.contains(&store.id) || sending.contains(&store.id);
            !tried && store.uploading.load(Relaxed) < MAX_UPLOADING_BYTES
        });
        // A node that owes more than a few frames is slow, and is used last.
        let backlog = |store: &Store| store.uploading.load(Relaxed) / (4 * body.len() + (1 << 20));
        spare.sort_by_cached_key(|store| (!store.has_room.load(Relaxed), store.is_suspect(), backlog(store)));
        spare.truncate(wanted.saturating_sub(synced.len() + sending.len()));
        sending.extend(spare.iter().map(|store| store.id));
        for store in spare {
            // Only the first choice of holders passes the body on, so that no follower gets it twice.
            let share = first_choice.then(|| Share::among(&sending, store.id));
            store.uploading.fetch_add(body.len(), Relaxed);
            tokio::spawn(put(store.clone(), PutBody { body: body.clone(), share }, acks.clone()));
        }
        first_choice = false;
        // The wait before trying one more node grows, so that disks that are all slow get little extra work.
        match timeout(patience(body.len() as u64) * (1 << (2 * (wanted - COPIES))), answers.recv()).await {
            Ok(Some((id, answer))) => {
                sending.retain(|other| *other != id);
                match answer {
                    Ok(()) => synced.push(id),
                    Err(StoreError::Invalid(cause)) => return Err(cause),
                    Err(_) => {}
                }
            }
            _ => {
                all.iter().filter(|store| sending.contains(&store.id)).for_each(|store| store.shun());
                wanted = (wanted + 1).min(COPIES + 2);
            }
        }
    }
}

async fn put(store: Arc<Store>, request: PutBody, acks: mpsc::Sender<(StoreId, Result<(), StoreError>)>) {
    let bytes = request.body.len();
    let answer = store.peer.call(&request, PUT_TIMEOUT).await;
    let answer = answer.unwrap_or_else(|error| Err(StoreError::Failed(error.to_string())));
    store.uploading.fetch_sub(bytes, Relaxed);
    if let Err(error) = &answer {
        store.shun();
        if *error == StoreError::Full {
            store.has_room.store(false, Relaxed);
        }
        sleep(RETRY_PAUSE).await;
    }
    _ = acks.send((store.id, answer)).await;
}
