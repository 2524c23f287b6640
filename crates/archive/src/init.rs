//! Gives an archive its id. Only the operator's commands do this, never a node.
//!
//! An id is always drawn afresh, so two places have the same one only if one is a copy of the other.

use crate::{
    ArchiveError, Location, S3Keys,
    location::is_id,
    store::{ID_OBJECT, Store, directory},
};
use std::path::Path;
use url::Url;

/// Gives the URL with the archive's id. An archive that has an id keeps it.
pub async fn init(url: &str, keys: Option<S3Keys>) -> Result<String, ArchiveError> {
    let location = Location::parse(url)?;
    with_id(&location, &Store::open(&location, keys.as_ref())?.init(new_id()).await?)
}

/// The same for a directory. It blocks.
pub fn init_directory(path: &Path) -> Result<String, ArchiveError> {
    let url = Url::from_file_path(path).map_err(|()| ArchiveError::Url(path.display().to_string()))?;
    with_id(&Location::parse(url.as_str())?, &directory::init(path, &new_id())?)
}

fn new_id() -> String {
    format!("{:032x}", rand::random::<u128>())
}

fn with_id(location: &Location, stored: &str) -> Result<String, ArchiveError> {
    if !is_id(stored) {
        return Err(ArchiveError::Url(format!(
            "{}: its `{ID_OBJECT}` holds no id; move that aside",
            location.name
        )));
    }
    Ok(location.url_with_id(stored))
}
