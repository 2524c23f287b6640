//! Programs of both kinds make coin logs and `NoCode` themselves, under the rules that have them.

use crate::{
    asm::*,
    duel::{CHAINS, Duel, call, user},
};
use flotilla_engine::Forecasts;
use flotilla_protocol::SYSTEM_ADDRESS;

#[test]
fn payments_and_legs_to_no_code_are_served_by_programs() {
    for use_whole_programs in [true, false] {
        let mut duel = Duel::with(use_whole_programs, Forecasts::IfNeeded);
        for (data, success, logs) in [(&[1][..], false, 0), (&[], true, 2)] {
            let by_programs = |duel: &Duel| {
                let stats = duel.parallel.stats();
                if use_whole_programs { stats.redone } else { stats.composed + stats.shifted }
            };
            let before = by_programs(&duel);
            for frame in 1..5 {
                let pay = |number: u8| {
                    let value = frame * 10 + u64::from(number);
                    let legs =
                        run(&[(CHAINS[0], user(8), value, &[]), (CHAINS[1], user(9 + number), value, data)]);
                    duel.sign(user(0), call(CHAINS[0], SYSTEM_ADDRESS, legs))
                };
                let offer = Vec::from_iter((0..4).map(pay));
                for included in duel.frame(&offer).batch.transactions {
                    assert_eq!(
                        (included.executed.context.success, included.to_executed().logs.len()),
                        (success, logs)
                    );
                }
            }
            assert!(by_programs(&duel) > before, "{:?}", duel.parallel.stats());
        }
    }
}
