//! Histories on disk, and the figures that made-up ones must give.

use alloy_primitives::{Address, B256};
use flotilla_load::{
    history::*,
    report::{Bystanders, Report},
    run::Costs,
};
use flotilla_protocol::{Chain, ChainSet};
use std::path::Path;

const MS: Micros = 1_000;

fn sent(id: SendId, class: Class, plan: Plan) -> Item {
    let (home, at) = (Chain::new(1).unwrap(), id * 10 * MS);
    let (hash, declared) = (B256::ZERO, ChainSet::only(home));
    Item::Sent(Sent {
        id,
        hash,
        signer: Address::ZERO.into(),
        home,
        nonce: id,
        declared,
        class,
        plan,
        scheduled: at,
        sent: at + MS,
    })
}

fn answer(id: SendId, at: Micros, outcome: Outcome) -> Item {
    Item::Answer(Answer { id, at, gateway: 0, outcome })
}

fn receipt(block: u8, success: bool) -> Outcome {
    let block_hash = B256::repeat_byte(block);
    Outcome::Receipt(Receipt { slot: 1, block_hash, index: 0, success, gas_used: 100, logs: 0 })
}

fn finality(block: u8, at: Micros) -> Item {
    let (asked, blocks) =
        (Asked { gateway: 0, start: at, end: at }, vec![(B256::repeat_byte(block), B256::ZERO)]);
    Item::Finality(Finality { asked, slot: 1, record: B256::ZERO, blocks })
}

fn fault(kind: &str, start: Micros) -> Item {
    let (target, node, reorgs) = (String::new(), String::new(), kind == "reorg");
    Item::Fault(FaultNote { kind: kind.into(), target, node, start, applied: start, undone: None, reorgs })
}

fn write(dir: &Path, generator: u16, items: &[Item]) {
    let header = Header { generator, duration_us: 20_000 * MS, ..Header::default() };
    Writer::create(dir, &header).unwrap().write(items).unwrap();
}

/// 2,000 sends, one each 10 ms, split between two generators. `rest` gives each its answers, given its schedule.
fn report(common: &[Item], rest: impl Fn(SendId, Micros) -> Vec<Item>) -> Report {
    let dir = tempfile::tempdir().unwrap();
    for generator in 0..2 {
        let send = |id: SendId| {
            let class = if id.is_multiple_of(5) { Class::Hot } else { Class::Other };
            let plan = if id == 0 { Plan::Fail } else { Plan::Succeed };
            [vec![sent(id, class, plan)], rest(id, id * 10 * MS)].concat()
        };
        let mut items: Vec<Item> = (generator..2000).step_by(2).flat_map(send).collect();
        items.extend(common.iter().filter(|item| generator == 0 || !matches!(item, Item::Fault(_))).cloned());
        items.push(sent(5000 + generator, Class::Probe, Plan::Succeed));
        write(dir.path(), generator as u16, &items);
    }
    Report::new(dir.path(), &Costs::default()).unwrap()
}

#[test]
fn waits_run_from_the_schedule_and_a_send_with_no_receipt_is_infinitely_slow() {
    let report = report(&[finality(1, 21_000 * MS)], |id, at| match id {
        1000 | 1005 | 1010 => vec![answer(id, at + MS, Outcome::Refused("overloaded: retry".into()))],
        1001 => vec![answer(id, at + MS, Outcome::Unknown("timeout".into()))],
        1002 => vec![answer(id, at + 5 * MS, receipt(2, true))],
        _ => vec![answer(id, at + 5 * MS, receipt(1, id > 2))],
    });
    let counts = [report.sent, report.succeeded, report.reverted, report.unplanned_reverts];
    assert_eq!(counts, [2000, 1992, 3, 2]);
    assert_eq!([report.refused, report.unanswered, report.unfinal], [3, 1, 1]);
    assert_eq!((report.offered_tps, report.final_tps, report.gas_per_s), (100.0, 99.75, 9975.0));
    assert_eq!((report.receipt_ms.p99, report.worst_window_p99_ms), (5.0, 5.0));
    assert_eq!(report.worst_steady_p99_ms, f64::INFINITY, "1.5% of one window's hot sends were refused");
    assert_eq!(report.missed_conditions().len(), 3);

    let json = serde_json::to_value(&report).unwrap();
    assert!(json["receipt_ms"]["p999"].is_null());
    assert_eq!((&json["classes"]["hot"]["refused"], &json["refusals"]["overloaded"]), (&3.into(), &3.into()));
    assert!(report.chart().contains('▒'));
}

#[test]
fn priority_calls_are_counted_apart_and_so_are_those_that_expired() {
    let report = report(&[], |id, at| {
        let outcome = match id {
            1_000..1_004 => Outcome::Refused("expired: it was not executed in time".into()),
            1_004 | 1_005 => Outcome::Refused("overloaded: retry".into()),
            _ => receipt(1, true),
        };
        vec![Item::Terms { id, key: 1, is_priority: id % 2 == 0 }, answer(id, at + 5 * MS, outcome)]
    });
    let counts = report.windows.iter().map(|it| it.priority.map(|it| [it.sent, it.refused, it.expired]));
    assert_eq!(Vec::from_iter(counts), [Some([500, 0, 0]), Some([500, 3, 2])]);
    let lines = "1000 calls, 3 refused; worst p99 of the served 5.0 ms\n            from 10 s: 2 expired, 1 otherwise";
    assert!(report.to_string().contains(lines), "{report}");
}

/// Each row is a signer, a nonce, a class, and how soon and with what the send is answered. They go 10 ms apart.
fn report_of(rows: &[(u8, u64, Class, Micros, Outcome)], heavy: &[SendId]) -> Report {
    let mut items = Vec::new();
    for (id, (signer, nonce, class, wait, outcome)) in (0..).zip(rows.iter().cloned()) {
        let Item::Sent(base) = sent(id, class, Plan::Succeed) else { unreachable!() };
        items.push(Item::Sent(Sent { signer: Address::repeat_byte(signer).into(), nonce, ..base }));
        items.push(answer(id, base.scheduled + wait * MS, outcome));
    }
    items.extend(heavy.iter().copied().map(Item::Heavy));
    let dir = tempfile::tempdir().unwrap();
    write(dir.path(), 0, &items);
    Report::new(dir.path(), &Costs::default()).unwrap()
}

#[test]
fn an_outcome_is_a_receipt_or_a_refusal_and_a_send_behind_a_refused_nonce_is_left_out() {
    let refused = |cause: &str| Outcome::Refused(cause.into());
    let rows = [
        (1, 0, Class::Other, 30, refused("overloaded: retry in 9 ms (pool)")),
        (1, 1, Class::Other, 4000, receipt(1, true)),
        (2, 0, Class::Other, 5, refused("overloaded: retry in 9 ms")),
        (1, 0, Class::Other, 5, receipt(1, true)),
        (1, 2, Class::Other, 20, receipt(1, true)),
    ];
    let report = report_of(&rows, &[]);
    assert_eq!((report.outcome_ms.p50, report.outcome_ms.max), (5.0, 30.0));
    assert_eq!(report.refusal_reasons, [("pool".into(), 1), ("unnamed".into(), 1)].into());
    assert_eq!(report.refusals, [("overloaded".into(), 2)].into());
}

#[test]
fn bystanders_are_neither_hot_nor_heavy_nor_behind_such_a_send_of_their_own() {
    let rows = [
        (1, 0, Class::Hot, 25, receipt(1, true)),
        (2, 0, Class::Other, 900, receipt(1, true)),
        (1, 1, Class::Other, 800, receipt(1, true)),
        (1, 2, Class::Cross, 7, receipt(1, true)),
        (2, 1, Class::Other, 700, receipt(1, true)),
        (3, 0, Class::Cold, 6, receipt(1, true)),
    ];
    let bystanders = report_of(&rows, &[1]).bystanders;
    assert_eq!(bystanders, Some(Bystanders { sent: 2, worst_window_p99_ms: 7.0, refused: 0 }));
}

#[test]
fn a_history_from_the_first_release_opens() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/version-3.history");
    let report = Report::new(&path, &Costs::default()).unwrap();
    assert_eq!((report.sent, report.succeeded, report.bystanders), (20, 20, None));
    assert_eq!(report.outcome_ms, report.receipt_ms);
}

#[test]
fn a_backlog_lowers_the_final_rate() {
    let slow_receipts =
        report(&[finality(1, 45_000 * MS)], |id, at| vec![answer(id, 2 * at + 20 * MS, receipt(1, true))]);
    let slow_finality =
        report(&[finality(1, 55_000 * MS)], |id, at| vec![answer(id, at + MS, receipt(1, true))]);
    assert_eq!((slow_receipts.final_tps, slow_finality.final_tps), (50.0, 50.0));
}

#[test]
fn recovery_counts_from_the_fault_to_prompt_receipts_and_new_outcomes() {
    let common = [
        finality(1, 30_000 * MS),
        fault("kill", 2_000 * MS),
        fault("reorg", 10_000 * MS),
        Item::Redone { began: 10_005 * MS, at: 11_200 * MS },
    ];
    let report = report(&common, |id, at| match id {
        // Receipts stop from 2.0 s to 2.7 s.
        200..270 => vec![answer(id, 2_700 * MS, receipt(1, true))],
        900..1000 => vec![
            answer(id, at + MS, receipt(2, true)),
            answer(id, 10_001 * MS, Outcome::Revoked),
            answer(id, 11_500 * MS, receipt(1, true)),
        ],
        _ => vec![answer(id, at + 5 * MS, receipt(1, true))],
    });
    let figures: Vec<_> =
        report.faults.iter().map(|fault| (fault.receipt_gap_ms, fault.recovered_ms, fault.revoked)).collect();
    assert_eq!(figures, [(700.0, 700.0, 0), (5.0, 1500.0, 100)]);
    assert_eq!([report.faults[0].redone_ms, report.faults[1].redone_ms], [0.0, 1200.0]);
    assert_eq!((report.succeeded, report.revoked), (2000, 100));
    assert!(report.missed_conditions().is_empty());
}

#[test]
fn windows_and_the_slowest_requests_show_when_a_run_was_slow() {
    let asked = Asked { gateway: 0, start: 12_000 * MS, end: 12_000 * MS };
    let behind = Item::Head(Head { asked, branch: 0, sealed: 7, verified: 4, finalized: 1 });
    let report = report(&[finality(1, 21_000 * MS), behind], |id, at| match id {
        300 => vec![answer(id, at + 90 * MS, receipt(1, true))],
        1500..1550 => vec![answer(id, 15_600 * MS, receipt(1, true))],
        1999 => vec![answer(id, at + MS, Outcome::Refused("overloaded".into()))],
        _ => vec![answer(id, at + 5 * MS, receipt(1, true))],
    });
    let windows =
        report.windows.iter().map(|w| (w.start_s, w.final_tps, w.refused, w.p99_ms, w.verifier_lag_slots));
    assert_eq!(windows.collect::<Vec<_>>(), [(0, 100.0, 0, 5.0, 0), (10, 99.9, 1, 510.0, 3)]);
    let slowest =
        report.slowest.iter().take(3).map(|slow| (slow.wait_ms, slow.scheduled_s.floor(), slow.send_lag_ms));
    assert_eq!(slowest.collect::<Vec<_>>(), [(600.0, 15.0, 1.0), (90.0, 3.0, 1.0), (5.0, 0.0, 1.0)]);
}

#[test]
fn a_history_reads_back_and_damage_is_an_error() {
    let dir = tempfile::tempdir().unwrap();
    let items: Vec<Item> = (0..20_000).map(|id| sent(id, Class::Cross, Plan::Fail)).collect();
    write(dir.path(), 3, &items);
    let path = file_of(dir.path(), 3);
    let read = || Reader::open(&path)?.items();
    assert_eq!(read().unwrap(), items);

    let good = std::fs::read(&path).unwrap();
    let flipped = |at: usize| [&good[..at], &[!good[at]], &good[at + 1..]].concat();
    for bad in [
        flipped(0),
        flipped(8),
        flipped(12),
        flipped(good.len() / 2),
        good[..good.len() - 1].to_vec(),
        Vec::new(),
    ] {
        std::fs::write(&path, bad).unwrap();
        assert!(read().unwrap_err().to_string().contains("generator-3.history"));
    }
}
