//! What a solo costs new work, when shards are so slow that the first few solos are not enough.

use super::*;

/// A redo of one draw, whose keys a paid draw moves every tenth of a second.
struct Contest {
    bench: Bench,
    owed: TxHash,
    /// How long shards take to read the lottery's storage, and the reads that they have yet to answer.
    round: Duration,
    reads: VecDeque<(Instant, Effect)>,
    /// How old the open slot's timestamp is. This log opens no further slot, so the clock is held there.
    age: Duration,
    /// The paid draw that has no receipt yet, and when it was first sent.
    send: (Arc<Transaction>, Instant),
    /// When it was last sent.
    offered: Instant,
}

impl Contest {
    fn new(round: Duration) -> Self {
        // It is held back until the first paid draw has run.
        let owed = draws(1);
        let mut bench = redo_on(Bench { unreadable: Some(Key::Account(address(10))), ..Bench::new() }, &owed);
        let first = sign(0, 0, LOTTERY, 1);
        bench.submit([&first]);
        bench.unreadable = None;
        bench.sequencer.handle(Input::FetchFailed(vec![(home(10), Key::Account(address(10)))]), bench.now);
        let send = (first, bench.now);
        Self {
            offered: bench.now,
            bench,
            owed: owed[0].0.hash,
            round,
            reads: VecDeque::new(),
            age: Duration::ZERO,
            send,
        }
    }

    /// Lets a tenth of a second pass, and gives how long the present send has waited for its receipt.
    fn step(&mut self) -> Duration {
        let Self { bench, reads, send, .. } = self;
        let has_receipt = bench.executed.iter().rev().take(2).any(|hash| *hash == send.0.hash);
        if has_receipt {
            *send = (sign(0, send.0.nonce() + 1, LOTTERY, 1), bench.now);
        }
        let is_refused = bench.refused.pop().is_some();
        assert!(
            !is_refused || bench.now - self.offered >= Duration::from_millis(600),
            "refused before its deadline"
        );
        if has_receipt || is_refused {
            let transactions = vec![Pending::new(send.0.clone(), 0, bench.now)];
            bench.sequencer.handle(Input::Submitted { epoch: 1, transactions }, bench.now);
            self.offered = bench.now;
        }
        assert!(bench.now - self.offered < Duration::from_secs(2), "a send has no outcome");
        for _ in 0..10 {
            bench.now += Duration::from_millis(10);
            bench.sequencer.handle(Input::Time(Clock { time: self.age, read_at: bench.now }), bench.now);
            while let Some((_, read)) = reads.pop_front_if(|(due, _)| *due <= bench.now) {
                bench.perform(read);
            }
            bench.sequencer.step(bench.now);
            bench.sequencer.fetch(bench.now);
            for effect in bench.sequencer.take_effects() {
                match &effect {
                    Effect::Fetch { keys, .. }
                        if keys.iter().any(|key| matches!(key.1, Key::Storage(..))) =>
                    {
                        reads.push_back((bench.now + self.round, effect))
                    }
                    _ => bench.perform(effect),
                }
            }
        }
        bench.now - send.1
    }

    /// Goes on for so long, or to the end of the redo, and gives the longest wait of a send.
    fn run_for(&mut self, seconds: u32) -> Duration {
        let waits = (0..10 * seconds).map_while(|_| (!self.bench.is_redone()).then(|| self.step()));
        waits.max().unwrap()
    }

    fn is_won(&self) -> bool {
        self.bench.is_redone() && self.bench.executed.contains(&self.owed)
    }
}

#[test]
fn resends_get_through_after_the_longest_solo_and_nothing_is_dropped() {
    // No solo is long enough for eight such rounds.
    let mut contest = Contest::new(Duration::from_secs(2));
    let longest = contest.run_for(400);
    assert!(!contest.bench.is_redone());
    assert!((6.0..7.0).contains(&longest.as_secs_f64()), "a send waited {longest:?}");
    let stalled = Overload::RedoStalled.retry_in(Duration::from_secs(1));
    assert!(contest.bench.refusals.iter().all(|it| *it == stalled), "{:?}", contest.bench.refusals);

    contest.round = Duration::from_millis(500);
    contest.run_for(40);
    assert!(contest.is_won());
}

#[test]
fn a_solo_goes_on_when_the_slot_has_grown_too_old_for_the_sends_that_wait() {
    // The solo of 3.2 s is the first that is long enough, and so the first in which a send waits for 2 s.
    let mut contest = Contest::new(Duration::from_millis(350));
    assert!((0..1_000).any(|_| contest.step() > Duration::from_secs(2)) && !contest.bench.is_redone());
    contest.age = Duration::from_secs(14);
    contest.run_for(2);
    assert!(contest.is_won());
}

#[test]
fn a_competing_transactions_solo_does_not_put_off_the_seal_that_it_needs() {
    let (mut bench, first) = (Bench { commits: true, state, ..Bench::new() }, call(10, 0, CHASER));
    bench.take_over();
    bench.reorg_with(RedoSource::Competing(first.raw.clone()));
    bench.survey(&first);
    bench.load(&first);
    // Its first solo has just begun. It is new, so it may not run under an old timestamp.
    bench.run_for(0.2);
    assert_eq!(bench.seals, 0);
    bench.handle(Input::Time(Clock { time: Duration::from_secs(14), read_at: bench.now }));
    assert_eq!(bench.seals, 1);
}
