//! The flags that limit each client of a follower or a history server.

use anyhow::{Result, ensure};
use flotilla_protocol::{ChainIds, Params, Quotas};
use std::{net::IpAddr, num::NonZeroU32};

#[derive(clap::Args)]
#[command(next_help_heading = "What one client may ask")]
pub struct ReadQuota {
    /// Calls a second
    #[arg(long, value_name = "N")]
    reads_per_second: Option<NonZeroU32>,
    /// The header in which your proxy names the client, such as X-Forwarded-For [default: a client is an address]
    #[arg(long, value_name = "NAME", requires = "reads_per_second", value_parser = Quotas::header_name)]
    client_header: Option<String>,
    /// Serve a real network off loopback with no quota. One client can then use up this server
    #[arg(long, conflicts_with = "reads_per_second")]
    no_quotas: bool,
}

impl ReadQuota {
    /// No default is right both with a proxy and without one.
    pub fn at(&self, host: IpAddr, params: &Params) -> Result<Quotas> {
        ensure!(
            self.reads_per_second.is_some()
                || self.no_quotas
                || host.is_loopback()
                || params.chain_ids == ChainIds::TEST,
            "with no quota, one client can use up this server; give --reads-per-second, with --client-header if there \
             is a proxy, or accept that with --no-quotas"
        );
        Ok(Quotas {
            client_header: self.client_header.clone(),
            sends_per_second: None,
            reads_per_second: self.reads_per_second,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_real_network_is_served_off_loopback_only_after_a_choice() {
        let real = Params { chain_ids: ChainIds { base: 900 }, ..Params::default() };
        let is_served = |host: [u8; 4], reads_per_second, no_quotas| {
            ReadQuota { reads_per_second, client_header: None, no_quotas }.at(host.into(), &real).is_ok()
        };
        assert!(!is_served([0; 4], None, false));
        assert!(is_served([0; 4], None, true) && is_served([0; 4], NonZeroU32::new(5), false));
        assert!(is_served([127, 0, 0, 1], None, false));
    }
}
