//! Every order of events for one transaction's copies on two gateways.
//!
//! Requests, refusals, takeovers, skips and restarts may come any number of times. There are up to two reorgs.

use super::{Answer, Followed, Method, Origin, Sighting, answer, origin};
use std::collections::{HashSet, VecDeque};

const REORGS: u8 = 2;
/// Stands for two requests or more.
const MANY: u8 = 2;

const TWO_SUCCEED: &str = "two requests succeed";
const NONE_SUCCEEDS: &str = "no request succeeds";
const DENIED: &str = "the copy that ran is denied";

type Rule = fn(Sighting, Followed) -> Option<Origin>;

#[derive(Clone, Copy)]
struct Setting {
    rule: Rule,
    /// A gateway that only sends is given a frame's entry only if the builder had its copy.
    only_sends: [bool; 2],
    /// Gateways skip frames and restart.
    has_gaps: bool,
    /// A competitor takes the nonce, and a later reorg frees it.
    has_drops: bool,
}

/// Who handed the builder a copy. `None` is a run of a gateway that has ended.
type Submitter = Option<usize>;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Fate {
    Unused,
    Executed,
    Revoked,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Gateway {
    /// The frames that ran the transaction and that it has yet to pass, as it will see them, if at all.
    unread: Vec<Option<Sighting>>,
    saw_it_run: bool,
    copy: Option<Held>,
    /// Its copy ran after all requests had left.
    is_unclaimed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Held {
    requests: u8,
    way: Way,
    has_gap: bool,
    /// The truth, which the gateway does not see: the transaction first ran as this copy.
    ran: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Way {
    Queued,
    Forwarded,
    /// The gateway hears that once it has passed so many more frames.
    Refused(usize),
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct World {
    fate: Fate,
    pool: Vec<Submitter>,
    gateways: [Gateway; 2],
    reorgs: u8,
    has_succeeded: bool,
}

type Step = Result<World, &'static str>;

impl World {
    fn after(&self, change: impl FnOnce(&mut Self) -> Result<(), &'static str>) -> Step {
        let mut next = self.clone();
        change(&mut next).map(|()| next)
    }

    fn then(&self, change: impl FnOnce(&mut Self)) -> Step {
        let mut next = self.clone();
        change(&mut next);
        Ok(next)
    }

    fn copy(&mut self, gateway: usize) -> &mut Held {
        self.gateways[gateway].copy.as_mut().expect("it holds one")
    }

    /// Answers one request, by either method without `resend`, whether or not its receipt could be confirmed.
    fn tell(&mut self, origin: Origin, ran: bool) -> Result<(), &'static str> {
        let mut looks_paid = false;
        for method in [Method::Plain, Method::Sync] {
            for stands in [false, true] {
                match answer(method, origin, stands) {
                    Answer::Duplicate | Answer::NoEffect if ran => return Err(DENIED),
                    Answer::Success => looks_paid = true,
                    Answer::Doubt => looks_paid |= method == Method::Sync,
                    Answer::Duplicate | Answer::NoEffect | Answer::DoubtAtTimeout => {}
                }
            }
        }
        if looks_paid && std::mem::replace(&mut self.has_succeeded, true) {
            return Err(TWO_SUCCEED);
        }
        Ok(())
    }

    fn end(&mut self, gateway: usize, origin: Origin) -> Result<(), &'static str> {
        let held = self.gateways[gateway].copy.take().expect("it holds one");
        if held.ran && !held.has_gap && origin != Origin::Here {
            return Err(NONE_SUCCEEDS);
        }
        self.gateways[gateway].is_unclaimed |= held.requests == 0 && origin == Origin::Here;
        let told = [(origin, held.ran), (Origin::Elsewhere, false)];
        told.into_iter().take(held.requests.into()).try_for_each(|(origin, ran)| self.tell(origin, ran))
    }

    fn see(&mut self, rule: Rule, gateway: usize, sighting: Sighting) -> Result<(), &'static str> {
        let Gateway { saw_it_run, copy: Some(Held { has_gap, .. }), .. } = self.gateways[gateway] else {
            return Ok(());
        };
        rule(sighting, Followed { saw_it_run, has_gap }).map_or(Ok(()), |origin| self.end(gateway, origin))
    }

    fn refuse_pool(&mut self) {
        for gateway in std::mem::take(&mut self.pool).into_iter().flatten() {
            let Gateway { unread, copy, .. } = &mut self.gateways[gateway];
            if let Some(held @ Held { way: Way::Forwarded, .. }) = copy {
                held.way = Way::Refused(unread.len());
            }
        }
    }

    /// Commits a frame with these origins. A redo's has none.
    fn run(&mut self, setting: Setting, submitters: &[Submitter]) {
        self.fate = Fate::Executed;
        for (place, gateway) in self.gateways.iter_mut().enumerate() {
            let sighting = match submitters.first() {
                Some(first) if *first == Some(place) => Sighting::NamedUs,
                Some(_) => Sighting::NamedOther,
                None => Sighting::Unnamed,
            };
            let is_given = !setting.only_sends[place] || submitters.contains(&Some(place));
            gateway.unread.push(is_given.then_some(sighting));
            if let Some(held @ Held { way: Way::Forwarded, .. }) = &mut gateway.copy {
                held.ran |= self.reorgs == 0 && sighting == Sighting::NamedUs;
            }
        }
    }

    fn pass_frame(&mut self, gateway: usize) {
        let Gateway { unread, copy, .. } = &mut self.gateways[gateway];
        unread.remove(0);
        if let Some(Held { way: Way::Refused(after), .. }) = copy {
            *after = after.saturating_sub(1);
        }
    }

    fn network_steps(&self, setting: Setting, steps: &mut Vec<Step>) {
        if !self.pool.is_empty() {
            steps.push(self.then(Self::refuse_pool));
        }
        match self.fate {
            Fate::Unused if !self.pool.is_empty() => steps.push(self.then(|next| {
                next.pool.clear();
                next.run(setting, &self.pool);
            })),
            Fate::Executed if self.reorgs < REORGS => {
                steps.push(self.then(|next| (next.fate, next.reorgs) = (Fate::Revoked, self.reorgs + 1)));
            }
            Fate::Revoked => {
                steps.push(self.then(|next| next.run(setting, &[])));
                steps.extend(setting.has_drops.then(|| self.then(|next| next.fate = Fate::Unused)));
            }
            Fate::Unused | Fate::Executed => {}
        }
        // A takeover.
        steps.push(self.then(|next| next.pool.clear()));
    }

    fn request_steps(&self, gateway: usize, steps: &mut Vec<Step>) {
        // One is turned away, or finds the transaction in the history.
        steps.push(self.after(|next| next.tell(Origin::Elsewhere, false)));
        if self.gateways[gateway].is_unclaimed {
            steps.push(self.after(|next| {
                next.gateways[gateway].is_unclaimed = false;
                next.tell(Origin::Here, false)
            }));
        }
        let Some(held) = self.gateways[gateway].copy else {
            let new = Held { requests: 1, way: Way::Queued, has_gap: false, ran: false };
            return steps.push(self.then(|next| next.gateways[gateway].copy = Some(new)));
        };
        steps.push(self.then(|next| next.copy(gateway).requests = MANY.min(held.requests + 1)));
        if held.requests > 0 {
            // One times out.
            steps.push(self.after(|next| {
                next.copy(gateway).requests -= 1;
                next.tell(Origin::Unknown, held.ran)
            }));
        }
    }

    fn copy_steps(&self, setting: Setting, gateway: usize, steps: &mut Vec<Step>) {
        let Gateway { ref unread, copy: Some(held), .. } = self.gateways[gateway] else { return };
        // It goes to a new builder only once every frame of the old one has been passed.
        if held.way == Way::Queued || (unread.is_empty() && !self.pool.contains(&Some(gateway))) {
            steps.push(self.then(|next| {
                next.copy(gateway).way = Way::Forwarded;
                next.pool.extend((!self.pool.contains(&Some(gateway))).then_some(Some(gateway)));
            }));
        }
        if held.way == Way::Refused(0) {
            let origin = if held.has_gap { Origin::Unknown } else { Origin::Elsewhere };
            steps.push(self.after(|next| next.end(gateway, origin)));
        }
        if held.way != Way::Queued && self.fate == Fate::Executed {
            steps.push(self.after(|next| next.see(setting.rule, gateway, Sighting::History)));
        }
        // The gateway gives it up, though the builder may still have it.
        steps.push(self.after(|next| {
            next.copy(gateway).has_gap = true;
            next.end(gateway, Origin::Unknown)
        }));
    }

    fn follower_steps(&self, setting: Setting, gateway: usize, steps: &mut Vec<Step>) {
        let pass = |next: &mut Self, sighting: Option<Sighting>| {
            sighting.map_or(Ok(()), |sighting| next.see(setting.rule, gateway, sighting))?;
            next.gateways[gateway].saw_it_run = true;
            next.pass_frame(gateway);
            Ok(())
        };
        let open_gap = |next: &mut Self| {
            next.gateways[gateway].copy.iter_mut().for_each(|it| it.has_gap = it.way != Way::Queued);
        };
        let is_full = !setting.only_sends[gateway];
        if let Some(sighting) = self.gateways[gateway].unread.first() {
            steps.push(self.after(|next| pass(next, *sighting)));
            if setting.has_gaps {
                steps.push(self.after(|next| {
                    open_gap(next);
                    pass(next, is_full.then_some(Sighting::Unnamed))
                }));
                steps.push(self.then(|next| {
                    open_gap(next);
                    next.pass_frame(gateway);
                }));
            }
        }
        if setting.has_gaps {
            steps.push(self.then(open_gap));
            steps.push(self.then(|next| {
                next.gateways[gateway] = Gateway::default();
                next.pool.iter_mut().for_each(|it| _ = it.take_if(|it| *it == gateway));
                // Of those that have ended, only the first can matter.
                let mut places = 0..;
                next.pool.retain(|it| places.next() == Some(0) || it.is_some());
            }));
        }
    }
}

/// The number of states, or the first promise that one breaks.
fn explore(setting: Setting) -> Result<usize, &'static str> {
    let (pool, gateways, reorgs, has_succeeded) = Default::default();
    let start = World { fate: Fate::Unused, pool, gateways, reorgs, has_succeeded };
    let (mut seen, mut open, mut steps) =
        (HashSet::from([start.clone()]), VecDeque::from([start]), Vec::new());
    while let Some(world) = open.pop_front() {
        world.network_steps(setting, &mut steps);
        for gateway in 0..2 {
            world.request_steps(gateway, &mut steps);
            world.copy_steps(setting, gateway, &mut steps);
            world.follower_steps(setting, gateway, &mut steps);
        }
        for next in steps.drain(..) {
            let next = next?;
            if !seen.contains(&next) {
                seen.insert(next.clone());
                open.push_back(next);
            }
        }
    }
    Ok(seen.len())
}

const GAPS: Setting = Setting { rule: origin, only_sends: [false, true], has_gaps: true, has_drops: false };
const DROPS: Setting = Setting { has_gaps: false, has_drops: true, ..GAPS };

fn holds_on_both_kinds_of_gateway(setting: Setting) {
    for only_sends in [[false; 2], [false, true], [true; 2]] {
        println!("{} states", explore(Setting { only_sends, ..setting }).unwrap());
    }
}

#[test]
fn one_request_succeeds_through_skipped_frames_restarts_and_redos() {
    holds_on_both_kinds_of_gateway(GAPS);
}

#[test]
fn one_request_succeeds_though_a_dropped_transaction_runs_again() {
    holds_on_both_kinds_of_gateway(DROPS);
}

#[test]
fn each_part_of_the_rule_is_needed() {
    let wrong: [(_, Rule, _); 5] = [
        (DROPS, |seen, it| origin(seen, Followed { saw_it_run: false, ..it }), TWO_SUCCEED),
        (GAPS, |seen, it| if it.has_gap { Some(Origin::Here) } else { origin(seen, it) }, TWO_SUCCEED),
        (GAPS, |seen, it| origin(seen, Followed { has_gap: false, ..it }), DENIED),
        (GAPS, |seen, it| origin(seen, it).or(Some(Origin::Elsewhere)), NONE_SUCCEEDS),
        (GAPS, |seen, it| origin(seen, Followed { saw_it_run: it.saw_it_run || it.has_gap, ..it }), DENIED),
    ];
    for (setting, rule, broken) in wrong {
        assert_eq!(explore(Setting { rule, ..setting }), Err(broken));
    }
}

#[test]
#[should_panic(expected = "the copy that ran is denied")]
fn known_n1425_a_dropped_transaction_may_run_again_though_a_gateway_missed_its_first_run() {
    explore(Setting { has_drops: true, ..GAPS }).unwrap();
}
