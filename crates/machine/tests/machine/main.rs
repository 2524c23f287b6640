//! The combined machine, through its public interface.

mod asm;
mod network;
mod no_code;
mod random;

mod admission;
mod coins;
mod crossing;
mod declaration;
mod expiry;
mod failed;
mod gas;
mod history;
mod legs;
mod nonce_keys;
mod p256_checks;
mod payments;
mod properties;
mod proxies;
mod replay;
mod revert_data;
mod simulation;
mod single_chain;
