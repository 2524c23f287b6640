//! A node's metrics, from Prometheus's text format.

use std::collections::BTreeMap;

/// Each series' value, by its name and labels.
#[derive(Default)]
pub struct Scrape(BTreeMap<String, f64>);

impl Scrape {
    pub fn parse(text: &str) -> Self {
        let samples =
            text.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.rsplit_once(' '));
        Self(samples.filter_map(|(series, value)| Some((series.into(), value.parse().ok()?))).collect())
    }

    /// The sum of a counter's series.
    pub fn counter(&self, name: &str) -> f64 {
        let named = self.0.iter().filter(|(series, _)| series.split('{').next() == Some(name));
        named.map(|(_, value)| value).sum()
    }

    /// Each series of a counter that has one label, by that label's value.
    pub fn by_label(&self, name: &str) -> impl Iterator<Item = (&str, f64)> {
        self.0.iter().filter_map(move |(series, value)| {
            Some((series.strip_prefix(name)?.strip_prefix('{')?.split('"').nth(1)?, *value))
        })
    }

    /// The mean seconds of each timer that has run since `earlier`, by a short name such as `builder_stage.commit`.
    pub fn means_since(&self, earlier: &Self) -> impl Iterator<Item = (String, f64)> {
        let growth = |series: &str| Some(self.0.get(series)? - earlier.0.get(series).unwrap_or(&0.0));
        self.0.keys().filter_map(move |series| {
            let (name, labels) = series.split_once("_seconds_sum")?;
            let count = growth(&format!("{name}_seconds_count{labels}")).filter(|count| *count > 0.0)?;
            let seconds = growth(series).filter(|seconds| *seconds >= 0.0)?;
            let name = [name.trim_start_matches("flotilla_")].into_iter();
            let values = labels.split('"').skip(1).step_by(2);
            Some((Vec::from_iter(name.chain(values)).join("."), seconds / count))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn timer(name: &str, labels: &str, seconds: f64, count: u32) -> String {
        format!(
            "flotilla_{name}_seconds_sum{labels} {seconds}\nflotilla_{name}_seconds_count{labels} {count}\n"
        )
    }

    #[test]
    fn means_cover_only_what_ran_between_two_scrapes() {
        let (commit, idle) = ("{stage=\"commit\"}", timer("idle", "", 5.0, 5));
        let earlier = [timer("stage", commit, 9.0, 10), timer("restarted", "", 9.0, 9), idle.clone()];
        let later = [
            timer("stage", commit, 10.0, 14),
            timer("restarted", "", 1.0, 1),
            idle,
            timer("new", "", 6.0, 2),
        ];
        let [earlier, later] = [earlier.concat(), later.concat()].map(|text| Scrape::parse(&text));
        let means = Vec::from_iter(later.means_since(&earlier));
        assert_eq!(means, [("new".into(), 3.0), ("stage.commit".into(), 0.25)]);
    }

    #[test]
    fn a_counter_sums_its_own_series() {
        let scrape = Scrape::parse("# TYPE a counter\na{x=\"1\"} 2\na{x=\"2\"} 3\nab 7\n");
        assert_eq!(scrape.counter("a"), 5.0);
        assert_eq!(Vec::from_iter(scrape.by_label("a")), [("1", 2.0), ("2", 3.0)]);
    }
}
