//! Decisions on made-up histories.

use crate::{
    decide::{Choice, Consent, Evidence, Refusal, Snapshot},
    holdings::{Holdings, Mark, VoterLog},
    tree::{Point, Sources, Tree},
};
use alloy_primitives::B256;
use flotilla_commit::Place;
use flotilla_log::ledger::History;
use flotilla_protocol::{Branch, Chain, Params, RecordHeader, Shard, Slot, SlotInfo};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{collections::BTreeMap, ops::RangeInclusive};

const PLAIN: Consent = Consent {
    to: None,
    force: false,
    replace_log: false,
    checkpoint: None,
    longest_stop_days: 1,
    attested: [None; 5],
    has_unknown_signatures: false,
};
const FORCE: Consent = Consent { force: true, ..PLAIN };
const LAST: Slot = 700;

fn shard() -> Shard {
    Shard::of_block(Chain::new(1).unwrap(), 0, 1)
}

/// A history's records, from genesis to [`LAST`].
#[derive(Clone)]
struct Line(Vec<(Point, SlotInfo)>);

impl Line {
    fn of_network(timestamp: u64) -> Self {
        let genesis = RecordHeader::genesis(&Params { chains: 1, timestamp, ..Params::default() });
        Self(Vec::new()).with(genesis).fork(0, 0)
    }

    fn with(mut self, header: RecordHeader) -> Self {
        self.0.push((Point::of(&header), SlotInfo { header: header.into(), roots: None, is_final: true }));
        self
    }

    fn fork(&self, after: Slot, branch: Branch) -> Self {
        (after..LAST).fold(Self(self.0[..=after as usize].to_vec()), |line, slot| {
            let parent = line.0[slot as usize].1.header.clone();
            line.with(RecordHeader { env: parent.child(branch, slot), ..RecordHeader::clone(&parent) })
        })
    }

    fn at(&self, slot: Slot) -> Point {
        self.0[slot as usize].0
    }

    fn has(&self, point: &Point) -> bool {
        self.at(point.slot) == *point
    }

    fn to(&self, slot: Slot) -> Consent {
        Consent { to: Some(self.at(slot)), ..PLAIN }
    }
}

/// What a restore of the first network finds.
#[derive(Default)]
struct Mix {
    records: Vec<(Point, SlotInfo, Sources)>,
    disks: BTreeMap<String, Holdings>,
    snapshots: Vec<Point>,
    places: BTreeMap<String, Place>,
    restores: Vec<Mark>,
    /// The history whose anchors the archive has.
    anchored: Option<Line>,
}

impl Mix {
    fn add(&mut self, line: &Line, slots: RangeInclusive<Slot>, sources: Sources) {
        self.records.extend(slots.map(|slot| (line.at(slot), line.0[slot as usize].1.clone(), sources)));
    }

    /// Copies these records over those that the archive has.
    fn archive(&mut self, index: usize, line: &Line, slots: RangeInclusive<Slot>) -> &mut Self {
        self.records
            .retain(|(point, _, sources)| !(sources.has_archive(index) && slots.contains(&point.slot)));
        self.add(line, slots, Sources::archive(index));
        self
    }

    fn chain_disk(&mut self, name: &str, line: &Line, slots: RangeInclusive<Slot>) -> &mut Holdings {
        let newest_final = Some(line.at(*slots.end()));
        self.add(line, slots, Sources { archives: 0, disks: true });
        self.disks.entry(name.into()).or_insert(Holdings {
            newest_final,
            shards: vec![shard()],
            ..Holdings::default()
        })
    }

    /// It has two sealed slots, and the one frame that it needs.
    fn voter(&mut self, name: &str, id: u64, line: &Line, slot: Slot) -> &mut Holdings {
        let sealed = (line.0[slot as usize].1.header.env.branch, slot + 2);
        let log = Some(VoterLog {
            id,
            voters: vec![name.into()],
            has_served: true,
            sealed,
            needs: [B256::ZERO].into(),
            last: (0, 0),
        });
        let disk = self.chain_disk(name, line, slot..=slot);
        (disk.log, disk.frames, disk.shards) = (log, [B256::ZERO].into(), Vec::new());
        disk
    }

    fn evidence(&self) -> Evidence {
        let marks = self.disks.values().flat_map(|disk| &disk.marks).chain(&self.restores);
        let params = Params { chains: 1, timestamp: 1, ..Params::default() };
        let mut tree = Tree::new(&params, marks.map(|mark| mark.from - 1).collect());
        let mut snapshots = Vec::new();
        for slot in 1..=LAST {
            for (record, info, sources) in self.records.iter().filter(|(point, ..)| point.slot == slot) {
                tree.add(info, *sources, sources.archives != 0);
                let mut left = tree.gap_before(&info.header);
                while let Some((gap, line)) = left.zip(self.anchored.as_ref()) {
                    left = tree.cross(&gap, &line.0[gap.anchor as usize].1.header);
                }
                let snapshot = Snapshot { name: String::new(), record: *record, from: slot, soundness: None };
                snapshots.extend(self.snapshots.contains(record).then_some(snapshot));
            }
            for disk in self.disks.values() {
                disk.newest_final
                    .filter(|head| head.slot == slot)
                    .map(|head| tree.add_point(head, disk.is_labelled));
            }
        }
        let archived = self.records.iter().filter(|(.., sources)| sources.archives != 0);
        Evidence {
            tree,
            disks: self.disks.clone(),
            places: self.places.clone(),
            earlier: Vec::new(),
            served: Branch::MAX,
            restores: self.restores.clone(),
            snapshots: [(shard(), snapshots)].into(),
            shards: vec![shard()],
            unread_anchors: Vec::new(),
            newest_archived: archived.map(|(point, ..)| point.slot).max().unwrap_or(0),
        }
    }

    fn decide(&self, consent: Consent) -> Result<Choice, Refusal> {
        self.evidence().decide(consent)
    }

    /// Only `--to` gets past the refusal, which offers that choice.
    fn needs(&self, consent: Consent) -> Choice {
        for refusal in [PLAIN, FORCE].map(|consent| self.decide(consent).unwrap_err()) {
            let is_offered = refusal.to_string().contains(&format!("--to {}", consent.to.unwrap()));
            assert!(matches!(refusal, Refusal::Several(_)) && is_offered, "{refusal}");
        }
        self.decide(consent).unwrap()
    }

    /// The records and states that nodes could serve afterwards.
    fn kept(&self, evidence: &Evidence, choice: &Choice) -> Vec<Point> {
        let path = evidence.tree.path(choice.end);
        let stays = |(point, _, sources): &&(Point, SlotInfo, Sources)| match sources.archives {
            0 => path.contains(*point),
            archive => path.at(point.slot).is_some_and(|span| span.sources.archives & archive != 0),
        };
        let disks = self.disks.iter().filter(|(name, _)| !choice.misfits.contains(*name));
        let snapshots =
            choice.bases.snapshots.iter().map(|(shard, index)| evidence.snapshots[shard][*index].record);
        let states = disks.filter_map(|(_, disk)| disk.newest_final).chain(snapshots);
        self.records.iter().filter(stays).map(|(point, ..)| *point).chain(states).collect()
    }
}

fn random_mix(dice: &mut StdRng, ours: &[Line; 3], foreign: &Line) -> Mix {
    let (mut mix, usual) = (Mix::default(), dice.random_range(0..3));
    let line = |dice: &mut StdRng| &ours[if dice.random_bool(0.6) { usual } else { dice.random_range(0..3) }];
    let slots = |dice: &mut StdRng| {
        let last = dice.random_range(1..=LAST);
        (if dice.random_bool(0.4) { 1 } else { dice.random_range(1..=last + 1) })..=last
    };
    for _ in 0..dice.random_range(0..4) {
        let (line, slots) = (line(dice), slots(dice));
        mix.snapshots.push(line.at(dice.random_range(1..=*slots.end())));
        mix.archive(dice.random_range(0..2), line, slots);
    }
    for disk in 0..dice.random_range(0..4) {
        let is_ours = dice.random_bool(0.85);
        let (line, slots) = (if is_ours { line(dice) } else { foreign }, slots(dice));
        mix.chain_disk(&format!("chain-{disk}"), line, slots).is_labelled = is_ours && dice.random_bool(0.5);
    }
    mix
}

#[test]
fn any_mix_of_three_histories_and_two_networks_is_refused_or_leaves_one_history() {
    let (first, foreign) = (Line::of_network(1), Line::of_network(2));
    let mut outcomes = BTreeMap::<_, u32>::new();
    for seed in 0..20 {
        let mut dice = StdRng::seed_from_u64(seed);
        // A later history may have the lower branch, as under release 0.2.0, and reorgs of its own.
        let mut fork = |line: &Line| {
            let (slot, branch) = (dice.random_range(1..LAST - 50), dice.random_range(1..1000) << 24);
            line.fork(slot, branch).fork(dice.random_range(slot + 1..LAST), branch + 1)
        };
        let second = fork(&first);
        let ours = [fork(if seed % 2 == 0 { &first } else { &second }), second, first.clone()];
        let is_one_history = |points: &[Point]| ours.iter().any(|line| points.iter().all(|it| line.has(it)));
        for number in 0..50 {
            let mix = random_mix(&mut dice, &ours, &foreign);
            let heads = mix.disks.values().filter_map(|disk| disk.newest_final);
            let (found, evidence) =
                (Vec::from_iter(mix.records.iter().map(|it| it.0).chain(heads)), mix.evidence());
            let named = evidence.choices(PLAIN).into_iter().map(|it| Consent { to: Some(it.end), ..PLAIN });
            for consent in named.chain([PLAIN, FORCE]) {
                let decided = evidence.decide(consent);
                *outcomes.entry((consent.to.is_some(), consent.force, decided.is_ok())).or_default() += 1;
                let Ok(choice) = decided else { continue };
                let has_all = found.iter().all(|point| point.slot <= choice.end.slot);
                assert!(is_one_history(&mix.kept(&evidence, &choice)), "{seed}/{number} keeps a mix");
                assert!(consent.to.is_some() || is_one_history(&found), "{seed}/{number} chose a history");
                assert!(consent.to.is_some() || consent.force || has_all, "{seed}/{number} gave slots up");
            }
        }
    }
    assert!(outcomes.len() == 5 && outcomes.values().all(|count| *count > 100), "{outcomes:?}");
}

/// The first history, and the one that a restore to slot 4 began.
fn given_up_and_live() -> (Line, Line) {
    let given_up = Line::of_network(1).fork(60, 1);
    (given_up.clone(), given_up.fork(4, 5 << 24))
}

#[test]
fn a_snapshot_does_not_hide_that_an_archive_was_merged_with_a_longer_history() {
    let ((given_up, live), mut mix) = (given_up_and_live(), Mix::default());
    mix.archive(0, &given_up, 1..=LAST).archive(0, &live, 1..=20).snapshots.push(given_up.at(600));
    let choice = mix.needs(live.to(20));
    assert!(mix.kept(&mix.evidence(), &choice).iter().all(|point| live.has(point)));
}

#[test]
fn the_higher_branch_is_not_taken_for_the_later_history() {
    let ((first, second), mut mix) = (given_up_and_live(), Mix::default());
    let third = first.fork(2, 2 << 24);
    mix.archive(0, &third, 1..=30).chain_disk("stale", &second, 1..=40);
    assert_eq!(mix.needs(third.to(30)).misfits, ["stale".into()].into());
}

#[test]
fn a_record_names_a_history_only_if_no_other_has_it() {
    let ((given_up, live), mut mix) = (given_up_and_live(), Mix::default());
    mix.archive(0, &live, 1..=30).archive(1, &given_up, 1..=40);
    assert_eq!(mix.decide(live.to(5)).unwrap().end, live.at(30));
    assert!(matches!(mix.decide(live.to(4)), Err(Refusal::NoSuchChoice(_))));
    mix.archive(0, &live, 32..=35);
    assert!(matches!(mix.decide(live.to(5)), Err(Refusal::Loss(_))));
}

#[test]
fn nothing_is_kept_from_across_a_gap_that_no_hash_spans() {
    let ((given_up, live), mut mix) = (given_up_and_live(), Mix::default());
    mix.archive(0, &given_up, 1..=50).chain_disk("stale", &given_up, 1..=70);
    mix.archive(0, &live, 400..=420);
    mix.needs(given_up.to(70));
    mix.chain_disk("current", &live, 410..=420);
    let choice = mix.needs(live.to(420));
    assert!(mix.kept(&mix.evidence(), &choice).iter().all(|point| point.slot >= 400));
}

#[test]
fn anchors_join_old_records_to_their_own_history_alone() {
    let (given_up, live) = given_up_and_live();
    for slots in [1..=20, 100..=120, 250..=256] {
        let mut mix = Mix { anchored: Some(live.clone()), snapshots: vec![live.at(650)], ..Mix::default() };
        mix.archive(0, &live, 601..=LAST).archive(0, &live, slots.clone());
        for consent in [PLAIN, live.to(*slots.end())] {
            let choice = mix.decide(consent).unwrap();
            assert_eq!(choice.end, live.at(LAST));
            assert!(mix.kept(&mix.evidence(), &choice).contains(&live.at(*slots.start())));
        }
        let choice = mix.archive(0, &given_up, slots).needs(live.to(LAST));
        assert!(mix.kept(&mix.evidence(), &choice).iter().all(|point| live.has(point)));
    }
}

#[test]
fn a_gap_with_no_anchors_does_not_let_a_history_be_rolled_back() {
    let (line, mut mix) = (Line::of_network(1), Mix::default());
    mix.archive(0, &line, 1..=20).archive(0, &line, 601..=LAST);
    assert!(mix.needs(line.to(20)).losses[0].starts_with("slots 21 to 700 were final"));
    mix.snapshots.push(line.at(650));
    for force in [false, true] {
        assert!(matches!(mix.decide(Consent { force, ..line.to(20) }), Err(Refusal::NoSuchChoice(_))));
    }
    assert_eq!(mix.needs(line.to(LAST)).end, line.at(LAST));
}

#[test]
fn a_short_gap_is_a_loss_within_one_history() {
    let (line, mut mix) = (given_up_and_live().1, Mix::default());
    mix.archive(0, &line, 1..=2).archive(0, &line, 258..=300);
    assert!(matches!(mix.decide(PLAIN), Err(Refusal::Loss(_))));
    assert!(matches!(mix.decide(line.to(300)), Err(Refusal::NoSuchChoice(_))));
    assert_eq!([FORCE, line.to(2)].map(|consent| mix.decide(consent).unwrap().end), [line.at(2); 2]);
    mix.chain_disk("chain", &line, 3..=280);
    assert_eq!(mix.decide(PLAIN).unwrap().end, line.at(300));
}

#[test]
fn another_networks_unlabelled_disk_is_never_a_choice() {
    let foreign = Line::of_network(2);
    for slots in [1..=30, 400..=430] {
        let mut mix = Mix::default();
        mix.chain_disk("chain", &foreign, slots.clone());
        assert!(matches!(mix.decide(foreign.to(*slots.end())), Err(Refusal::NoSuchChoice(_))));
    }
}

#[test]
fn a_history_counts_before_it_has_a_final_record_of_its_own() {
    let (given_up, _) = given_up_and_live();
    let history = History { fork: (6, given_up.at(6).hash), branch: 5 << 24, ..History::default() };
    let (mark, mut mix) = (Mark::of(history, Some(given_up.at(4))), Mix::default());
    mix.archive(0, &given_up, 1..=4).restores.push(mark);
    assert!(mix.decide(PLAIN).is_ok());
    mix.chain_disk("stale", &given_up, 1..=LAST);
    mix.needs(given_up.to(6));
    mix.restores.clear();
    mix.chain_disk("current", &given_up, 1..=4).marks.push(mark);
    mix.needs(given_up.to(6));
}

#[test]
fn a_log_goes_on_only_if_it_has_all_that_any_disk_saw_and_its_frames_are_left() {
    let line = given_up_and_live().1;
    let decide = |change: &dyn Fn(&mut Mix)| {
        let mut mix = Mix::default();
        mix.archive(0, &line, 1..=20).voter("log-0", 7, &line, 20);
        change(&mut mix);
        mix.decide(PLAIN).map(|choice| (choice.intact, Vec::from_iter(choice.misfits)))
    };
    assert!(matches!(decide(&|_| ()), Err(Refusal::NotBehind(..))));
    let new_log = (None, Vec::new());
    assert_eq!(decide(&|mix| _ = mix.chain_disk("chain", &line, 1..=21)).unwrap(), new_log);
    assert_eq!(
        decide(&|mix| mix.chain_disk("chain", &line, 1..=20).sealed = (5 << 24, 23)).unwrap(),
        new_log
    );
    assert_eq!(decide(&|mix| mix.disks.get_mut("log-0").unwrap().frames.clear()).unwrap(), new_log);
    let without_the_stale = (Some("log-0".into()), vec!["log-1".into()]);
    assert_eq!(decide(&|mix| _ = mix.voter("log-1", 0, &line, 3)).unwrap(), without_the_stale);
}

#[test]
fn nor_if_only_a_disk_that_cannot_start_has_the_newest_receipts() {
    let line = given_up_and_live().1;
    for (frames, is_damaged, goes_on) in [(5, true, false), (5, false, true), (3, true, true)] {
        let mut mix = Mix::default();
        mix.archive(0, &line, 1..=20);
        for (name, index) in [("log-0", 3), ("log-1", frames)] {
            let disk = mix.voter(name, 7, &line, 20);
            disk.log.as_mut().unwrap().voters = vec!["log-0".into(), "log-1".into()];
            disk.is_damaged = is_damaged && name == "log-1";
            mix.places.insert(name.into(), Place { slot: 23, index, ..Place::default() });
        }
        match mix.decide(PLAIN) {
            Err(Refusal::NotBehind(..)) => assert!(goes_on, "{frames} frames"),
            choice => assert!(choice.unwrap().intact.is_none() && !goes_on, "{frames} frames"),
        }
    }
}

#[test]
fn old_records_take_no_memory() {
    let (line, mut mix) = (Line::of_network(1), Mix::default());
    let evidence = mix.archive(0, &line, 1..=LAST).evidence();
    assert!(evidence.tree.path(line.at(LAST)).spans().count() < 260);
}

#[test]
fn pauses_outlast_the_merging_of_old_records() {
    let params = Params { chains: 1, ..Params::default() };
    let (mut tree, mut header) = (Tree::new(&params, [].into()), RecordHeader::genesis(&params));
    for slot in 1..=LAST {
        header.env = header.child(0, 1000 + 2 * slot + if slot > 100 { 600 } else { 0 });
        tree.add(
            &SlotInfo { header: header.clone().into(), roots: None, is_final: true },
            Sources::archive(0),
            true,
        );
    }
    let path = tree.path(Point::of(&header));
    assert_eq!(path.pauses(params.slot_ms, [3002, 3100].into_iter()), [1200..1802, 3002..3100]);
    assert!(path.spans().count() < 300);
}

#[test]
fn no_consent_gives_up_the_last_checkpoint() {
    let ((other, live), mut mix) = (given_up_and_live(), Mix::default());
    mix.archive(0, &live, 1..=30).archive(1, &other, 1..=40);
    let decide =
        |checkpoint| mix.decide(Consent { checkpoint: Some(checkpoint), force: true, ..live.to(30) });
    for kept in [live.at(4), live.at(30)] {
        assert_eq!(decide(kept).unwrap().end, live.at(30));
    }
    for lacked in [other.at(5), live.at(31)] {
        assert!(matches!(decide(lacked), Err(Refusal::LacksCheckpoint(..))));
    }
}

#[test]
fn no_consent_gives_up_what_attesters_may_have_signed() {
    let ((other, live), mut mix) = (given_up_and_live(), Mix::default());
    mix.archive(0, &live, 1..=30).archive(1, &other, 1..=40);
    let forced = Consent { checkpoint: Some(live.at(4)), force: true, ..live.to(30) };
    let decide = |newest| {
        mix.decide(Consent { attested: [Some(live.at(9)), None, Some(newest), None, None], ..forced })
    };
    assert_eq!(decide(live.at(30)).unwrap().end, live.at(30));
    for lacked in [other.at(5), live.at(31)] {
        assert!(matches!(decide(lacked), Err(Refusal::LacksAttested(..))));
    }
    assert!(matches!(
        mix.decide(Consent { has_unknown_signatures: true, ..forced }),
        Err(Refusal::UnknownSignatures)
    ));
}

#[test]
fn what_only_one_of_a_nodes_disks_has_is_not_counted_on() {
    let (line, mut mix) = (Line::of_network(1), Mix::default());
    mix.archive(0, &line, 300..=400).chain_disk("chain-0@a", &line, 400..=400);
    mix.voter("log-0@a", 0, &line, 400).log.as_mut().unwrap().voters = vec!["log-0".into()];
    mix.disks.insert("log-0@b".into(), Holdings::default());
    mix.chain_disk("chain-0@b", &line, 350..=350);
    let choice = mix.decide(FORCE).unwrap();
    assert_eq!((choice.end, choice.bases.needed_from), (line.at(400), 300));
    assert!(matches!(mix.decide(PLAIN), Err(Refusal::Loss(_))), "the voter may start on its empty disk");

    mix.disks.insert("chain-0@b".into(), Holdings::default());
    assert!(
        matches!(mix.decide(FORCE), Err(Refusal::Nothing(_))),
        "its state may be on the disk that it left"
    );
}
