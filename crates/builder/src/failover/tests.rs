use super::*;

const FOR_EVER: Option<Duration> = Some(Duration::from_secs(3600));
const GONE: Option<Sign> = Some(Sign::Gone);

fn failover(name: &str) -> Failover {
    Failover::new(name.into(), ["a", "b", "c"].map(String::from).into())
}

fn following(holder: Option<&str>, now: Instant) -> Standing {
    let lease = Some(Lease { epoch: 7, holder: holder.map(String::from) });
    Standing { lease, building: false, is_warm: true, index: 0, stepped: now, waiting_since: None }
}

/// The least silence after which this builder takes over.
fn patience(failover: &Failover, standing: &Standing) -> Duration {
    patience_after(None, failover, standing)
}

fn patience_after(sign: Option<Sign>, failover: &Failover, standing: &Standing) -> Duration {
    let takes_over = |silence: &Duration| {
        failover.epoch_to_succeed(standing, Some(*silence), sign, standing.stepped) == Some(7)
    };
    (0..10_000).map(Duration::from_millis).find(takes_over).unwrap()
}

#[test]
fn standbys_take_over_in_turn_and_a_restarted_holder_first() {
    let standing = following(Some("b"), Instant::now());
    let patiences = ["a", "b", "c"].map(|name| patience(&failover(name), &standing));
    assert_eq!(patiences, [SILENCE, OWN_SILENCE, SILENCE + STAGGER]);
}

#[test]
fn a_standby_waits_less_for_a_builder_that_it_finds_silent_and_not_for_one_that_is_gone() {
    let standing = following(Some("b"), Instant::now());
    let patiences = |sign| ["a", "c"].map(|name| patience_after(Some(sign), &failover(name), &standing));
    assert_eq!(patiences(Sign::Silent), [SECONDED_SILENCE, SECONDED_SILENCE + STAGGER]);
    assert_eq!(patiences(Sign::Gone), [Duration::ZERO, STAGGER]);
}

#[test]
fn a_fenced_builder_lets_the_others_go_first() {
    let (mut fenced, mut other) = (failover("a"), failover("c"));
    let previous = Lease { epoch: 6, holder: Some("a".into()) };
    [&mut fenced, &mut other].into_iter().for_each(|builder| builder.fenced(&previous, 7));
    let standing = following(None, Instant::now());
    assert!(patience(&other, &standing) < patience(&fenced, &standing));
}

#[test]
fn nobody_takes_over_without_a_leader_or_a_sound_view() {
    let (standby, now) = (failover("a"), Instant::now());
    let sound = following(Some("b"), now);
    assert_eq!(standby.epoch_to_succeed(&sound, FOR_EVER, GONE, now), Some(7));
    assert_eq!(standby.epoch_to_succeed(&sound, None, GONE, now), None);
    assert_eq!(standby.epoch_to_succeed(&sound, FOR_EVER, GONE, now + WEDGED), None);
    assert_eq!(standby.epoch_to_succeed(&Standing { lease: None, ..sound }, FOR_EVER, GONE, now), None);
}

#[test]
fn heartbeats_stop_when_execution_or_publishing_is_wedged() {
    let now = Instant::now();
    let building = Standing { building: true, waiting_since: Some(now), ..following(Some("a"), now) };
    assert!(is_healthy(&building, now + WEDGED / 2));
    assert!(!is_healthy(&building, now + WEDGED));
    assert!(!is_healthy(&Standing { stepped: now + UNCONFIRMED, ..building }, now + UNCONFIRMED));
}

#[test]
fn a_worker_that_is_still_spending_gas_keeps_the_heartbeats_going() {
    let (began, mut shown) = (Instant::now(), following(Some("a"), Instant::now() + 2 * WEDGED));
    shown.update(Standing { index: 1, ..following(Some("a"), began) });
    assert!(shown.index == 1 && is_healthy(&shown, began + 2 * WEDGED));
    assert!(!is_healthy(&shown, began + 4 * WEDGED));
}
