use super::*;
use crate::{pending::Pending, testing::sign};
use flotilla_protocol::Transaction;
use std::sync::LazyLock;

const DEADLINE: Duration = Duration::from_millis(600);
const MS: Duration = Duration::from_millis(1);

static SIGNED: LazyLock<Arc<Transaction>> = LazyLock::new(|| sign(0, 0, Default::default(), 0));

fn seated(lobby: &Lobby, session: Session, now: Instant) -> Pending {
    let mut sends = [Pending::new(SIGNED.clone(), session, now)];
    lobby.seat_all(&mut sends, now);
    sends.into_iter().next().unwrap()
}

#[derive(Clone, Copy, Debug)]
enum Move {
    Enter,
    Take(usize),
    PutBack(usize),
    Stop(usize),
    /// The builder refuses it, or its frame is confirmed.
    End(usize),
    /// Half a deadline passes.
    Sweep,
}

/// Two gateways' copies of one transaction.
fn play(moves: &[Move]) {
    let (lobby, mut now) = (Lobby::with_deadline(DEADLINE), Instant::now());
    let (mut copies, mut outcomes) = (Vec::<Pending>::new(), [0; 2]);
    // Each one's start, if its clock is running, and whether it is taken.
    let (mut clocks, mut taken) = ([None; 2], [false; 2]);
    for step in moves {
        match *step {
            Move::Enter if copies.len() < 2 => {
                clocks[copies.len()] = Some(now);
                copies.push(seated(&lobby, copies.len() as u64, now));
            }
            Move::Take(at) if at < copies.len() && !taken[at] => {
                taken[at] = copies[at].take();
                assert!(!taken[at] || outcomes[at] == 0, "it ran after its refusal: {moves:?}");
            }
            Move::PutBack(at) if at < copies.len() => {
                if copies[at].is_stopped() {
                    copies[at].postpone(now);
                }
                copies[at].wait(Delay::Turn);
                (clocks[at], taken[at]) = (Some(copies[at].since), false);
            }
            Move::Stop(at) if at < copies.len() => {
                copies[at].stop_clock();
                (clocks[at], taken[at]) = (None, false);
            }
            Move::End(at) if at < copies.len() => {
                outcomes[at] += copies[at].end().len();
                taken[at] = false;
            }
            Move::Sweep => {
                now += DEADLINE / 2;
                let is_late = |at: usize| clocks[at].is_some_and(|since| now >= since + DEADLINE);
                let is_due = (0..2).any(|at| outcomes[at] == 0 && is_late(at)) && taken == [false; 2];
                let told = Vec::from_iter(lobby.refuse_late(now).into_iter().flat_map(|it| it.sessions));
                assert_eq!(!told.is_empty(), is_due, "{moves:?}");
                told.iter().for_each(|session| outcomes[*session as usize] += 1);
                assert!(
                    !is_due || outcomes[..copies.len()].iter().all(|it| *it > 0),
                    "one is left: {moves:?}"
                );
            }
            _ => return,
        }
        assert!(outcomes.iter().all(|it| *it <= 1), "one was told twice: {moves:?}");
    }
    drop(copies);
    lobby.refuse_late(now + DEADLINE);
    let seats = lobby.seats.lock();
    assert!(seats.by_hash.is_empty() && seats.batches.is_empty(), "a seat is left: {moves:?}");
}

#[test]
fn in_any_order_copies_are_refused_once_together_and_on_time_and_never_while_one_is_taken() {
    let each =
        [0, 1].into_iter().flat_map(|at| [Move::Take, Move::PutBack, Move::Stop, Move::End].map(|it| it(at)));
    let all = Vec::from_iter(each.chain([Move::Enter, Move::Sweep]));
    for number in 0..all.len().pow(6) {
        let chosen = (0..6).map(|place| all[number / all.len().pow(place) % all.len()]);
        play(&Vec::from_iter([Move::Enter].into_iter().chain(chosen).chain([Move::Sweep])));
    }
}

#[test]
fn one_that_was_on_offer_at_its_deadline_gets_no_further_turn_though_a_fault_then_lengthens_that() {
    let (lobby, start) = (Lobby::with_deadline(DEADLINE), Instant::now());
    let mut send = seated(&lobby, 0, start);
    assert!(send.take() && lobby.refuse_late(start + DEADLINE).is_empty());
    let terms = *lobby.terms.lock();
    lobby.set(Terms { deadline: 3 * DEADLINE, through: 7, ..terms });
    send.wait(Delay::Redo);
    assert!(!send.take());
    let refused = lobby.refuse_late(start + DEADLINE + MS);
    assert!(matches!(refused[..], [Dismissal { through: 7, .. }]), "{refused:?}");
    assert!(matches!(lobby.take_gaps()[..], [Gap { nonce: 0, reason: Overload::RedoStalled, .. }]));
}

#[test]
fn a_resend_that_joins_a_refused_copy_has_its_own_clock_and_only_its_own_gateway_is_told() {
    let (lobby, start) = (Lobby::with_deadline(DEADLINE), Instant::now());
    let mut first = seated(&lobby, 1, start);
    assert_eq!(lobby.refuse_late(start + DEADLINE).len(), 1);
    first.join(seated(&lobby, 2, start + DEADLINE));
    assert!(lobby.refuse_late(start + 2 * DEADLINE - MS).is_empty());
    assert_eq!(first.end()[..], [2]);
}

#[test]
fn a_send_that_comes_late_gets_a_new_clock_only_if_a_fault_has_left_no_time_to_refuse_it() {
    let (time, none) = (TIMELY_REFUSAL, Duration::ZERO);
    for (waited, transit, is_recovering, is_served) in [
        (time - MS, none, true, false),
        (time, none, false, true),
        (none, time, false, false),
        (none, time, true, true),
    ] {
        let lobby = Lobby::with_deadline(DEADLINE);
        lobby.terms.lock().is_recovering = is_recovering;
        let claims = lobby.enter(0, [(TxHash::ZERO, waited)].into_iter(), transit, Instant::now() + time);
        assert_eq!(claims[0].take(), is_served, "{waited:?} and {transit:?}");
    }
}
