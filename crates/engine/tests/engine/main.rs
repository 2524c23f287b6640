//! The parallel engine must say exactly what the serial one says.

#[allow(dead_code)]
#[path = "../../../machine/tests/machine/asm.rs"]
mod asm;
mod crossings;
mod drafts;
mod duel;
mod forecasts;
mod heavy;
mod market;
mod random;
mod read_ahead;
mod themes;

mod budgets;
mod ethereum;
mod history;
mod hops;
mod isolation;
mod learning;
mod leaving_out;
mod new_code;
mod nonce_keys;
mod packing;
mod programs;
mod proxies;
mod uniswap;
mod workloads;
