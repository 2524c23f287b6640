//! What a generator asks of the cluster before it sends anything.

use super::{
    RunError,
    http::{Http, RpcFailure},
    probes::{FIRST_PROBE_HOME, PROBER},
};
use crate::{Traffic, traffic::Lane, workload::Pool};
use alloy_primitives::{Bytes, U256};
use flotilla_protocol::Chain;
use rayon::prelude::*;
use serde_json::json;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Looks at the last user and at each named pool, so that the wrong genesis gives one clear error.
pub fn check_genesis(traffic: &Traffic, http: &Http) -> Result<(), RunError> {
    let user = traffic.users.all[traffic.workload.users as usize - 1];
    let balance: U256 = http.call(Some(user.home), "eth_getBalance", json!([user.address, "latest"]))?;
    if balance.is_zero() {
        return Err(RunError::Genesis("has not funded the workload's users"));
    }
    for pool in traffic.population.pools.iter().copied().chain([Pool::ordinary(user.home)]) {
        let address = pool.address(traffic.population.uniswap);
        if http.call::<Bytes>(Some(pool.chain), "eth_getCode", json!([address, "latest"]))?.is_empty() {
            return Err(RunError::Genesis("lacks the workload's pools, or differs in --uniswap"));
        }
    }
    Ok(())
}

/// Makes the lanes. On a cluster that has had load before, it fetches the nonce of every account that will send.
pub fn lanes(
    traffic: &Arc<Traffic>,
    places: &[(u32, u32)],
    generator: u16,
    http: &Http,
) -> Result<Vec<Lane>, RpcFailure> {
    let population = &traffic.population;
    let used = http.nonces(FIRST_PROBE_HOME, &[population.prober(0).address])? != [0];
    let prober = population.prober(generator).address;
    let prepare = |&(index, count): &(u32, u32)| {
        let mut lane = traffic.lane(index, count);
        if used {
            let mut senders: BTreeMap<Chain, BTreeSet<u32>> =
                population.all_chains().iter().map(|chain| (chain, [PROBER].into())).collect();
            for (user, chain) in traffic.accounts(index, count) {
                senders.entry(chain).or_default().insert(user);
            }
            for (chain, users) in senders {
                let address =
                    |user: &u32| traffic.users.all.get(*user as usize).map_or(prober, |user| user.address);
                let nonces = http.nonces(chain, &users.iter().map(address).collect::<Vec<_>>())?;
                users
                    .into_iter()
                    .zip(nonces)
                    .for_each(|(user, next)| lane.skip_nonces((user, chain), 0, next));
            }
        }
        Ok(lane)
    };
    places.par_iter().map(prepare).collect()
}
