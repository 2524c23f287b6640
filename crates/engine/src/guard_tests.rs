//! Shows that the random differential test can fail: it notices each kind of missing guard.

#[allow(dead_code)]
#[path = "../../machine/tests/machine/asm.rs"]
mod asm;
#[allow(dead_code)]
#[path = "../tests/engine/duel.rs"]
mod duel;
#[path = "../tests/engine/random.rs"]
mod random;

use crate::{
    Engine, Kind,
    program::{Code, Op, Program, Pure},
};
use std::panic::{AssertUnwindSafe, catch_unwind};

fn assert_noticed(sabotage: impl Fn(&mut Program)) {
    let tamper = |engine: &mut Engine| {
        let Kind::Parallel(parallel) = &mut engine.kind else {
            unreachable!("duels tamper with the parallel engine")
        };
        parallel.library.tamper(&sabotage);
    };
    let differs = |seed| matches!(catch_unwind(AssertUnwindSafe(|| random::play(seed, tamper))), Ok(Err(_)));
    let seed = (0..200).find(|seed| differs(*seed)).expect("no network noticed");
    random::play(seed, |_| {}).expect("the same network agrees when the guards are in place");
}

/// Makes the chosen operations do nothing, without renumbering the others.
fn disarm(program: &mut Program, is_chosen: impl Fn(&Op) -> bool) {
    for op in program.ops.iter_mut().filter(|op| is_chosen(op)) {
        *op = Op { code: Code::Pure(Pure::Not), args: [0; 3], ..*op };
    }
}

#[test]
fn a_missing_guard_on_a_branch_not_taken_is_noticed() {
    assert_noticed(|program| disarm(program, |op| op.code == Code::ExpectZero));
}

#[test]
fn a_missing_guard_on_a_branch_taken_is_noticed() {
    assert_noticed(|program| disarm(program, |op| op.code == Code::ExpectNonZero));
}

#[test]
fn a_missing_guard_on_a_comparison_is_noticed() {
    assert_noticed(|program| disarm(program, |op| op.code == Code::ExpectAtLeast));
}

#[test]
fn a_missing_guard_on_a_pinned_value_is_noticed() {
    assert_noticed(|program| disarm(program, |op| op.code == Code::ExpectEqual));
}

#[test]
fn a_missing_check_of_the_datas_shape_is_noticed() {
    assert_noticed(|program| {
        program.shape.mask.fill(0);
        program.shape.expected.fill(0);
    });
}

#[test]
fn one_missing_guard_in_each_program_is_noticed() {
    assert_noticed(|program| {
        let is_guard = |op: &&Op| op.code.can_exit() && op.code != Code::Open;
        if !program.ops.iter().any(|op| op.code == Code::Pure(Pure::Not) && op.args == [0; 3]) {
            let last = program.ops.iter().rfind(is_guard).copied();
            disarm(program, |op| Some(*op) == last);
        }
    });
}
