//! The files of slots that were sealed and not final when the node stopped.
//!
//! A crash may have torn them, so the node never reads them. But the log may have lost those slots' frames, and then
//! `restore` needs them. So they are set aside until the node has caught up.

use crate::{
    error::{At, Result},
    files::{self, StoreDir},
    window::slots_in,
};
use flotilla_protocol::Slot;
use std::{fs, io::ErrorKind};

pub fn set_aside(dir: &StoreDir, final_slot: Slot) -> Result<()> {
    for folder in [StoreDir::blocks, StoreDir::records, StoreDir::witnesses] {
        let (from, to) = (folder(dir), folder(&dir.leftovers()));
        let unfinal = Vec::from_iter(slots_in(&from).filter(|slot| *slot > final_slot));
        if unfinal.is_empty() {
            continue;
        }
        fs::create_dir_all(&to).at(&to)?;
        for name in unfinal.iter().map(Slot::to_string) {
            fs::rename(from.join(&name), to.join(&name)).at(&to)?;
        }
        to.ancestors().take(3).try_for_each(files::sync)?;
    }
    Ok(())
}

pub fn remove(dir: &StoreDir) -> Result<()> {
    let leftovers = dir.leftovers();
    match fs::remove_dir_all(leftovers.path()) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.at(leftovers.path()),
    }
}
