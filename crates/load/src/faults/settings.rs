//! Changes the network's settings, as `flotilla params set`, `pause` and `resume` do.

use super::{FaultError, Injector};
use crate::{
    history::{Item, Micros},
    workload::{Fault, NewParams},
};
use flotilla_log::Change;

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
