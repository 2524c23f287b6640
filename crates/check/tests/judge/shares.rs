//! A check that is split over machines, or follows a running cluster, must find what a plain one does.

use crate::{
    assert_finds,
    network::{Network, Signer},
    run::{Run, count_on},
};
use alloy_primitives::{B256, U256};
use flotilla_check::{Evidence, FinalSlot, Findings, Method, Share, Source, SourceError, Violation::*};
use flotilla_load::history::{Class, Level};
use flotilla_protocol::{Slot, Value};
use std::{
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};
use tempfile::TempDir;

const SHARES: u16 = 3;
const BUSY_SLOTS: u64 = 4;

/// Each slot has three frames, all on one counter. The middle frame of `wrong_slot` publishes a wrong count.
fn run_with(wrong_slot: Option<Slot>) -> (Network, TempDir) {
    let mut run = Run::new();
    for slot in 1..=BUSY_SLOTS {
        run.transact(0, Class::Cross);
        let transaction = count_on(&run.network, Signer(1), &[1, 2]);
        run.note_send(&transaction, Class::Probe);
        run.network.tampered_frame(vec![transaction], |parts| {
            if wrong_slot == Some(slot) {
                parts[1]
                    .changes
                    .writes
                    .iter_mut()
                    .for_each(|(_, value)| *value = Value::word(U256::from(77)));
            }
        });
        run.transact(2, Class::Cross);
        run.read(Level::Latest, run.count());
        run.seal(1);
    }
    run.end()
}

fn share(number: u16) -> Method<'static> {
    Method { share: Share::new(number, SHARES).unwrap(), piece_transactions: 1, ..Method::default() }
}

fn hand_in(network: &Network, number: u16, history: &Path) {
    let findings = serde_json::to_vec(&network.check_by(None, &share(number))).unwrap();
    std::fs::write(share(number).share.file(history), findings).unwrap();
}

pub fn in_shares(network: &Network, history: &Path) -> Findings {
    (1..SHARES).for_each(|number| hand_in(network, number, history));
    network.check_by(Some(history), &share(0))
}

#[test]
fn shares_add_up_to_the_whole() {
    let (network, history) = run_with(None);
    let (whole, joined) = (network.check(Some(history.path())), in_shares(&network, history.path()));
    assert_eq!(Findings { scope: whole.scope, ..joined }, whole);
    assert_eq!((whole.compared["transactions"], whole.violations(), whole.has_gaps), (12, 0, false));
}

#[test]
fn a_wrong_write_is_found_whichever_share_has_its_slot() {
    for slot in 1..=BUSY_SLOTS {
        let (network, history) = run_with(Some(slot));
        assert_finds(&network.check(Some(history.path())), &[WrongWrite]);
        assert!(in_shares(&network, history.path()).found.contains_key(&WrongWrite), "slot {slot}");
    }
}

#[test]
fn a_wrong_root_is_found_whichever_share_has_its_chain() {
    for chain in 0..4 {
        let (mut network, history) = run_with(None);
        network.sealed[1].roots[chain].as_mut().unwrap().0 = B256::ZERO;
        assert_finds(&in_shares(&network, history.path()), &[WrongRoot]);
    }
}

#[test]
fn a_share_that_is_missing_short_or_of_other_records_does_not_pass() {
    let (network, history) = run_with(None);
    let joined = || network.check_by(Some(history.path()), &share(0));
    hand_in(&network, 1, history.path());
    assert!(joined().has_gaps);

    let mut short = network.clone();
    short.sealed.truncate(BUSY_SLOTS as usize - 1);
    hand_in(&short, 2, history.path());
    assert!(joined().has_gaps);

    hand_in(&run_with(Some(1)).0, 2, history.path());
    assert!(joined().found.contains_key(&FinalChanged));

    std::fs::copy(share(1).share.file(history.path()), share(2).share.file(history.path())).unwrap();
    let error = flotilla_check::check(&network.evidence(Some(history.path())), &share(0), &mut |_, _| {});
    assert!(error.unwrap_err().to_string().contains("it is of share 1/3"));
}

/// Makes two more slots final each time it is asked, fails once, and ends at `last`.
struct Growing<'a> {
    network: &'a Network,
    polls: AtomicU64,
    fetches: AtomicU64,
    last: Slot,
}

impl Growing<'_> {
    fn is_running(&self) -> bool {
        self.polls.load(Relaxed) < 2
    }
}

impl Source for Growing<'_> {
    fn newest_final(&self, _: Slot) -> Result<Slot, SourceError> {
        Ok(if self.is_running() { 2 * self.polls.fetch_add(1, Relaxed) + 2 } else { self.last })
    }

    fn fetch(&self, slot: Slot) -> Result<FinalSlot, SourceError> {
        if self.is_running() && self.fetches.fetch_add(1, Relaxed) == 0 {
            return Err(SourceError { request: "record".into(), cause: "the power is out".into() });
        }
        self.network.fetch(slot)
    }
}

#[test]
fn following_outlasts_a_failure_and_notices_finality_going_back() {
    let (network, history) = run_with(None);
    let follow = |last| {
        let source = Growing { network: &network, polls: 0.into(), fetches: 0.into(), last };
        let evidence = Evidence { source: &source, ..network.evidence(Some(history.path())) };
        let method = Method { follows: &|| source.is_running(), ..Method::default() };
        flotilla_check::check(&evidence, &method, &mut |_, _| {}).unwrap()
    };
    assert_eq!(follow(network.sealed.len() as Slot), network.check(Some(history.path())));
    assert!(follow(3).to_string().contains("slot 4 was final, but finality now stops at 3"));
}
