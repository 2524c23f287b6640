//! Shares a block's segments between its owner and some helpers. Each takes the next when it has room, so a busy
//! helper takes few.

use futures::{
    FutureExt,
    future::{FusedFuture, join_all, pending, try_join_all},
};
use parking_lot::Mutex;
use std::{collections::BTreeSet, time::Duration};
use tokio::time::{Instant, timeout};

/// An owner with nothing left to do waits for its helpers this long, plus the time of its own slowest segment.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);

/// Succeeds only if each segment passed `verify`, or was accepted by a helper through `lend`. A helper that does not
/// accept one gets no more, and that segment goes back among the rest. So does one that is overdue.
/// So only `verify` can find a fault.
///
/// `own` segments are verified at once. A helper that is listed several times is lent as many at once.
pub(crate) async fn spread<S: Clone, H, E, V, L>(
    segments: Vec<S>,
    (own, verify): (usize, impl Fn(S) -> V),
    (helpers, lend): (Vec<H>, impl Fn(&H, S) -> L),
) -> Result<(), E>
where
    V: Future<Output = Result<(), E>>,
    L: Future<Output = bool>,
{
    let (waiting, lent) = (Mutex::new(Vec::from_iter(0..segments.len())), Mutex::new(BTreeSet::new()));
    let longest = Mutex::new(Duration::ZERO);
    let next = || waiting.lock().pop();
    let work = || async {
        while let Some(place) = next() {
            let began = Instant::now();
            verify(segments[place].clone()).await?;
            let mut longest = longest.lock();
            *longest = began.elapsed().max(*longest);
        }
        Ok(())
    };
    let (segments, waiting, lent, lend) = (&segments, &waiting, &lent, &lend);
    let help = |helper: H| async move {
        while let Some(place) = next() {
            lent.lock().insert(place);
            let is_accepted = lend(&helper, segments[place].clone()).await;
            lent.lock().remove(&place);
            if !is_accepted {
                return waiting.lock().push(place);
            }
        }
    };
    let work_all = || try_join_all((0..own.max(1)).map(|_| work()));
    let mut helping = Box::pin(join_all(helpers.into_iter().map(help)).map(drop).fuse());
    tokio::select! {
        biased;
        worked = work_all() => worked?,
        never = (&mut helping).then(|()| pending()) => never,
    };
    if !helping.is_terminated() {
        let patience = LEAST_PATIENCE + *longest.lock();
        _ = timeout(patience, &mut helping).await;
    }
    drop(helping);
    waiting.lock().extend(lent.lock().iter());
    work_all().await.map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;
    use tokio::time::{Instant, sleep};

    #[derive(Clone, Copy)]
    enum Helper {
        Sound,
        /// Its call runs out of time.
        Silent,
        Refusing,
    }

    /// Gives the segments that passed, and how many seconds that took. Each takes one.
    async fn run(helpers: Vec<Helper>, false_one: Option<u32>) -> Result<(Vec<u32>, u64), u32> {
        let (began, passed) = (Instant::now(), &Mutex::new(Vec::new()));
        let verify = |segment| async move {
            sleep(Duration::from_secs(1)).await;
            (Some(segment) != false_one).then(|| passed.lock().push(segment)).ok_or(segment)
        };
        let lend = |&helper: &Helper, segment| async move {
            match helper {
                Helper::Sound => return verify(segment).await.is_ok(),
                Helper::Silent => sleep(Duration::from_secs(20)).await,
                Helper::Refusing => {}
            }
            false
        };
        spread(Vec::from_iter(0..12), (1, verify), (helpers, lend)).await?;
        passed.lock().sort_unstable();
        Ok((passed.lock().clone(), began.elapsed().as_secs()))
    }

    #[tokio::test(start_paused = true)]
    async fn each_segment_passes_once_whatever_the_helpers_do() {
        use Helper::*;
        let cases = [(vec![], 12), (vec![Sound; 3], 3), (vec![Refusing, Sound], 6), (vec![Silent, Sound], 8)];
        for (helpers, seconds) in cases {
            assert_eq!(run(helpers, None).await, Ok((Vec::from_iter(0..12), seconds)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_false_segment_is_found_whoever_takes_it_first() {
        for false_one in 0..12 {
            assert_eq!(run(vec![Helper::Sound, Helper::Silent], Some(false_one)).await, Err(false_one));
        }
    }
}
