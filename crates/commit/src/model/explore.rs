//! Every order of events among three voters, in scenes that are each small enough to finish.
//!
//! A voter hears echoes, applies the ledger and is offered a frame only when it then accepts something. Until then, none
//! of those changes what another can see.

use super::{
    Bug, PLANTED,
    book::{Book, Frame, Kind},
    search::Model,
    world::{Action, Fate, World, subset},
};
use crate::{Item, Ledger};
use std::collections::BTreeSet;

/// What may happen once, at any time.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Event {
    Takeover,
    Reorg,
    /// A fourth voter joins, or the third leaves.
    Change,
    /// A voter starts again with its own disk.
    Restart,
    /// It does so with any older one.
    OldDisk,
    /// Every voter reboots.
    PowerCut,
}
use Event::*;

#[derive(Clone, Copy)]
struct Scene {
    /// For each epoch and branch.
    frames: u32,
    streams: usize,
    /// How many of those may be stopped. The invariants try every survey of the rest too, but only at one instant.
    closings: u64,
    events: &'static [Event],
    /// The builder also sends a rival and an invalid frame for its first place.
    is_faulty: bool,
    /// A stream may leave out a voter.
    has_absences: bool,
}

const PLAIN: Scene =
    Scene { frames: 1, streams: 1, closings: 1, events: &[], is_faulty: false, has_absences: false };
const TWO_FRAMES: Scene = Scene { frames: 2, ..PLAIN };
const TAKEOVER: Scene = Scene { streams: 2, events: &[Takeover], ..PLAIN };
const REORG: Scene = Scene { streams: 2, events: &[Reorg], ..PLAIN };
const REOPENING: Scene = Scene { streams: 2, ..PLAIN };
const CHANGE: Scene = Scene { streams: 2, events: &[Change], ..PLAIN };
const RESTART: Scene = Scene { events: &[Restart], has_absences: true, ..PLAIN };
const OLD_DISK: Scene = Scene { events: &[OldDisk], ..PLAIN };
const OLD_DISK_RESTARTED: Scene = Scene { events: &[OldDisk, Restart], closings: 0, ..PLAIN };
const POWER_CUT: Scene = Scene { events: &[PowerCut, OldDisk], has_absences: true, closings: 0, ..PLAIN };
const FAULTY: Scene = Scene { is_faulty: true, ..PLAIN };

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    world: World,
    /// All that builders have sent.
    frames: BTreeSet<Frame>,
    events: Vec<Event>,
}

/// The actions happen as one.
#[derive(Clone, Debug, PartialEq)]
struct Move(Option<Event>, Vec<Action>);

impl Scene {
    fn as_deep_as_asked(self) -> Self {
        Self { closings: self.closings + u64::from(std::env::var_os("MODEL_DEEP").is_some()), ..self }
    }

    fn build(&self, state: &mut State) {
        let (place, previous) = state.world.book.tip;
        let kinds =
            if self.is_faulty { &[Kind::Plain, Kind::Rival, Kind::Invalid][..] } else { &[Kind::Plain] };
        for &kind in kinds {
            let next =
                |last: &Frame| Some(Frame { place: last.end(), kind: Kind::Plain, previous: last.kind });
            let chain = std::iter::successors(Some(Frame { place, kind, previous }), next);
            state.frames.extend(chain.take(self.frames as usize));
        }
    }

    fn voters_moves(&self, State { world, frames, .. }: &State, add: &mut impl FnMut(Vec<Action>)) {
        let is_member = |voter| world.streams.iter().any(|stream| stream.members.contains_key(&voter));
        let nodes = Vec::from_iter(world.nodes.iter().enumerate().filter(|(_, node)| is_member(node.voter)));
        let stopping = world.book.register.stream().map(|open| open.id).filter(|id| *id <= self.closings);
        for &(place, node) in &nodes {
            (!node.unsynced.is_empty()).then(|| add(vec![Action::Sync(place)]));
            if let Some(id) = stopping.filter(|id| !node.acceptor.has_stopped(*id)) {
                add(vec![Action::Stop(place, id)]);
            }
            for &frame in frames {
                let hear = |&(place, _): &(usize, _)| Action::Hear(place, frame);
                if self.is_faulty && frame.place >= node.book.place() {
                    add(vec![Action::Hear(place, frame)]);
                }
                // A voter has only one thing to echo of a sound builder's, so all may as well.
                let others = nodes.iter().filter(|_| !self.is_faulty).map(hear);
                let offer = Vec::from_iter(others.chain([Action::Offer(place, frame)]));
                let may_accept = |book: &Book| {
                    let open = book.register.stream().filter(|open| open.names(node.acceptor.process()));
                    open.is_some() && frame.place >= book.place()
                };
                if node.book != world.book && may_accept(&world.book) {
                    add([vec![Action::Apply(place)], offer.clone()].concat());
                }
                may_accept(&node.book).then(|| add(offer));
            }
        }
    }

    fn rafts_moves(&self, world: &World, add: &mut impl FnMut(Vec<Action>)) {
        let next = world.accepted.iter().filter(|(_, frame)| frame.place == world.book.place());
        next.for_each(|&(id, frame)| add(vec![Action::Take(id, frame)]));
        if let Some(open) = world.book.register.stream() {
            let tails = world.tails_of(open.id);
            let surveys = (0..1usize << tails.len()).map(|mask| subset(&tails, mask).collect());
            surveys.skip(1).for_each(|heard| add(vec![Action::Close(open.id, heard)]));
        } else if world.streams.len() < self.streams {
            add(vec![Action::Open(Vec::new())]);
            self.has_absences.then(|| add(vec![Action::Open(vec![2])]));
        }
    }

    fn ways(event: Event, world: &World) -> Vec<Vec<Action>> {
        let starts = |fates: &dyn Fn(usize) -> Vec<Fate>| {
            let of = |node| fates(node).into_iter().map(move |fate| vec![Action::Start(node, fate)]);
            (0..3).flat_map(of).collect()
        };
        let older = |node: usize| {
            let kept = 1..=world.nodes[node].disk.len();
            let fates =
                kept.flat_map(|kept| [Fate::Copied(kept - 1), Fate::RolledBack(kept), Fate::Cloned(kept)]);
            fates.collect()
        };
        match event {
            _ if world.streams.is_empty() => Vec::new(),
            Takeover => vec![vec![Action::Takeover]],
            Reorg => vec![vec![Action::Reorg]],
            Change => vec![vec![Action::Change(2)], vec![Action::Change(3)]],
            Restart => starts(&|_| vec![Fate::Killed, Fate::Rebooted]),
            OldDisk => starts(&older),
            PowerCut => vec![(0..3).map(|node| Action::Start(node, Fate::Rebooted)).collect()],
        }
    }
}

impl Model for Scene {
    type State = State;
    type Move = Move;

    fn first(&self) -> State {
        let mut state =
            State { world: World::new(3, u32::MAX), frames: BTreeSet::new(), events: self.events.into() };
        self.build(&mut state);
        state
    }

    fn moves(&self, state: &State) -> Vec<Move> {
        let mut moves = Vec::new();
        let mut add = |actions| moves.push(Move(None, actions));
        self.voters_moves(state, &mut add);
        self.rafts_moves(&state.world, &mut add);
        for &event in &state.events {
            moves.extend(Self::ways(event, &state.world).into_iter().map(|way| Move(Some(event), way)));
        }
        moves
    }

    fn after(&self, before: &State, Move(event, actions): Move) -> Option<State> {
        let mut state = before.clone();
        for action in actions {
            let Action::Offer(node, frame) = action else {
                state.world.act(action)?;
                continue;
            };
            let echoes =
                Vec::from_iter(state.world.echoes.iter().copied().filter(|it| it.place == frame.place));
            echoes.into_iter().try_for_each(|echo| state.world.act(Action::Echo(node, echo)))?;
            state.world.act(action)?;
            let has_accepted = state.world.nodes[node].unsynced != before.world.nodes[node].unsynced;
            (has_accepted || state.world.receipts != before.world.receipts).then_some(())?;
        }
        if let Some(place) = state.events.iter().position(|it| Some(*it) == event) {
            state.events.remove(place);
        }
        if matches!(event, Some(Takeover | Reorg)) {
            self.build(&mut state);
        }
        Some(state)
    }

    fn flaw(&self, state: &State) -> Option<&'static str> {
        state.world.flaw()
    }
}

macro_rules! safe {
    ($($name:ident: $scene:expr,)*) => {$(
        #[test]
        fn $name() {
            let (states, found) = $scene.as_deep_as_asked().search();
            println!("{states} states");
            assert!(found.is_none(), "{found:?}");
        }
    )*};
}

safe! {
    two_frames: TWO_FRAMES,
    a_takeover: TAKEOVER,
    a_reorg: REORG,
    a_new_stream_for_the_same_builder: REOPENING,
    a_restart: RESTART,
    a_power_cut_with_an_old_disk: POWER_CUT,
    a_faulty_builder: FAULTY,
    a_change_of_voters: CHANGE,
    an_old_disk: OLD_DISK,
    an_old_disk_and_a_restart: OLD_DISK_RESTARTED,
}

#[test]
fn each_planted_bug_is_found() {
    const LOST: &str = "the ledger has gone on without a receipt";
    const FEW: &str = "a receipt is on a minority";
    const MISSED: &str = "a read would miss a receipt";
    const STUCK: &str = "the stream cannot close";
    let cases = [
        (Bug::EarlyAck, PLAIN, FEW),
        (Bug::NoFence, PLAIN, LOST),
        (Bug::FenceBeforeOpen, PLAIN, LOST),
        (Bug::ForgottenFence, RESTART, MISSED),
        (Bug::TruncationByOffset, TAKEOVER, FEW),
        (Bug::Unchecked, FAULTY, STUCK),
        (Bug::NoEchoes, FAULTY, FEW),
        (Bug::LastStartOnly, OLD_DISK_RESTARTED, MISSED),
        (Bug::SmallQuorum, PLAIN, FEW),
        (Bug::MixedStreams, REOPENING, FEW),
        (Bug::SmallSurvey, PLAIN, MISSED),
        (Bug::TrustedOriginals, POWER_CUT, MISSED),
        (Bug::TailNotCopied, PLAIN, LOST),
        (Bug::OpenChange, CHANGE, FEW),
    ];
    for (bug, scene, flaw) in cases {
        PLANTED.set(Some(bug));
        let (states, found) = scene.search();
        println!("{bug:?}: {states} states, {:?}", found.as_ref().map(|(flaw, moves)| (flaw, moves.len())));
        assert_eq!(found.map(|(flaw, _)| flaw), Some(flaw), "{bug:?}");
    }
}
