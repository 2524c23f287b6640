//! Shows that the random differential test can fail: it notices each kind of missing guard.

#[allow(dead_code)]
#[path = "../../machine/tests/machine/asm.rs"]
pub mod asm;
#[path = "../tests/engine/drafts.rs"]
mod drafts;
#[allow(dead_code)]
#[path = "../tests/engine/duel.rs"]
pub mod duel;
#[path = "../tests/engine/hops.rs"]
mod hops;
#[path = "../tests/engine/random.rs"]
mod random;
#[allow(dead_code)]
#[path = "../tests/engine/themes.rs"]
mod themes;

use crate::{
    Engine, Stats,
    calls::{Effect, Load, Sum},
    hop::Bridge,
    library::Library,
    program::{Code, Field, Op, Program, Pure, Slice},
};
use parking_lot::{MappedMutexGuard, MutexGuard};
use std::panic::{AssertUnwindSafe, catch_unwind};

fn assert_noticed(sabotage: impl Fn(&mut Program)) {
    assert_noticed_in_library(|library| library.tamper(&sabotage));
}

fn assert_noticed_in_library(sabotage: impl Fn(&mut Library)) {
    assert_noticed_by(|seed, tamper| random::play((seed, None), tamper, |_| {}), sabotage);
}

fn assert_noticed_in_slices(sabotage: impl Fn(&Program, &mut Slice)) {
    assert_noticed_by(
        |seed, tamper| drafts::play(seed, tamper),
        |library| library.tamper_with_slices(&sabotage),
    );
}

fn assert_noticed_by(
    play: impl Fn(u64, &dyn Fn(&mut Engine)) -> Result<Stats, String>,
    sabotage: impl Fn(&mut Library),
) {
    let tamper = |engine: &mut Engine| sabotage(&mut library(engine));
    let differs = |seed| matches!(catch_unwind(AssertUnwindSafe(|| play(seed, &tamper))), Ok(Err(_)));
    let seed = (0..200).find(|seed| differs(*seed)).expect("no network noticed");
    play(seed, &|_| {}).expect("the same network agrees when the guards are in place");
}

fn library(engine: &mut Engine) -> MappedMutexGuard<'_, Library> {
    let shared = engine.shared().expect("duels tamper with the parallel engine");
    MutexGuard::map(shared.memory.lock(), |memory| memory.library_mut())
}

#[test]
fn programs_for_single_calls_give_the_same_results_with_no_machine_code() {
    for (seed, theme) in (1..).step_by(6).zip(themes::THEMES) {
        random::play((seed, Some(theme)), |engine| library(engine).calls.tamper(|_, _, _| {}), |_| {})
            .unwrap();
    }
}

/// Makes the chosen operations do nothing, without renumbering the others.
fn disarm(program: &mut Program, is_chosen: impl Fn(&Op) -> bool) {
    disarm_ops(&mut program.ops, is_chosen);
}

fn disarm_ops(ops: &mut [Op], is_chosen: impl Fn(&Op) -> bool) {
    for op in ops.iter_mut().filter(|op| is_chosen(op)) {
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
fn a_standing_declaration_left_out_of_a_receipt_is_noticed() {
    assert_noticed(|program| program.effects.standing = 0);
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

#[test]
fn each_kind_of_missing_guard_in_a_program_for_a_single_call_is_noticed() {
    use Code::*;
    for code in [ExpectZero, ExpectNonZero, ExpectLess, ExpectAtLeast, ExpectEqual] {
        assert_noticed_in_library(|library| {
            library.calls.tamper(|ops, _, _| disarm_ops(ops, |op| op.code == code))
        });
    }
}

#[test]
fn a_missing_effect_in_a_program_for_a_single_call_is_noticed() {
    let kinds: [fn(&Effect) -> bool; 6] = [
        |effect| matches!(effect, Effect::Standing { .. }),
        |effect| matches!(effect, Effect::Revert { .. }),
        |effect| matches!(effect, Effect::Warm { .. }),
        |effect| matches!(effect, Effect::Tstore { .. }),
        |effect| matches!(effect, Effect::SetBalance { .. }),
        |effect| matches!(effect, Effect::OpenProxy { .. }),
    ];
    for is_chosen in kinds {
        assert_noticed_in_library(|library| {
            library.calls.tamper(|ops, effects, _| {
                disarm_ops(ops, |op| op.code == Code::Effect && is_chosen(&effects[usize::from(op.imm)]))
            })
        });
    }
}

#[test]
fn a_missing_guard_or_value_in_a_bridge_is_noticed() {
    for code in [Code::ExpectZero, Code::ExpectNonZero, Code::Observe(Field::Word), Code::Keccak] {
        let disarm = |bridge: &mut Bridge| bridge.tamper(|ops| disarm_ops(ops, |op| op.code == code));
        assert_noticed_by(
            |seed, tamper| hops::play(seed, tamper),
            |library| library.tamper_with_slices(|_, slice| slice.hops.tamper(disarm)),
        );
    }
}

#[test]
fn a_sum_with_too_much_room_is_noticed() {
    let sabotages: [fn(&mut Sum); 3] = [
        |sum| sum.fields.iter_mut().for_each(|field| field.terms.clear()),
        |sum| sum.fields.iter_mut().for_each(|field| field.bounds.clear()),
        |sum| sum.free = alloy_primitives::U256::MAX,
    ];
    for sabotage in sabotages {
        assert_noticed_by(
            |seed, tamper| themes::play_sums(seed, tamper),
            |library| library.calls.tamper(|_, _, sums| sums.iter_mut().for_each(sabotage)),
        );
    }
}

#[test]
fn a_join_that_loses_gas_or_a_callees_output_is_noticed() {
    let sabotages: [fn(&mut Effect); 2] = [
        |effect| {
            if *effect == Effect::Load(Load::Owed) {
                *effect = Effect::Load(Load::Size)
            }
        },
        |effect| {
            if matches!(effect, Effect::Store(store) if store.0.is_none()) {
                *effect = Effect::Load(Load::Size)
            }
        },
    ];
    for sabotage in sabotages {
        assert_noticed_by(
            |seed, tamper| random::play((6 * seed + 1, Some(themes::Theme::Scans)), tamper, |_| {}),
            |library| library.calls.tamper(|_, effects, _| effects.iter_mut().for_each(sabotage)),
        );
    }
}

#[test]
fn a_draft_that_does_not_check_its_code_is_noticed() {
    assert_noticed_in_slices(|_, slice| slice.pinned.clear());
}

#[test]
fn a_draft_that_does_not_check_what_it_only_reads_is_noticed() {
    assert_noticed_in_slices(|_, slice| slice.watched.retain(|seen| seen.contended));
}

#[test]
fn a_redo_that_lacks_its_guards_or_does_not_check_its_keys_is_noticed() {
    for is_chosen in [Code::is_guard, |code| code == Code::Open] {
        assert_noticed_in_slices(|program, slice| {
            slice.tamper(program, |ops| disarm_ops(ops, |op| is_chosen(op.code)))
        });
    }
}

/// Each call is handed 32 KiB in which no byte runs into the next, and the tracer would keep 400 KiB for it.
#[test]
fn the_tracer_gives_up_before_it_keeps_much() {
    use crate::{
        calls::{Entry, Grain, Split},
        facts::Facts,
        trace,
    };
    use asm::*;
    use duel::{CHAINS, Duel, call, user};

    let trace_with = |bytes: u64| {
        let (mut duel, target, idle) = (Duel::new(), user(20), user(21));
        let double = |code: Asm, bit: u32| code.push(1u64 << bit).push(0).push(1u64 << bit).ops(&[MCOPY]);
        let spread = (0..15).fold(asm().push(4).ops(&[CALLDATALOAD, PUSH0, MSTORE8]), double);
        let hand = |code: Asm, _| {
            code.push(0).push(0).push(bytes).push(0).address(idle).ops(&[GAS, STATICCALL, POP])
        };
        duel.install(CHAINS[0], target, &(0..200).fold(spread, hand).0, 0);
        duel.install(CHAINS[0], idle, &[STOP], 0);
        let transaction = duel.sign(user(0), call(CHAINS[0], target, vec![1; 36]));
        let env = duel.env();
        let facts = Facts::new(&flotilla_machine::Machine::new(), &env, &transaction).unwrap();
        let mut split = Split::default();
        split.refine(&Entry::call(alloy_primitives::keccak256([STOP]), &[1; 4], 1, true), Grain::Apart);
        trace::trace_calls(&facts, &duel.state, &mut split, true).map(drop)
    };
    assert_eq!([32, 32 << 10].map(trace_with), [Ok(()), Err(trace::Unsupported::TooLong)]);
}

#[test]
fn the_tracer_gives_up_before_precompiles_take_long() {
    use asm::*;
    use duel::{CHAINS, Duel, call, user};

    let trace_with = |recoveries| {
        let (mut duel, ecrecover) = (Duel::new(), alloy_primitives::Address::with_last_byte(1));
        let code = (0..recoveries).fold(asm(), |code, _| code.call(ecrecover, &[]).ops(&[POP]));
        duel.install(CHAINS[0], user(20), &code.0, 0);
        let transaction = duel.sign(user(0), call(CHAINS[0], user(20), Vec::new()));
        let env = duel.env();
        let facts = crate::facts::Facts::new(&flotilla_machine::Machine::new(), &env, &transaction).unwrap();
        crate::trace::trace_calls(&facts, &duel.state, &mut Default::default(), true).map(drop)
    };
    assert_eq!([20, 250].map(trace_with), [Ok(()), Err(crate::trace::Unsupported::TooLong)]);
}
