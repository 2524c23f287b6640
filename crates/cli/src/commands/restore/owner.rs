//! Only their owner can open the files that a restore makes, so it must run as the nodes' user.

use anyhow::{Result, ensure};
use std::{os::unix::fs::MetadataExt, path::PathBuf};

/// `places` are what the node's user would own, with the surest first. The first that exists counts.
pub fn check(user: u32, places: &[PathBuf]) -> Result<()> {
    let owned = places.iter().find_map(|place| Some((place, place.metadata().ok()?.uid())));
    let Some((place, owner)) = owned else { return Ok(()) };
    ensure!(
        owner == user,
        "nothing was changed: {} belongs to user {owner}, who could not open what user {user} restores. Run this as \
         the user that the nodes run as, who must own that",
        place.display()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_owner_of_the_first_place_that_exists_may_restore() {
        let dir = tempfile::tempdir().unwrap();
        let (owner, places) =
            (dir.path().metadata().unwrap().uid(), [dir.path().join("lost"), dir.path().into()]);
        check(owner, &places).unwrap();
        let refusal = check(owner + 1, &places).unwrap_err().to_string();
        assert!(refusal.contains(&format!("belongs to user {owner},")), "{refusal}");
    }
}
