//! One module for each subcommand.

pub mod export;
pub mod node;
pub mod plan;
pub mod reorg;
pub mod status;
pub mod up;
pub mod verify;
