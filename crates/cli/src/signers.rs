//! Whose signature a reader of a bucket asks for. Only a network with a test network's chain ids may do without.

use alloy_primitives::Address;
use anyhow::{Result, ensure};
use flotilla_exports::Exports;
use flotilla_protocol::{ChainIds, Params};

pub fn require(is_named: bool, params: &Params, advice: &str) -> Result<()> {
    ensure!(
        is_named || params.chain_ids == ChainIds::TEST,
        "whoever can write to the bucket could forge what it holds, so give {advice}"
    );
    Ok(())
}

pub fn believing(exports: Exports, publishers: Vec<Address>) -> Result<Exports> {
    let advice = "--publisher ADDRESS, which `flotilla publish` logs at its start";
    require(!publishers.is_empty(), &exports.params, advice)?;
    Ok(exports.believing(publishers))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_bucket_of_a_real_network_is_taken_on_trust() {
        let real = Params { chain_ids: ChainIds { base: 900 }, ..Params::default() };
        assert!(require(false, &real, "").is_err() && require(true, &real, "").is_ok());
    }
}
