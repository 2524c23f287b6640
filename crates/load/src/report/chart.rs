//! Rate and wait over time, drawn for a terminal.

use super::{Report, Second};
use std::fmt::Write;

const WIDTH: usize = 60;
const BLOCKS: [char; 9] = [' ', '▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
/// One row for each factor of ten, from 1 ms.
const WAIT_ROWS: [&str; 4] = ["10 ms", "100 ms", "1 s", "10 s"];
const RATE_ROWS: usize = 4;

impl Report {
    /// Receipts a second and the p99 wait, with each fault's number under the moment that it began.
    pub fn chart(&self) -> String {
        let seconds = &self.series[..self.series.len().min(self.seconds.ceil() as usize)];
        let per_column = seconds.len().div_ceil(WIDTH).max(1);
        let stretch = (WIDTH / seconds.len().max(1)).clamp(1, 4);
        let columns = |value: &dyn Fn(&[Second]) -> f64| -> Vec<f64> {
            seconds.chunks(per_column).flat_map(|chunk| std::iter::repeat_n(value(chunk), stretch)).collect()
        };
        let rates = columns(&|chunk| {
            chunk.iter().map(|second| second.receipts as f64).sum::<f64>() / chunk.len() as f64
        });
        let waits = columns(&|chunk| chunk.iter().map(|second| second.p99_ms).fold(1.0, f64::max).log10());
        let rate_step = rates.iter().copied().fold(1.0, f64::max) / RATE_ROWS as f64;

        let mut chart = String::from("receipts a second\n");
        for row in (0..RATE_ROWS).rev() {
            let label = format!("{:.0}", rate_step * (row + 1) as f64);
            draw_row(&mut chart, &label, rates.iter().map(|rate| rate / rate_step - row as f64));
        }
        chart += "p99 wait (▒ where over 1% were refused or unanswered)\n";
        for (row, label) in WAIT_ROWS.iter().enumerate().rev() {
            draw_row(&mut chart, label, waits.iter().map(|wait| wait - row as f64));
        }
        let mut axis = vec!['─'; rates.len()];
        for (fault, mark) in self.faults.iter().zip(Self::fault_marks()) {
            if let Some(cell) = axis.get_mut((fault.at_s * stretch as f64) as usize / per_column) {
                *cell = mark;
            }
        }
        let _ = writeln!(chart, "{:>8} └{} {} s", "0", String::from_iter(axis), seconds.len());
        chart
    }

    pub(super) fn fault_marks() -> impl Iterator<Item = char> {
        ('1'..='9').chain('a'..='z').cycle()
    }
}

/// Each of `fills` says how much of its cell is covered, where 1 is all of it.
fn draw_row(chart: &mut String, label: &str, fills: impl Iterator<Item = f64>) {
    let cell = |fill: f64| {
        if fill.is_infinite() { '▒' } else { BLOCKS[(fill.clamp(0.0, 1.0) * 8.0).round() as usize] }
    };
    let _ = writeln!(chart, "{label:>8} │{}", fills.map(cell).collect::<String>().trim_end());
}
