//! What no genesis may hold, whether it is listed or imported.

use alloy_primitives::Address;
use flotilla_machine::{COIN_LOG_ADDRESS, proxy};
use flotilla_protocol::{
    ChainIds, MAX_CODE_BYTES, SYSTEM_ADDRESS,
    genesis::{ExcessSupply, OrphanStorage},
};

#[derive(Debug, thiserror::Error)]
pub enum Forbidden {
    #[error("{SYSTEM_ADDRESS} is the system contract's address")]
    System,
    #[error("code at {COIN_LOG_ADDRESS} could forge coin logs")]
    CoinLogger,
    #[error("{0} has a proxy's code, but is not that proxy's address on this network")]
    Proxy(Address),
    #[error("{0} has over {MAX_CODE_BYTES} bytes of code, which the budgets of a slot do not allow for")]
    LongCode(Address),
    #[error(transparent)]
    Orphan(#[from] OrphanStorage),
    #[error(transparent)]
    Supply(#[from] ExcessSupply),
}

/// Refuses code that would pass for the machine's own work. No transaction can deploy such code.
/// Until the network has `ids`, no address is known to be a proxy's.
pub fn check_code(address: Address, code: &[u8], ids: Option<ChainIds>) -> Result<(), Forbidden> {
    let own_address =
        |ids| proxy::parse(code, ids).map(|(chain, target)| proxy::proxy_of(chain, target, ids));
    if address == COIN_LOG_ADDRESS && !code.is_empty() {
        return Err(Forbidden::CoinLogger);
    }
    if code.starts_with(&proxy::CODE_PREFIX) && ids.and_then(own_address) != Some(address) {
        return Err(Forbidden::Proxy(address));
    }
    Ok(())
}

/// The addresses whose keys come with development tools.
pub fn published() -> impl Iterator<Item = Address> {
    let lines = include_str!("published.txt").lines().filter(|line| !line.starts_with('#'));
    lines.map(|line| line.parse().expect("each line is an address"))
}
