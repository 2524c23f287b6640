//! What waits for a redo, by a survey of real frames.

use super::*;
use crate::testing::{sign_call, sign_creation, sign_delegating};
use flotilla_engine::{Engine, Limits};
use flotilla_machine::proxy_of;
use flotilla_protocol::{Chain, ChainIds, SYSTEM_ADDRESS, StateReader, Tip};
use foldhash::HashMap;
use rand::{RngExt, SeedableRng, rngs::StdRng};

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
    bench.handle(Input::Run(RunNews::Redo(Chunk::of(&sources, ChainIds::TEST))));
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
    let (mut bench, mut chunk) = (surveyed(&sources), Chunk::of(&sources, ChainIds::TEST));
    chunk.items[0].effort = Effort::after_using(22_000);
    bench.handle(Input::Run(RunNews::Redo(chunk)));
    assert_eq!(bench.finish(&owed.map(|it| (it, 0))), [3, 0, 1, 2]);
}

#[test]
fn another_signers_deployment_still_passes_a_costly_call() {
    let owed = [sign_with_gas(10, 0, CHASER, 0, 1_000_000), sign_creation(0, 0)];
    let sources = [source(&owed[0]), abandoned(1, &owed[1])];
    let (mut bench, mut chunk) = (surveyed(&sources), Chunk::of(&sources, ChainIds::TEST));
    chunk.items[0].effort = Effort::after_using(22_000);
    bench.handle(Input::Run(RunNews::Redo(chunk)));
    assert_eq!(bench.finish(&owed.map(|it| (it, 0))), [1, 0]);
}

/// What an old branch has written over a state.
struct Written(HashMap<ChainKey, Value>, fn(&Key) -> Value);

impl StateReader for Written {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        Some(self.0.get(&(chain, *key)).cloned().unwrap_or_else(|| self.1(key)))
    }
}

/// Builds these frames in one slot, after user 10 has used its first nonce. Their places start at 1.
fn old_branch(frames: &[&[Arc<Transaction>]]) -> Vec<Source> {
    old_branch_on(state, frames).split_off(1)
}

/// Place 0 is that use of user 10's first nonce.
pub(super) fn old_branch_on(state: fn(&Key) -> Value, frames: &[&[Arc<Transaction>]]) -> Vec<Source> {
    let (params, mut written, mut end) = (Params::default(), Written(HashMap::default(), state), 0);
    let env = RecordHeader::genesis(&params).child(0, 0);
    let tip = Tip::open(env.clone(), params.chains);
    let (mut engine, mut lister, mut linker) =
        (Engine::serial(params), Lister::new(&tip), Linker { epoch: 1, tip });
    let mut build = |frame: &[Arc<Transaction>]| {
        let outcome = engine.execute(&written, &env, frame, Limits::NONE);
        assert_eq!(outcome.left_out, []);
        for (chain, changes) in &outcome.batch.changes {
            written.0.extend(changes.writes.iter().map(|(key, value)| ((*chain, *key), value.clone())));
        }
        let body = lister.draft(outcome.batch).share_out(&Faults::default(), 1)[0].encode();
        let (start, count) = (end, frame.len() as u64);
        end += count;
        Source { start, content: Content::Abandoned(linker.frame(body, 0).into(), 0..count) }
    };
    [&[sign(10, 0, address(2), 1)][..]].iter().chain(frames).map(|frame| build(frame)).collect()
}

/// Starts to redo these frames behind a call of user 10's that has turned costly. That call is place 0.
fn behind_costly(mut bench: Bench, frames: &[&[Arc<Transaction>]]) -> (Bench, Vec<(Arc<Transaction>, u64)>) {
    let costly = sign_with_gas(10, 0, CHASER, 0, 1_000_000);
    let sources = Vec::from_iter([source(&costly)].into_iter().chain(old_branch(frames)));
    let owed = Vec::from_iter([costly].into_iter().chain(frames.concat()).map(|it| (it, 0)));
    let mut chunk = Chunk::of(&sources, ChainIds::TEST);
    bench.reorg(owed.len() as u64);
    bench.handle(Input::Run(RunNews::Surveyed(Survey::claims(&sources))));
    chunk.items[0].effort = Effort::after_using(22_000);
    bench.handle(Input::Run(RunNews::Redo(chunk)));
    (bench, owed)
}

fn order_behind_costly(frames: &[&[Arc<Transaction>]]) -> Vec<usize> {
    let (mut bench, owed) = behind_costly(idle(), frames);
    bench.finish(&owed)
}

fn proxy() -> Address {
    proxy_of(home(1), FACTORY, ChainIds::TEST)
}

fn open(user: u8, nonce: u64) -> Arc<Transaction> {
    let (selector, chain) =
        (keccak256("open(uint256,address)"), B256::from(U256::from(home(1).id(ChainIds::TEST))));
    sign_call(
        user,
        nonce,
        SYSTEM_ADDRESS,
        [&selector[..4], &chain[..], &FACTORY.into_word()[..]].concat().into(),
    )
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
fn nor_to_one_of_the_same_frame() {
    assert_eq!(order_behind_costly(&[&[make(10, 1), make(0, 0)]]), [0, 1, 2]);
}

#[test]
fn an_earlier_caller_of_that_frame_does_not_wait() {
    assert_eq!(order_behind_costly(&[&[make(0, 0), make(10, 1), make(2, 0)]]), [1, 0, 2, 3]);
}

#[test]
fn nor_does_a_payment_to_what_that_caller_made() {
    let frame = [make(0, 0), sign_creation(10, 1), sign(2, 0, FACTORY.create(0), 1)];
    assert_eq!(order_behind_costly(&[&frame]), [1, 3, 0, 2]);
}

#[test]
fn nor_does_a_deployment_whose_frame_has_only_a_payment_waiting() {
    assert_eq!(order_behind_costly(&[&[sign(10, 1, address(2), 1), make(0, 0)]]), [2, 0, 1]);
}

#[test]
fn nor_one_on_another_chain() {
    assert_eq!(order_behind_costly(&[&[make(10, 1), make(1, 0)]]), [2, 0, 1]);
}

#[test]
fn a_new_caller_does_not_shift_a_factorys_addresses_by_taking_one_that_got_no_code() {
    // Its gas runs out as the code is stored.
    let frames: &[&[_]] = &[&[sign_with_gas(10, 1, FACTORY, 0, 53_150)], &[make(10, 2)]];
    let (mut bench, owed) = behind_costly(idle(), frames);
    let (new, stranger) = (make(0, 0), sign(2, 0, address(6), 1));
    bench.submit([&new, &stranger]);
    assert_eq!(bench.executed, [stranger.hash]);
    assert_eq!(bench.finish(&owed), [0, 1, 2]);
}

#[test]
fn whatever_waits_each_caller_gets_its_old_address_and_is_paid_after_that() {
    for seed in 0..20 {
        let (mut rng, mut nonces) = (StdRng::seed_from_u64(seed), HashMap::from_iter([(10, 1)]));
        let (mut old, mut made, mut paid) = (Vec::new(), Vec::new(), Vec::new());
        for place in 1..=40 {
            let user = 10 + 2 * rng.random_range(0..8);
            let nonce = nonces.insert(user, nonces.get(&user).unwrap_or(&0) + 1).unwrap_or(0);
            old.push(match rng.random_range(0..4) {
                0 => {
                    made.push(place);
                    make(user, nonce)
                }
                1 if !made.is_empty() => {
                    let wallet = rng.random_range(0..made.len());
                    paid.push((made[wallet], place));
                    sign(user, nonce, FACTORY.create(wallet as u64), 1)
                }
                2 => call(user, nonce, LOTTERY),
                _ => sign_creation(user, nonce),
            });
        }
        let order = order_behind_costly(&Vec::from_iter(old.chunks(rng.random_range(1..20))));
        let turn = |place: &usize| order.iter().position(|it| it == place).unwrap();
        assert_eq!(order.len(), 41, "seed {seed}");
        assert!(made.iter().map(turn).is_sorted(), "seed {seed}");
        assert!(paid.iter().all(|(creation, payment)| turn(creation) < turn(payment)), "seed {seed}");
    }
}

#[test]
fn a_call_to_a_proxy_waits_for_its_first_opening_though_another_follows() {
    // The redo asks for the proxy's code before that exists.
    let state = |key: &Key| match key {
        Key::Code(hash) if *hash != keccak256(CHASE) => Value::Absent,
        _ => state(key),
    };
    let frame = [open(10, 1), sign(0, 0, proxy(), 0), open(2, 0)];
    let (mut bench, owed) = behind_costly(Bench { state, ..idle() }, &[&frame]);
    assert_eq!(bench.finish(&owed), [0, 1, 2, 3]);
}

#[test]
fn payments_wait_for_a_revoked_change_or_end_of_a_delegation() {
    for delegate in [Address::repeat_byte(7), Address::ZERO] {
        let change = sign_delegating(10, 1, (DELEGATOR, 0), delegate);
        let (mut bench, owed) = behind_costly(idle(), &[&[change], &[sign(0, 0, *DELEGATING, 1)]]);
        let (new, stranger) = (sign(2, 0, *DELEGATING, 1), sign(6, 0, address(8), 1));
        bench.submit([&new, &stranger]);
        assert_eq!(bench.executed, [stranger.hash]);
        assert_eq!(bench.finish(&owed), [0, 1, 2]);
    }
}

#[test]
fn one_whose_nonce_is_spent_is_dropped_though_it_reaches_a_hidden_account() {
    fn spent(key: &Key) -> Value {
        let account = || Account { nonce: 1, ..state(key).as_account() };
        if *key == Key::Account(*DELEGATING) { Value::account(account()) } else { state(key) }
    }
    let bench = Bench { state: spent, ..idle() };
    let own = [0, 1].map(|nonce| sign(DELEGATOR, nonce, address(6), 1));
    let (mut bench, _) =
        behind_costly(bench, &[&[&[make(10, 1), sign(2, 0, *DELEGATING, 1)], &own[..]].concat()]);
    bench.run_for(2.5);
    assert!(bench.executed.is_empty());
    let parts = bench.frames.iter().flat_map(|frame| &frame.body);
    assert!(parts.flat_map(|part| part.decode().unwrap().dropped).eq([own[0].hash]));
}

#[test]
fn a_survey_takes_authorities_from_the_accounts_that_a_part_lists_and_recovers_no_signature() {
    let sources = old_branch(&[&[sign(0, 0, address(6), 1)], &[sign_sponsored(2, 0, 0)]]);
    let Content::Abandoned(frame, _) = &sources[1].content else { unreachable!() };
    let mut part = frame.body[0].decode().unwrap();
    let waits = |part: &Part, may_be_old| {
        let frame = Arc::new(Frame { body: vec![part.encode().1], ..Frame::clone(frame) });
        let (source, mut claims) =
            (Source { start: 0, content: Content::Abandoned(frame, 0..1) }, Default::default());
        Survey::of(&[source], may_be_old, ChainIds::TEST).enter(&mut claims);
        [0, 6].map(|user| claims.until(&Pending::new(sign(user, 1, address(8), 1), 0, Instant::now())) > 0)
    };
    assert_eq!(waits(&part, false), [true, false]);
    part.changes.reads.retain(|key| *key != Key::Account(address(0)));
    assert_eq!(waits(&part, false), [false, false]);
    assert_eq!(waits(&part, true), [true, false], "an earlier release may have left that read out");
}

#[test]
fn the_signer_of_an_authorization_that_had_no_effect_waits_though_its_slot_had_read_its_account() {
    let early = sign_delegating(2, 0, (0, 1), Address::repeat_byte(7));
    let mut sources = old_branch(&[&[sign(6, 0, address(0), 0)], std::slice::from_ref(&early)]);
    let sources = [Source { start: 0, ..sources.remove(1) }];
    let (mut bench, own) = (surveyed(&sources), sign(0, 0, address(8), 1));
    bench.submit([&own]);
    assert!(bench.executed.is_empty());
    bench.handle(Input::Run(RunNews::Redo(Chunk::of(&sources, ChainIds::TEST))));
    assert_eq!(bench.executed, [early.hash, own.hash]);
}

#[test]
fn the_signer_of_a_revoked_authorization_waits_for_it() {
    let (sponsored, own) = (sign_sponsored(2, 0, 0), sign_abroad(0, 0));
    let sources = [abandoned(0, &sponsored)];
    let mut bench = surveyed(&sources);
    bench.submit([&own]);
    assert!(bench.executed.is_empty());
    bench.handle(Input::Run(RunNews::Redo(Chunk::of(&sources, ChainIds::TEST))));
    assert_eq!(bench.executed, [sponsored.hash, own.hash]);
}

#[test]
fn a_first_send_is_refused_in_time_though_its_account_shared_a_part_with_an_authorization() {
    let frame = [sign(10, 1, address(PAYEE), PLENTY), sign_sponsored(2, 0, 6)];
    let sources = Vec::from_iter(old_branch(&[&frame]).into_iter().map(|it| Source { start: 0, ..it }));
    let (mut bench, first) = (idle(), sign(PAYEE, 0, address(8), 1));
    bench.reorg(2);
    bench.handle(Input::Run(RunNews::Surveyed(Survey::claims(&sources))));
    // The sponsor's nonce is 0 too, and its transaction is owed.
    bench.submit([&first, &frame[1]]);
    bench.run_for(2.0);
    assert_eq!(bench.refused, [first.hash]);
    bench.run_for(10.0);
    assert_eq!((bench.executed, bench.refused), (vec![], vec![first.hash]));
}
