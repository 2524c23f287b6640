//! How fast each client may send and read on this gateway. No I/O.
//!
//! Each quota is a token bucket that holds one second's worth, kept as the time at which it is full again.

use axum::http::HeaderMap;
use flotilla_protocol::{Overload, Quotas as Config, Refusal};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use std::{
    convert::Infallible,
    hash::{BuildHasher, RandomState},
    net::IpAddr,
    num::NonZeroU32,
    sync::Arc,
    time::{Duration, Instant},
};

/// Past this many, the buckets of clients that have not lately asked are forgotten.
const REMEMBERED_BUCKETS: usize = 1 << 18;
const BURST: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Use {
    Send,
    /// A priority call, once its client's other sends have used that up.
    Priority,
    Read,
}

/// Whose quota a call counts against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Payer(u64);

pub struct Quotas {
    config: Config,
    full_at: Cache<(Payer, Use), Arc<Mutex<Instant>>>,
    hasher: RandomState,
}

impl Quotas {
    pub fn new(config: Config) -> Self {
        Self { config, full_at: Cache::new(REMEMBERED_BUCKETS), hasher: RandomState::new() }
    }

    /// Proxies append to a list that the client may have begun, so only the header's last item counts.
    pub fn payer(&self, headers: &HeaderMap, peer: IpAddr) -> Payer {
        let header =
            self.config.client_header.as_ref().and_then(|name| headers.get_all(name).iter().next_back());
        let named = header
            .and_then(|list| list.as_bytes().rsplit(|byte| *byte == b',').next())
            .map(<[u8]>::trim_ascii);
        let address = named.map_or(Some(peer), |name| address_in(str::from_utf8(name).ok()?));
        Payer(match address.map(|address| address.to_canonical()) {
            Some(IpAddr::V4(address)) => self.hasher.hash_one(address),
            // One customer usually has a whole /64.
            Some(IpAddr::V6(address)) => self.hasher.hash_one(address.to_bits() >> 64),
            None => self.hasher.hash_one(named),
        })
    }

    /// A refusal costs nothing. Any cost is allowed while something is left, and is then owed.
    pub fn spend(&self, payer: Payer, on: Use, cost: impl FnOnce() -> u32) -> Result<(), Refusal> {
        let rate = match on {
            Use::Send | Use::Priority => self.config.sends_per_second,
            Use::Read => self.config.reads_per_second,
        };
        rate.map_or(Ok(()), |rate| self.spend_at((payer, on), cost(), rate, Instant::now()))
    }

    fn spend_at(
        &self,
        bucket: (Payer, Use),
        cost: u32,
        rate: NonZeroU32,
        now: Instant,
    ) -> Result<(), Refusal> {
        let Ok(bucket) =
            self.full_at.get_or_insert_with(&bucket, || Ok::<_, Infallible>(Arc::new(now.into())));
        let mut full_at = bucket.lock();
        if let Some(owed) = full_at.checked_duration_since(now + BURST) {
            return Err(Overload::Quota.retry_in(owed + Duration::from_millis(1)));
        }
        *full_at = now.max(*full_at) + BURST * cost / rate.get();
        Ok(())
    }
}

/// Some proxies add the client's port, which differs for each of its connections.
fn address_in(name: &str) -> Option<IpAddr> {
    let parse = |host: &str| host.trim_matches(['[', ']']).parse().ok();
    parse(name).or_else(|| parse(name.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok())?.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_gets_a_seconds_worth_at_once_and_then_its_rate() {
        let (quotas, start) = (Quotas::new(Default::default()), Instant::now());
        let spend = |payer, cost, ms| {
            let now = start + Duration::from_millis(ms);
            quotas.spend_at((Payer(payer), Use::Read), cost, 100.try_into().unwrap(), now)
        };
        let allowed = |payer, ms| (0..1_000).filter(|_| spend(payer, 1, ms).is_ok()).count();
        assert_eq!([allowed(1, 0), allowed(1, 250), allowed(2, 250), allowed(1, 9_000)], [100, 25, 100, 100]);
        assert_eq!(spend(3, 256, 0), Ok(()));
        assert_eq!(spend(3, 1, 0), Err(Overload::Quota.retry_in(Duration::from_millis(1_561))));
        assert_eq!(spend(3, 1, 1_561), Ok(()));
    }

    #[test]
    fn a_client_is_the_last_item_of_the_configured_header_or_else_its_address() {
        let payer = |quotas: &Quotas, values: &[&str], peer: &str| {
            let header = |value: &&str| ("x-forwarded-for".parse().unwrap(), value.parse().unwrap());
            quotas.payer(&values.iter().map(header).collect(), peer.parse().unwrap())
        };
        let client_header = Some("X-Forwarded-For".into());
        let proxied = &Quotas::new(Config { client_header, ..Default::default() });
        assert_eq!(payer(proxied, &["a", "b, 10.0.0.2"], "10.0.0.1"), payer(proxied, &[], "10.0.0.2"));
        assert_ne!(payer(proxied, &["a"], "10.0.0.1"), payer(proxied, &["b"], "10.0.0.1"));
        assert_eq!(payer(proxied, &["10.0.0.2:51234"], "10.0.0.1"), payer(proxied, &[], "10.0.0.2"));
        for name in ["[fd00::2]:51234", "[fd00::2]", "fd00::2:51234"] {
            assert_eq!(payer(proxied, &[name], "10.0.0.1"), payer(proxied, &[], "fd00::2"), "{name}");
        }
        let direct = &Quotas::new(Default::default());
        assert_eq!(payer(direct, &["a"], "fd00::1"), payer(direct, &["b"], "fd00::2"));
        assert_ne!(payer(direct, &[], "::ffff:10.0.0.1"), payer(direct, &[], "::ffff:10.0.0.2"));
    }
}
