//! Changes the network's settings and priority calls, as `flotilla params set`, `pause` and `resume` do.

use super::{FaultError, Injector, Operator};
use crate::{
    contracts::own_address,
    history::{Item, Micros},
    workload::{Fault, Mix, NewParams, Workload},
};
use alloy_primitives::keccak256;
use flotilla_log::{Change, LogClient};
use flotilla_protocol::PriorityCall;
use std::collections::BTreeSet;

impl Operator {
    /// Names the workload's priority calls, if it has any.
    pub(crate) async fn prioritise(&self, workload: &Workload) -> Result<(), FaultError> {
        let call = |mix: &Mix| {
            let (contract, signature) = mix.target().ok().filter(|_| mix.priority)?;
            let selector = keccak256(signature).first_chunk()?.into();
            Some(PriorityCall { chain: mix.chain?, address: own_address(contract), selector })
        };
        let calls = Vec::from_iter(BTreeSet::from_iter(workload.mixes().filter_map(call)));
        if !calls.is_empty() {
            LogClient::new(&self.net, self.cluster.clone())
                .change_settings(&[Change::PriorityCalls(calls)])
                .await?;
        }
        Ok(())
    }
}

impl Injector<'_> {
    /// A pause is noted as applied once it surely holds, and as undone before it may not.
    pub(super) async fn change_settings(&self, fault: &Fault) -> Result<(), FaultError> {
        let mut note = self.begin(fault, (fault.at * 1e6) as Micros, None).await;
        let changes = match fault.params {
            Some(NewParams { base_fee, fee_recipient, slot_gas_limit }) => {
                let recipient = fee_recipient.map(|address| Change::FeeRecipient(Some(address)));
                let given =
                    [base_fee.map(Change::BaseFee), recipient, slot_gas_limit.map(Change::SlotGasLimit)];
                given.into_iter().flatten().collect()
            }
            None => vec![Change::Paused(true)],
        };
        self.log.slot_with(self.log.change_settings(&changes).await?).await?;
        note.applied = self.shared.now();
        note.undone = Some(note.applied);
        if fault.params.is_none() {
            let end = fault.seconds.map(|seconds| note.applied + (seconds * 1e6) as Micros);
            self.sleep_until(end.unwrap_or(self.shared.header.duration_us)).await;
            note.undone = Some(self.shared.now());
            self.log.change_settings(&[Change::Paused(false)]).await?;
        }
        Ok(self.shared.history.write(&[Item::Fault(note)])?)
    }
}
