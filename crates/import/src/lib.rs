//! Another chain's state: reading its dump, and the objects from which chain nodes start.
//!
//! | Object under `imported/<chain>/` | Holds |
//! |---|---|
//! | `leaves/<hash>` | up to about a megabyte of the trie's leaves, in order |
//! | `manifests/<hash>` | a [`Manifest`], which lists those. A network's genesis has this hash |
//! | `newest` | the hash of the manifest that a new network takes. It is written last |
//! | `unfinished` | a newline while an import runs, and after one that crashed. Keys that cannot delete it write `no` |
//!
//! One dump always gives the same objects, so importing it again mends any that are lost or damaged. Every call here
//! blocks, and needs a multi-threaded Tokio runtime to have been entered when the [`Store`] was opened.

pub mod checks;
pub mod fields;

mod accounts;
mod dump;
mod error;
mod importer;
mod manifest;
mod reader;
mod roots;
mod slots;
mod sorter;
mod store;

pub use error::{Error, Result};
pub use importer::{Import, Limits, Progress};
pub use manifest::Manifest;
pub use reader::{InMemory, WithImports};
pub use store::{Object, Store};
