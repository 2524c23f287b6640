//! Torn probes, planted around a builder's `half_call`.

use crate::{assert_finds, network::chain, run::Run};
use alloy_primitives::U256;
use flotilla_check::{Findings, Violation::*};
use flotilla_load::history::{Class::Probe, *};
use flotilla_protocol::{ChainSet, Transaction};

/// Probe 0 is in slot 1, which is final. Probe 1 is in slot 7, and had its receipt before the fault.
const KEPT: SendId = 0;
const EARLIER: SendId = 1;
/// These are sent before the first tear, and run after the fault.
const TORN: [SendId; 2] = [2, 3];

#[derive(Clone, Copy, PartialEq)]
enum Moment {
    BeforeTheFault,
    During,
    AfterTheReorg,
}

/// Revokes the receipts, and gives new ones.
fn redo(run: &mut Run, probes: &[(SendId, Transaction)]) {
    run.network.revisions = 1;
    for (id, transaction) in probes {
        run.answer(*id, Outcome::Revoked);
        let receipt = run.execute(transaction);
        run.answer(*id, receipt);
    }
    run.network.revisions = 0;
}

fn around(kind: &str, moment: Moment, read: impl Fn(&mut Run)) -> Findings {
    let read_at = |run: &mut Run, now| (now == moment).then(|| read(run));
    let mut run = Run::new();
    run.transact(0, Probe);
    run.seal(6);
    let fork = run.network.clone();
    let mut revoked = vec![run.transact(1, Probe), run.send(2, Probe), run.send(3, Probe)];
    read_at(&mut run, Moment::BeforeTheFault);
    run.fault(kind, "");
    for (id, transaction) in &mut revoked[1..] {
        let receipt = run.execute(transaction);
        run.answer(*id, receipt);
    }
    read_at(&mut run, Moment::During);
    run.reorg(fork);
    redo(&mut run, &revoked);
    read_at(&mut run, Moment::AfterTheReorg);
    run.judge()
}

/// Looks for a probe and finds it on these chains, with a sum that lacks what those other probes moved.
fn see(run: &mut Run, level: Level, id: SendId, chains: &[u8], lost: &[SendId]) {
    let (asked, marked) = (run.asked(), chains.iter().map(|number| chain(*number)).collect::<ChainSet>());
    let total = lost.iter().map(|id| probe_mark(0, *id)).sum::<U256>().wrapping_neg();
    run.items.push(Item::Probe(ProbeRead { asked, level, id, marked, total }));
}

#[test]
fn only_unfinal_state_may_show_a_planted_half_call_and_only_until_its_reorg() {
    let judge = |kind, moment, level| around(kind, moment, |run| see(run, level, KEPT, &[1, 2], &TORN[..1]));
    assert_finds(&judge("half_call", Moment::During, Level::Latest), &[]);
    for (kind, moment, level) in [
        ("half_call", Moment::BeforeTheFault, Level::Latest),
        ("half_call", Moment::AfterTheReorg, Level::Latest),
        ("half_call", Moment::During, Level::Finalized),
        ("half_call", Moment::During, Level::Slot(6)),
        ("wrong_write", Moment::During, Level::Latest),
    ] {
        assert_finds(&judge(kind, moment, level), &[TornSnapshot]);
    }
}

#[test]
fn a_planted_half_call_excuses_only_the_probes_that_its_frame_can_hold() {
    let judge = |id, chains: &[u8], lost: &[SendId]| {
        around("half_call", Moment::During, |run| see(run, Level::Latest, id, chains, lost))
    };
    assert_finds(&judge(TORN[0], &[1], &TORN), &[]);
    assert_finds(&judge(TORN[1], &[1], &[]), &[]);
    // These ran before the fault, and the home chain's part is never the empty one.
    for (id, chain) in [(KEPT, 1), (EARLIER, 1), (TORN[0], 2)] {
        assert_finds(&judge(id, &[chain], &[]), &[HalfApplied]);
    }
    for lost in [&[EARLIER][..], &[4], &[2, 3, 3]] {
        assert_finds(&judge(KEPT, &[1, 2], lost), &[TornSnapshot]);
    }
}

#[test]
fn a_probe_that_is_sent_after_the_tear_was_seen_is_not_in_its_frame() {
    let findings = around("half_call", Moment::During, |run| {
        see(run, Level::Latest, TORN[0], &[1], &[]);
        let (later, _) = run.send(4, Probe);
        see(run, Level::Latest, later, &[1], &[]);
    });
    assert_eq!(crate::counts(&findings), [(HalfApplied, 1)]);
}

#[test]
fn a_reorg_that_began_before_a_planted_half_call_does_not_end_it_but_one_frame_is_on_one_branch() {
    // The call is planted before the first reorg, or before clients have seen that.
    let judge = |is_raced: bool, tears_both: bool| {
        let mut run = Run::new();
        run.transact(0, Probe);
        run.seal(1);
        let fork = run.network.clone();
        if is_raced {
            run.fault("reorg", "");
        }
        run.fault("half_call", "");
        let (id, _) = run.send(1, Probe);
        if tears_both {
            see(&mut run, Level::Latest, id, &[1], &[]);
        }
        run.reorg(fork);
        run.seal(1);
        let fork = run.network.clone();
        let (id, _) = run.send(2, Probe);
        see(&mut run, Level::Latest, id, &[1], &[]);
        run.reorg(fork);
        run.judge()
    };
    assert_finds(&judge(true, false), &[]);
    assert_finds(&judge(false, false), &[HalfApplied]);
    assert_finds(&judge(true, true), &[HalfApplied]);
}

/// Each step plants a half call, or sends a probe to four chains and sees it lack this one.
fn among_half_calls(steps: &[Option<u8>], at_the_end: impl Fn(&mut Run)) -> Findings {
    let mut run = Run::new();
    run.transact(0, Probe);
    run.seal(1);
    let fork = run.network.clone();
    for (signer, step) in (1..).zip(steps) {
        let Some(lacking) = step else {
            run.fault("half_call", "");
            continue;
        };
        let (id, _) = run.send(signer, Probe);
        let Some(Item::Sent(sent)) = run.items.last_mut() else { unreachable!() };
        sent.declared = ChainSet::first(4);
        see(&mut run, Level::Latest, id, &Vec::from_iter((1..=4).filter(|it| it != lacking)), &[]);
    }
    at_the_end(&mut run);
    run.reorg(fork);
    run.judge()
}

#[test]
fn two_planted_half_calls_excuse_two_frames_and_one_chain_in_each() {
    let two = [None, Some(2), None, Some(3)];
    assert_finds(&among_half_calls(&two, |run| see(run, Level::Latest, KEPT, &[1, 2], &[1, 2])), &[]);
    assert_finds(&among_half_calls(&[None, None, Some(2), Some(2)], |_| {}), &[]);
    for steps in [
        &[None, Some(2), None, Some(3), Some(4)][..],
        &[None, None, Some(2), Some(2), Some(2)],
        &[None, Some(2), Some(3), None],
    ] {
        assert_eq!(crate::counts(&among_half_calls(steps, |_| {})), [(HalfApplied, 1)], "{steps:?}");
    }
    // A probe that both frames can hold is in only one, and lacks one of their chains.
    for chains in [&[1, 4][..], &[1, 2, 3]] {
        assert_finds(&among_half_calls(&two, |run| see(run, Level::Latest, 1, chains, &[])), &[HalfApplied]);
    }
}
