//! Shows that two machines have the same directory, and not copies of it, which would have the same id.

use crate::{Archive, ArchiveError, error::optional, store::Existing};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

/// Random text that one node leaves for another to find. It takes the place of that node's last.
#[derive(Clone, Serialize, Deserialize)]
pub struct Token {
    node: String,
    text: String,
}

impl Token {
    pub fn new(node: &str) -> Self {
        Self { node: node.into(), text: rand::random::<u128>().to_string() }
    }
}

impl Archive {
    fn token(&self, token: &Token) -> Path {
        self.folder.clone().join("tokens").join(&*token.node)
    }

    pub async fn leave_token(&self, token: &Token) -> Result<(), ArchiveError> {
        for store in self.stores.iter().filter(|store| store.is_directory()) {
            store.write(&self.token(token), token.text.clone().into(), Existing::Replace).await?;
        }
        Ok(())
    }

    pub async fn check_token(&self, token: &Token) -> Result<(), ArchiveError> {
        for store in self.stores.iter().filter(|store| store.is_directory()) {
            if optional(store.read_whole(&self.token(token)).await)?.is_none_or(|found| found != token.text) {
                return Err(ArchiveError::NotShared(store.name.clone()));
            }
        }
        Ok(())
    }
}
