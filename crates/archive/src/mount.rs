//! A directory may be a mount, which can be missing or hang.
//!
//! Two machines that lack it can each have their own copy of an object. So a writer also leaves a token, a file with a
//! random name, and a reader's word counts only if it sees that. S3 needs none, since its URL names one place.

use super::{Archive, ArchiveError, volume::Volume};
use object_store::{ObjectStoreExt, PutPayload, path::Path};
use std::time::Duration;
use tokio::time::timeout;

pub type Token = Option<u128>;

const TURN_WAIT: Duration = Duration::from_secs(5);
/// For a call that moves next to no data.
pub(super) const LOOK_TIMEOUT: Duration = Duration::from_secs(30);

impl Archive {
    /// Makes a call that may never return. It keeps its turn for as long as its thread, though the caller gives up.
    pub(super) async fn in_turn<T: Send + 'static>(
        &self,
        call: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, ArchiveError> {
        let Some(volume) = &self.volume else { return Ok(call.await) };
        let calling = async {
            let turn =
                timeout(TURN_WAIT, volume.turns().acquire_owned()).await.or(Err(ArchiveError::Silent))?;
            Ok(tokio::spawn(async move { (call.await, turn).0 }).await.map_err(object_store::Error::from)?)
        };
        volume.unless_replaced(calling).await?
    }

    pub(super) async fn unless_replaced<T>(&self, call: impl Future<Output = T>) -> Result<T, ArchiveError> {
        match &self.volume {
            Some(volume) => volume.unless_replaced(call).await,
            None => Ok(call.await),
        }
    }

    /// Makes a blocking call with the name of the network's folder, if the archive is a directory.
    pub(super) async fn on_volume<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Volume, &str) -> Result<T, ArchiveError> + Send + 'static,
    ) -> Result<Option<T>, ArchiveError> {
        let Some((volume, folder)) = self.volume.clone().zip(self.prefix.filename().map(String::from)) else {
            return Ok(None);
        };
        let calling = async { tokio::task::spawn_blocking(move || call(&volume, &folder)).await };
        self.in_turn(calling).await?.map_err(object_store::Error::from)?.map(Some)
    }

    async fn look<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Volume, &str) -> Result<T, ArchiveError> + Send + 'static,
    ) -> Result<(), ArchiveError> {
        timeout(LOOK_TIMEOUT, self.on_volume(call)).await.or(Err(ArchiveError::Silent))?.map(drop)
    }

    pub(super) async fn check_directory(&self) -> Result<(), ArchiveError> {
        self.look(|volume, _| volume.resolve()).await
    }

    /// For a network's first records, and for a restore.
    pub async fn make_folder(&self) -> Result<(), ArchiveError> {
        self.look(Volume::make_folder).await
    }

    /// A network's first records make its folder. After those, a directory without it may be a bare mount point.
    pub async fn check_mounted(&self) -> Result<(), ArchiveError> {
        self.look(Volume::require_folder).await
    }

    fn token(&self, token: u128) -> Path {
        self.prefix.clone().join(format!("{token:032x}.token"))
    }

    /// For a node that has written something, to give to the one that reads it back.
    pub async fn leave_token(&self) -> Result<Token, ArchiveError> {
        let Some(token) = self.volume.as_ref().map(|_| rand::random()) else { return Ok(None) };
        self.check_mounted().await?;
        let written = timeout(LOOK_TIMEOUT, self.create(&self.token(token), PutPayload::new())).await;
        written.or(Err(ArchiveError::Silent))??;
        Ok(Some(token))
    }

    /// Fails unless all of `read` happens where the token was left. A token serves once.
    pub async fn read_back<T>(
        &self,
        token: Token,
        read: impl Future<Output = Result<T, ArchiveError>>,
    ) -> Result<T, ArchiveError> {
        let Some(token) = token else { return read.await };
        let (store, path) = (self.store.clone(), self.token(token));
        let unshared = |error| match error {
            object_store::Error::NotFound { .. } => ArchiveError::Unshared,
            error => error.into(),
        };
        let (same, sought) = (store.clone(), path.clone());
        self.in_turn(async move { same.head(&sought).await }).await?.map_err(unshared)?;
        let outcome = read.await;
        self.in_turn(async move { store.delete(&path).await }).await?.map_err(unshared)?;
        outcome
    }
}
