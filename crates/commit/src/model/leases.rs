//! Every order of questions, late answers, reorgs and the passing of time, for one who gives receipts.

use super::{Bug, search::Model};
use crate::Lease;
use std::collections::BTreeSet;

/// In ticks, as is the operator's wait.
const LIFE: u8 = 2;

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    now: u8,
    lease: Lease<u8>,
    /// The log's branch, and when it was asked for. Each may arrive at any time.
    answers: BTreeSet<(u64, u8)>,
    /// When each branch after the first began.
    reorgs: Vec<u8>,
    /// The newest of which the operator knows that the giver has heard.
    told: u64,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Tick,
    Ask,
    Hear(u64, u8),
    Reorg,
    Tell,
}

struct Leases(Option<Bug>);

impl Model for Leases {
    type State = State;
    type Move = Action;

    fn first(&self) -> State {
        State::default()
    }

    fn moves(&self, state: &State) -> Vec<Action> {
        let answers = state.answers.iter().map(|&(branch, asked)| Action::Hear(branch, asked));
        answers.chain([Action::Tick, Action::Ask, Action::Reorg, Action::Tell]).collect()
    }

    fn after(&self, before: &State, action: Action) -> Option<State> {
        let (mut state, branch) = (before.clone(), before.reorgs.len() as u64);
        match action {
            Action::Tick => state.now += 1,
            Action::Ask => _ = state.answers.insert((branch, state.now)),
            Action::Hear(branch, _) if self.0 == Some(Bug::StaleConfirmation) => {
                state.lease.renew(branch, state.now + LIFE)
            }
            Action::Hear(branch, asked) => state.lease.renew(branch, asked + LIFE),
            Action::Reorg => state.reorgs.push(state.now),
            Action::Tell => {
                state.lease.raise(branch);
                state.told = branch;
            }
        }
        (state.now <= 2 * LIFE && state.reorgs.len() <= 2).then_some(state)
    }

    fn flaw(&self, State { now, lease, reorgs, told, .. }: &State) -> Option<&'static str> {
        let acknowledged = (reorgs.iter().filter(|at| *at + LIFE <= *now).count() as u64).max(*told);
        (0..acknowledged).any(|left| lease.admits(left, *now)).then_some("a revoked receipt is given")
    }
}

#[test]
fn no_receipt_comes_from_a_branch_whose_reorg_was_acknowledged() {
    let (states, found) = Leases(None).search();
    println!("{states} states");
    assert_eq!(found, None);
    assert!(Leases(Some(Bug::StaleConfirmation)).search().1.is_some());
}
