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

/// Redoes these frames behind a call of user 10's that has turned costly, and gives the new order. That call is place 0.
fn order_behind_costly(frames: &[&[Arc<Transaction>]]) -> Vec<usize> {
    let costly = sign_with_gas(10, 0, CHASER, 0, 1_000_000);
    let (mut old, mut sources, mut owed) = (idle(), vec![source(&costly)], vec![(costly, 0)]);
    // The old branch has these keys in memory, so that it builds each frame whole.
    let accounts = frames.iter().copied().flatten().map(|it| it.signer).chain([
        FACTORY,
        FACTORY.create(0),
        FACTORY.create(1),
    ]);
    let keys = accounts.map(Key::Account).chain([MAKE, STOP].map(|code| Key::Code(keccak256(code))));
    old.perform(Effect::Fetch { window: 0..=0, keys: keys.map(|key| (home(0), key)).collect() });
    old.submit([&sign(10, 0, address(2), 1)]);
    for frame in frames {
        let transactions = frame.iter().map(|it| Pending::new(it.clone(), 0, old.now)).collect();
        let before = old.frames.len();
        old.handle(Input::Submitted { epoch: 1, transactions });
        assert_eq!(old.frames.len(), before + 1);
        assert!(old.executed.ends_with(&Vec::from_iter(frame.iter().map(|it| it.hash))));
        let content = Content::Abandoned(old.frames.pop().unwrap(), 0..frame.len() as u64);
        sources.push(Source { start: owed.len() as u64, content });
        owed.extend(frame.iter().map(|it| (it.clone(), 0)));
    }
    let (mut bench, mut chunk) = (idle(), Chunk::of(&sources));
    bench.reorg(owed.len() as u64);
    bench.handle(Input::Run(RunNews::Surveyed(Survey::claims(&sources))));
    chunk.items[0].effort = Effort::after_using(22_000);
    bench.handle(Input::Run(RunNews::Redo(chunk)));
    bench.finish(&owed)
}

fn make(user: u8, nonce: u64) -> Arc<Transaction> {
    sign_with_gas(user, nonce, FACTORY, 0, 200_000)
}

#[test]
fn a_deployment_and_a_payment_to_it_pass_a_strangers_costly_call() {
    let (deployment, payment) = (sign_creation(0, 0), sign(2, 0, address(0).create(0), 1));
    assert_eq!(order_behind_costly(&[&[deployment], &[payment], &[sign_creation(6, 0)]]), [1, 2, 3, 0]);
}

#[test]
fn a_payment_that_waits_for_a_deployment_holds_up_no_other_deployment() {
    let (deployment, payment) = (sign_creation(10, 1), sign(2, 0, address(10).create(1), 1));
    assert_eq!(order_behind_costly(&[&[deployment], &[payment], &[sign_creation(6, 0)]]), [3, 0, 1, 2]);
}

#[test]
fn a_factory_does_not_give_an_owed_address_to_a_later_caller() {
    assert_eq!(order_behind_costly(&[&[make(10, 1)], &[make(0, 0)]]), [0, 1, 2]);
}

#[test]
#[should_panic(expected = "N223:")]
fn known_n223_nor_to_one_of_the_same_frame() {
    let order = order_behind_costly(&[&[make(10, 1), make(0, 0)]]);
    assert_eq!(order, [0, 1, 2], "N223: the second caller took the first one's address");
}

#[test]
#[should_panic(expected = "N224:")]
fn known_n224_a_payment_waits_for_a_revoked_change_of_delegate() {
    let order = order_behind_costly(&[&[sign_sponsored(10, 1, DELEGATOR)], &[sign(0, 0, *DELEGATING, 1)]]);
    assert_eq!(order, [0, 1, 2], "N224: the payment ran the old delegate");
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
