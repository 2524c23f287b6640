//! One module for each subcommand.

pub mod archive;
pub mod audit;
pub mod bench;
pub mod bridge;
pub mod check;
pub mod demo;
pub mod export;
pub mod follow;
pub mod import;
pub mod load;
pub mod mark;
pub mod node;
pub mod params;
pub mod plan;
pub mod publish;
pub mod remove;
pub mod reorg;
pub mod report;
pub mod restore;
pub mod revoke;
pub mod shards;
pub mod status;
pub mod up;
pub mod verify;
pub mod voters;
pub mod vouch;
