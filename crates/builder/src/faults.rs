//! Misbehaviour that an operator can ask for, to test the rest of the cluster.

use alloy_consensus::{Transaction as _, TxEnvelope};
use alloy_eips::Decodable2718;
use alloy_primitives::{Address, U256};
use flotilla_machine::failed_output;
use flotilla_protocol::{Entry, EntryKind, Key, Part, Transaction, Value, rpc::builder::Misbehave};
use parking_lot::Mutex;
use std::sync::Arc;

#[derive(Default)]
pub struct Faults(Mutex<Armed>);

#[derive(Default)]
struct Armed {
    wrong_write: bool,
    half_call: bool,
    wrong_receipt: bool,
    failed_entry: bool,
    crash_on: Option<Address>,
}

impl Faults {
    pub fn arm(&self, fault: Misbehave) {
        tracing::warn!(?fault, "told to misbehave");
        let mut armed = self.0.lock();
        match fault {
            Misbehave::WrongWrite => armed.wrong_write = true,
            Misbehave::HalfCall => armed.half_call = true,
            Misbehave::WrongReceipt => armed.wrong_receipt = true,
            Misbehave::FailedEntry => armed.failed_entry = true,
            Misbehave::CrashOn(address) => armed.crash_on = Some(address),
        }
    }

    /// A fault that has found no frame would otherwise strike in a later term, long after its tester expected it.
    pub fn end_term(&self) {
        let mut armed = self.0.lock();
        *armed = Armed { crash_on: armed.crash_on, ..Armed::default() };
    }

    pub fn crash_address(&self) -> Option<Address> {
        self.0.lock().crash_on
    }

    pub fn would_corrupt(&self) -> bool {
        let armed = self.0.lock();
        armed.wrong_write || armed.half_call || armed.wrong_receipt || armed.failed_entry
    }

    /// Plants each armed fault in the first frame that has a place for it.
    pub fn corrupt(&self, parts: &mut [Part]) {
        let mut armed = self.0.lock();
        armed.wrong_write = armed.wrong_write && mint_one_wei(parts).is_none();
        armed.half_call = armed.half_call && drop_callee(parts).is_none();
        armed.wrong_receipt = armed.wrong_receipt && overstate_gas(parts).is_none();
        armed.failed_entry = armed.failed_entry && fail_payment(parts).is_none();
    }
}

/// Stands in for a bug that takes the whole process down.
pub fn crash_if_called(address: Option<Address>, transactions: &[Arc<Transaction>]) {
    if address.is_some() && transactions.iter().any(|transaction| transaction.envelope.to() == address) {
        std::process::abort();
    }
}

fn mint_one_wei(parts: &mut [Part]) -> Option<()> {
    parts.iter_mut().flat_map(|part| &mut part.changes.writes).find_map(|(_, value)| {
        let Value::Account(account) = value else { return None };
        account.balance += U256::ONE;
        Some(())
    })
}

/// The frame's writes stay true, so only the receipt differs from them.
fn overstate_gas(parts: &mut [Part]) -> Option<()> {
    parts.iter_mut().flat_map(|part| &mut part.entries).find_map(|entry| {
        let EntryKind::Home { gas_used, .. } = &mut entry.kind else { return None };
        *gas_used += 1;
        Some(())
    })
}

/// Takes a frame of one payment. It claims two reorgs, and so still replays: only the log can show the fault.
fn fail_payment(parts: &mut [Part]) -> Option<()> {
    let [Part { entries, changes, .. }] = parts else { return None };
    let [Entry { context, kind: EntryKind::Home { raw, gas_used: gas @ 21_000, output, revisions }, .. }] =
        &mut entries[..]
    else {
        return None;
    };
    let value = TxEnvelope::decode_2718_exact(raw).ok()?.value();
    changes.writes.retain(|(key, _)| *key == Key::Account(context.signer));
    if let [(_, Value::Account(sender))] = &mut changes.writes[..] {
        sender.balance += value + U256::from(*gas) * U256::from(context.gas_price);
    }
    (context.success, *gas, *output, *revisions) = (false, 0, failed_output(), 2);
    Some(())
}

/// Picks a chain whose part holds nothing but far ends of calls, and empties it. That part still replays
/// on its own, so only comparing the two ends of the call can show the fault. Failing that, drops one entry.
fn drop_callee(parts: &mut [Part]) -> Option<()> {
    let only_guests = |part: &&mut Part| {
        !part.entries.is_empty() && part.entries.iter().all(|entry| entry.kind == EntryKind::Guest)
    };
    if let Some(part) = parts.iter_mut().find(only_guests) {
        *part = Part::new(part.chain, part.frame);
        return Some(());
    }
    parts.iter_mut().find_map(|part| {
        let guest = part.entries.iter().position(|entry| entry.kind == EntryKind::Guest)?;
        part.entries.remove(guest);
        Some(())
    })
}
