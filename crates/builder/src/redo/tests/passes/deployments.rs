//! What waits for a redo, by a survey of real frames.

use super::*;
use crate::testing::sign_creation;

/// A frame of the old branch, as the redo's source from `start` on.
fn abandoned(start: u64, transaction: &Arc<Transaction>) -> Source {
    let mut old = idle();
    (0..transaction.nonce()).for_each(|nonce| old.submit([&sign(10, nonce, address(2), 1)]));
    old.submit([transaction]);
    assert_eq!(old.executed.last(), Some(&transaction.hash));
    Source { start, content: Content::Abandoned(old.frames.pop().unwrap(), 0..1) }
}

fn surveyed(sources: &[Source]) -> Bench {
    let mut bench = idle();
    bench.reorg(sources.len() as u64);
    bench.handle(Input::Run(RunNews::Surveyed(Survey::claims(sources))));
    bench
}

#[test]
fn a_new_payment_to_a_contract_waits_for_its_revoked_deployment() {
    let (deployment, stranger) = (sign_creation(10, 0), sign(2, 0, address(6), 1));
    let (sources, payment) = ([abandoned(0, &deployment)], sign(0, 0, address(10).create(0), 1));
    let mut bench = surveyed(&sources);
    bench.submit([&payment, &stranger]);
    assert_eq!(bench.executed, [stranger.hash]);
    bench.handle(Input::Run(RunNews::Redo(Chunk::of(&sources))));
    assert_eq!(bench.executed[1..], [deployment.hash, payment.hash]);
}

#[test]
fn so_does_a_revoked_one_when_others_pass_that_deployment() {
    let owed = [
        sign_with_gas(10, 0, CHASER, 0, 1_000_000),
        sign_creation(10, 1),
        sign(0, 0, address(10).create(1), 1),
        sign(2, 0, address(6), 1),
    ];
    let other = |start: u64| Source { start, ..source(&owed[start as usize]) };
    let sources = [other(0), abandoned(1, &owed[1]), other(2), other(3)];
    let (mut bench, mut chunk) = (surveyed(&sources), Chunk::of(&sources));
    chunk.items[0].effort = Effort::after_using(22_000);
    bench.handle(Input::Run(RunNews::Redo(chunk)));
    assert_eq!(bench.finish(&owed.map(|it| (it, 0))), [3, 0, 1, 2]);
}

#[test]
fn another_signers_deployment_still_passes_a_costly_call() {
    let owed = [sign_with_gas(10, 0, CHASER, 0, 1_000_000), sign_creation(0, 0)];
    let sources = [source(&owed[0]), abandoned(1, &owed[1])];
    let (mut bench, mut chunk) = (surveyed(&sources), Chunk::of(&sources));
    chunk.items[0].effort = Effort::after_using(22_000);
    bench.handle(Input::Run(RunNews::Redo(chunk)));
    assert_eq!(bench.finish(&owed.map(|it| (it, 0))), [1, 0]);
}

#[test]
fn the_signer_of_a_revoked_authorization_waits_for_it() {
    let (sponsored, own) = (sign_sponsored(2, 0, 0), sign_abroad(0, 0));
    let sources = [abandoned(0, &sponsored)];
    let mut bench = surveyed(&sources);
    bench.submit([&own]);
    assert!(bench.executed.is_empty());
    bench.handle(Input::Run(RunNews::Redo(Chunk::of(&sources))));
    assert_eq!(bench.executed, [sponsored.hash, own.hash]);
}
