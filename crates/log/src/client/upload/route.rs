//! Whether a body of middling size goes whole or in thirds.
//!
//! Thirds are sooner where a connection is slow, but they wait for nine links instead of three, and take more messages.
//! No constant suits both kinds of network, so the builder times both.

use std::time::Duration;

/// One body in this many goes the other way, to keep its mean current. It shares no factor with the usual counts of nodes.
const TRIAL_PERIOD: u32 = 17;
/// The weight of each new sample.
const WEIGHT: f64 = 1.0 / 16.0;
/// A sample counts for at most this many means, since a fault says little of either way.
const OUTLIER: u32 = 4;
/// Thirds must save this much to be worth their messages.
const LEAST_GAIN: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Route {
    Whole,
    Thirds,
}

#[derive(Default)]
pub(super) struct Routes {
    /// How long recent uploads took, by route.
    means: [Option<Duration>; 2],
    since_trial: u32,
}

impl Routes {
    pub fn choose(&mut self) -> Route {
        self.since_trial = (self.since_trial + 1) % TRIAL_PERIOD;
        let thirds_win = matches!(self.means, [Some(whole), Some(thirds)] if thirds + LEAST_GAIN < whole);
        if thirds_win != (self.since_trial == 0) { Route::Thirds } else { Route::Whole }
    }

    pub fn note(&mut self, route: Route, took: Duration) {
        let mean = self.means[route as usize].get_or_insert(took);
        *mean = mean.mul_f64(1.0 - WEIGHT) + took.min(OUTLIER * LEAST_GAIN.max(*mean)).mul_f64(WEIGHT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nearly_all_bodies_take_the_sooner_route_as_the_network_changes() {
        let mut routes = Routes::default();
        let mut in_thirds = |micros: [u64; 2]| {
            let mut upload = || {
                let route = routes.choose();
                routes.note(route, Duration::from_micros(micros[route as usize]));
                route
            };
            (0..1_000).for_each(|_| _ = upload());
            (0..170).filter(|_| upload() == Route::Thirds).count()
        };
        let networks = [[2_500, 2_000], [13_000, 9_000], [20_000, 28_000], [13_000, 9_000]];
        assert_eq!(networks.map(&mut in_thirds), [10, 160, 10, 160]);
    }
}
