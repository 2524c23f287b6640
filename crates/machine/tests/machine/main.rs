//! The combined machine, through its public interface.

mod asm;
mod network;
mod random;

mod admission;
mod crossing;
mod declaration;
mod failed;
mod gas;
mod history;
mod legs;
mod properties;
mod proxies;
mod replay;
mod simulation;
mod single_chain;
