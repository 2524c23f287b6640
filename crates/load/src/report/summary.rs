//! The report for a reader. The headline comes last.

use super::{Bystanders, Percentiles, ReadersReport, Report, SlowRequest, Window};
use std::{
    collections::BTreeMap,
    fmt::{self, Display, Formatter},
};

/// A run of at least this many windows gets a table, in which neighbours are merged to at most `TABLE_ROWS`.
const TABLE_FROM: usize = 6;
const TABLE_ROWS: usize = 15;
const SLOWEST_SHOWN: usize = 3;

struct Millis(f64);

impl Display for Millis {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self.0 {
            ms if ms.is_infinite() => f.pad("never"),
            ms if ms >= 1e3 => f.pad(&format!("{:.2} s", ms / 1e3)),
            ms => f.pad(&format!("{ms:.1} ms")),
        }
    }
}

impl Display for Percentiles {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let [p50, p99, p999, max] = [self.p50, self.p99, self.p999, self.max].map(Millis);
        write!(f, "p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}")
    }
}

fn counts(by_name: &BTreeMap<String, u64>) -> String {
    by_name.iter().map(|(name, count)| format!("{count} {name}")).collect::<Vec<_>>().join(", ")
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.write_windows(f)?;
        self.write_faults(f)?;
        self.write_overload(f)?;
        self.write_priority(f)?;
        self.write_costs(f)?;
        for (class, report) in self.classes.iter().filter(|(_, report)| report.sent > 0) {
            let (class, p99) = (format!("{class:?}").to_lowercase(), Millis(report.p99_ms));
            writeln!(
                f,
                "{class:<12}{:.0} final tx/s, p99 {p99}, {} refused",
                report.final_tps, report.refused
            )?;
        }
        let Self {
            sent, succeeded, reverted, unplanned_reverts, refused, unanswered, unfinal, revoked, ..
        } = self;
        writeln!(
            f,
            "sent        {sent}: {succeeded} succeeded, {reverted} reverted ({unplanned_reverts} unplanned), {revoked} revoked"
        )?;
        if refused + unanswered + unfinal > 0 {
            writeln!(
                f,
                "not served  {unanswered} unanswered, {unfinal} not final, {refused} refused [{}]",
                counts(&self.refusals)
            )?;
        }
        if *refused > 0 {
            writeln!(f, "refusal     {}", self.refusal_ms)?;
        }
        if !self.refusal_reasons.is_empty() {
            writeln!(f, "overloaded  {}", counts(&self.refusal_reasons))?;
        }
        writeln!(f, "outcome     {}", self.outcome_ms)?;
        if let Some(Bystanders { sent, worst_window_p99_ms, refused }) = self.bystanders {
            writeln!(f, "bystanders  {sent}: {refused} refused, worst p99 {}", Millis(worst_window_p99_ms))?;
        }
        if let Some(readers) = self.readers {
            let ReadersReport { reads_per_s, read_ms, push_ms, sockets, unfinished_sockets, .. } = readers;
            writeln!(f, "reads       {reads_per_s:.0} a second, {read_ms}")?;
            writeln!(f, "feeds       {sockets} sockets, {unfinished_sockets} unfinished, {push_ms}")?;
        }
        writeln!(f, "send lag    {}", self.send_lag_ms)?;
        writeln!(f, "receipt     {}", self.receipt_ms)?;
        self.write_slowest(f)?;
        let (worst, steady) = (Millis(self.worst_window_p99_ms), Millis(self.worst_steady_p99_ms));
        writeln!(
            f,
            "worst p99   {worst} in any 10 s; {steady} in any class after {} s of warm-up",
            self.warm_up_s
        )?;
        writeln!(
            f,
            "final       {}; verifiers at most {} slots behind",
            self.final_ms, self.verifier_lag_slots_max
        )?;
        match &self.missed_conditions()[..] {
            [] if !self.faults.is_empty() => {
                let slowest = Millis(self.faults.iter().map(|fault| fault.recovered_ms).fold(0.0, f64::max));
                writeln!(
                    f,
                    "conditions  waits not judged; recovered from every fault, the slowest in {slowest}"
                )?
            }
            [] => writeln!(f, "conditions  held for {:.0} s", self.seconds)?,
            missed => writeln!(f, "conditions  NOT held: {}", missed.join("; "))?,
        }
        let (name, gas) = (&self.workload, self.gas_per_s / 1e6);
        write!(
            f,
            "{name}: {:.0} final tx/s of {:.0} offered, {gas:.0} Mgas/s, ",
            self.final_tps, self.offered_tps
        )?;
        write!(f, "p99 receipt {}, ", Millis(self.receipt_ms.p99))?;
        match self.violations {
            Some(violations) => write!(f, "{violations} violations"),
            None => write!(f, "not checked"),
        }
    }
}

impl Report {
    /// Each row has the mean rate of its windows, their refusals, and the worst of everything else.
    fn write_windows(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if self.windows.len() < TABLE_FROM {
            return Ok(());
        }
        writeln!(f, "    from  final tx/s   refused       p50       p99  lag  largest nodes, MiB")?;
        for row in self.windows.chunks(self.windows.len().div_ceil(TABLE_ROWS)) {
            let worst = |of: fn(&Window) -> f64| row.iter().map(of).fold(0.0, f64::max);
            let rate = row.iter().map(|window| window.final_tps).sum::<f64>() / row.len() as f64;
            let refused: u64 = row.iter().map(|window| window.refused).sum();
            let (p50, p99) = (Millis(worst(|window| window.p50_ms)), Millis(worst(|window| window.p99_ms)));
            let lag = worst(|window| window.verifier_lag_slots as f64);
            write!(f, "{:>6} s{rate:>12.0}{refused:>10}{p50:>10}{p99:>10}{lag:>5} ", row[0].start_s)?;
            for role in row[0].memory_mib.keys() {
                let most = row.iter().filter_map(|window| window.memory_mib.get(role)).max();
                write!(f, " {role} {}", most.unwrap_or(&0))?;
            }
            writeln!(f)?;
        }
        writeln!(f)
    }

    fn write_slowest(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let describe = |SlowRequest { wait_ms, scheduled_s, chain, gateway, .. }: &SlowRequest| {
            format!("{} at {scheduled_s:.2} s (chain {chain}, gateway {gateway})", Millis(*wait_ms))
        };
        let slowest: Vec<_> = self.slowest.iter().take(SLOWEST_SHOWN).map(describe).collect();
        if slowest.is_empty() { Ok(()) } else { writeln!(f, "slowest     {}", slowest.join(", ")) }
    }

    fn write_faults(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.faults.iter().zip(Self::fault_marks()).try_for_each(|(fault, mark)| {
            let what = format!("{} {}", fault.kind, fault.target);
            let (gap, recovered) = (Millis(fault.receipt_gap_ms), Millis(fault.recovered_ms));
            write!(f, "fault {mark}     {} at {:.1} s: ", what.trim_end(), fault.at_s)?;
            write!(f, "first receipt {gap}, ")?;
            if fault.redone_ms > 0.0 {
                write!(f, "redone {}, ", Millis(fault.redone_ms))?;
            }
            writeln!(f, "recovered {recovered}, {} revoked", fault.revoked)
        })
    }

    /// Only for a run that was overloaded by its own traffic, where the figures for the whole run say little.
    fn write_overload(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let is_overloaded = self.faults.is_empty() && self.refused * 100 > self.sent;
        for window in self.windows.iter().filter(|_| is_overloaded) {
            for (class, figures) in &window.classes {
                let label = format!("{:>3} s {class:?}", window.start_s).to_lowercase();
                let (share, p99) =
                    (100.0 * figures.served as f64 / figures.sent as f64, Millis(figures.served_p99_ms));
                write!(f, "{label:<12}{} served ({share:.1}%), p99 {p99}", figures.served)?;
                match figures.refused {
                    0 => writeln!(f)?,
                    refused => writeln!(f, "; {refused} refused, p99 {}", Millis(figures.refusal_p99_ms))?,
                }
            }
        }
        Ok(())
    }

    /// All priority calls, and then each window in which any was refused.
    fn write_priority(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let windows = || self.windows.iter().filter_map(|it| Some((it.start_s, it.priority?)));
        let Some(worst) = windows().map(|(_, calls)| calls.served_p99_ms).reduce(f64::max) else {
            return Ok(());
        };
        let [sent, refused] = windows().fold([0; 2], |sum, (_, it)| [sum[0] + it.sent, sum[1] + it.refused]);
        writeln!(
            f,
            "priority    {sent} calls, {refused} refused; worst p99 of the served {}",
            Millis(worst)
        )?;
        windows().filter(|(_, calls)| calls.refused > 0).try_for_each(|(start, calls)| {
            let (expired, others) = (calls.expired, calls.refused - calls.expired);
            writeln!(f, "            from {start} s: {expired} expired, {others} otherwise refused")
        })
    }

    fn write_costs(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let by_role = |figures: &BTreeMap<String, f64>, places: usize| {
            Vec::from_iter(figures.iter().map(|(role, figure)| format!("{role} {figure:.places$}")))
        };
        let sizes = [("record", self.record_bytes_per_tx), ("witness", self.witness_bytes_per_tx)];
        let bytes: Vec<_> =
            sizes.iter().filter_map(|(what, bytes)| Some(format!("{what} {:.0}", (*bytes)?))).collect();
        let lines = [
            ("CPU µs/tx", by_role(&self.cpu_us_per_tx, 0)),
            ("sent B/tx", by_role(&self.sent_bytes_per_tx, 0)),
            ("messages/tx", by_role(&self.messages_per_tx, 2)),
            ("bytes/tx", bytes),
        ];
        lines
            .iter()
            .filter(|(_, parts)| !parts.is_empty())
            .try_for_each(|(label, parts)| writeln!(f, "{label:<12}{}", parts.join(", ")))
    }
}
