//! Polled filters. They live in one gateway's memory.

use super::{Api, Reply, logs::Watch};
use crate::{
    limits,
    mirror::Cursor,
    render::Json,
    rpc::{Params, RpcError},
};
use alloy_primitives::U128;
use flotilla_protocol::Chain;
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc, time::Instant};

#[derive(Default)]
pub struct Filters(Mutex<HashMap<U128, (Instant, Arc<Installed>)>>);

struct Installed {
    chain: Chain,
    watch: Watch,
    cursor: tokio::sync::Mutex<Cursor>,
}

impl Filters {
    fn install(&self, filter: Installed) -> Result<U128, RpcError> {
        let mut filters = self.0.lock();
        filters.retain(|_, (polled, _)| polled.elapsed() < limits::FILTER_IDLE);
        if filters.len() >= limits::FILTERS {
            return Err(RpcError::Limit(format!("too many filters: a gateway holds {}", limits::FILTERS)));
        }
        let id = random_id();
        filters.insert(id, (Instant::now(), Arc::new(filter)));
        Ok(id)
    }

    fn touch(&self, id: U128) -> Result<Arc<Installed>, RpcError> {
        let mut filters = self.0.lock();
        let live = filters.get_mut(&id).filter(|(polled, _)| polled.elapsed() < limits::FILTER_IDLE);
        let (polled, filter) = live.ok_or(RpcError::UnknownFilter)?;
        *polled = Instant::now();
        Ok(filter.clone())
    }
}

/// Names a filter or a subscription. The top bit is set, so its hex is both a quantity and whole bytes.
pub fn random_id() -> U128 {
    U128::from(rand::random::<u128>() | 1 << 127)
}

impl Api {
    pub(super) async fn new_filter(&self, chain: Chain, watch: Watch) -> Reply {
        let cursor = Cursor::now(&self.mirror, chain).await?.into();
        Ok(Json::of(&self.filters.install(Installed { chain, watch, cursor })?))
    }

    /// A poll that fails moves nothing. One that fills its reply leaves the rest for the next.
    pub(super) async fn filter_changes(&self, params: &Params<'_>) -> Reply {
        let filter = self.filters.touch(params.required(0)?)?;
        self.mirror.catch_up().await?;
        let mut saved = filter.cursor.lock().await;
        let (mut cursor, mut changes, mut bytes) = (*saved, Vec::new(), 0);
        while bytes < limits::LOG_REPLY_BYTES
            && let Some(step) = cursor.step(&self.mirror).await?
        {
            let found = self.report(&filter.watch, step).await?;
            bytes += found.iter().map(|item| item.as_str().len()).sum::<usize>();
            changes.extend(found);
        }
        *saved = cursor;
        Ok(Json::array(changes))
    }

    pub(super) async fn filter_logs(&self, params: &Params<'_>) -> Reply {
        let filter = self.filters.touch(params.required(0)?)?;
        let Watch::Logs(criteria) = &filter.watch else { return Err(RpcError::UnknownFilter) };
        self.logs(filter.chain, criteria.as_ref().clone()).await
    }

    pub(super) fn uninstall_filter(&self, params: &Params) -> Reply {
        Ok(Json::of(&self.filters.0.lock().remove(&params.required::<U128>(0)?).is_some()))
    }
}
