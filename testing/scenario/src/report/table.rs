//! The report for a reader.

use std::fmt::{self, Display, Formatter};

use stillpoint_checker::Violation;
use stillpoint_lab::{Cores, SwitchStats};

use super::{Impact, Report, Spread};

/// The JSON report has the rest of a longer list.
const MAX_LISTED: usize = 10;

fn figure(value: Option<f64>, decimals: usize) -> String {
    value.map_or("-".into(), |value| format!("{value:.decimals$}"))
}

fn percent(share: Option<f64>) -> String {
    share.map_or("-".into(), |share| format!("{:.1}%", 100.0 * share))
}

fn row(f: &mut Formatter<'_>, name: &str, text: impl Display) -> fmt::Result {
    writeln!(f, "{name:<12}{text}")
}

fn list(f: &mut Formatter<'_>, items: impl ExactSizeIterator<Item = String>) -> fmt::Result {
    let unlisted = items.len().saturating_sub(MAX_LISTED);
    for item in items.take(MAX_LISTED) {
        row(f, "", item.replace(char::is_control, "\u{fffd}"))?;
    }
    if unlisted > 0 { row(f, "", format!("and {unlisted} more")) } else { Ok(()) }
}

/// Says whether the promises were kept.
pub struct Verdict<'a>(pub &'a [Violation]);

impl Display for Verdict<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            return row(f, "Promises", "all seven kept");
        }
        row(f, "Promises", "BROKEN")?;
        list(f, self.0.iter().map(Violation::to_string))
    }
}

impl Report {
    fn write_drain(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { to_move, moved, left, lost, committed, aborted, peak_in_flight, .. } = self;
        match (self.drain_s, self.ratio) {
            (None, _) => row(f, "Drain", "GIVEN UP, since it had stopped making progress")?,
            (Some(took), None) => row(f, "Drain", format!("{took:.3} s"))?,
            (Some(took), Some(ratio)) => {
                let floor = figure(self.floor_s, 3);
                row(
                    f,
                    "Drain",
                    format!("{took:.3} s, {ratio:.2} times the wire floor of {floor} s"),
                )?;
            }
        }
        list(
            f,
            self.blockers.iter().map(|it| format!("{} on {}: {}", it.guest, it.host, it.reason)),
        )?;
        self.write_sources(f)?;
        let saved =
            if self.saved > 0 { format!(", of which {} saved", self.saved) } else { String::new() };
        row(f, "Guests", format!("{moved} of {to_move} moved, {left} left, {lost} lost{saved}"))?;
        let crate::fencing::Unattended { restarted, restart_s, fenced, fenced_alive, .. } =
            self.unattended;
        if restarted + fenced > 0 {
            let within = restart_s.max.map(|it| format!(" within {it:.1} s")).unwrap_or_default();
            row(
                f,
                "Fenced",
                format!(
                    "{fenced} hosts, {fenced_alive} of them alive; {restarted} guests restarted{within}"
                ),
            )?;
        }
        let in_flight = format!("at most {peak_in_flight} in flight");
        let each = figure(self.moves_per_guest, 2);
        row(
            f,
            "Migrations",
            format!("{committed} committed ({each} a guest), {aborted} aborted, {in_flight}"),
        )?;
        list(f, self.abort_reasons.iter().map(|(reason, count)| format!("{count} x {reason}")))?;
        if *aborted > 0 {
            row(f, "", format!("the aborted had sent {} MiB", self.resent_bytes >> 20))?;
        }
        if self.repeated_final_pauses > 0 {
            row(f, "", format!("{} final pauses were tried again", self.repeated_final_pauses))?;
        }
        let (rate, mib, cpu) =
            (figure(self.gbit_s, 2), self.wire_bytes >> 20, figure(self.engine_cpu_s, 2));
        row(f, "Copy", format!("{rate} Gb/s, {mib} MiB on the wire, {cpu} s of CPU"))
    }

    fn write_sources(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let ratios = |Spread { p50, p99, max }| {
            let [p50, p99, max] = [p50, p99, max].map(|ratio| figure(ratio, 2));
            format!("p50 {p50}, p99 {p99}, at worst {max} times their")
        };
        let sources = &self.sources;
        if sources.source_ratio.max.is_some() {
            row(f, "Sources", format!("{} own floor", ratios(sources.source_ratio)))?;
        }
        if sources.source_awake_ratio != sources.source_ratio {
            let (ratios, floor) = (ratios(sources.source_awake_ratio), sources.awake_floor_s);
            row(f, "", format!("{ratios} awake floor; the drain's is {} s", figure(floor, 3)))?;
        }
        Ok(())
    }

    fn write_disturbances(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self {
            pause_calls,
            pause_refused,
            snapshots_checked,
            faults_fired,
            faults_unfired,
            ..
        } = self;
        let snapshots = format!("{snapshots_checked} snapshots checked");
        row(f, "Storm", format!("{pause_calls} pauses, {pause_refused} refused, {snapshots}"))?;
        let mut reasons = Vec::from_iter(&self.pause_refusal_reasons);
        reasons.sort_by_key(|(_, count)| std::cmp::Reverse(**count));
        list(f, reasons.into_iter().map(|(reason, count)| format!("{count} x {reason}")))?;
        if faults_fired + faults_unfired > 0 {
            row(f, "Faults", format!("{faults_fired} fired, {faults_unfired} unfired"))?;
        }
        if self.false_silences > 0 {
            row(f, "Silences", format!("{} of hosts that had no fault", self.false_silences))?;
        }
        if let Some(SwitchStats { late_p99_ms, overflows, .. }) = self.switch {
            row(f, "Switch", format!("{late_p99_ms:.2} ms late at p99, {overflows} overflows"))?;
        }
        let Cores { used, stolen } = self.client_cores;
        row(f, "Client", format!("used {used:.1} cores; other tenants took {stolen:.1}"))?;
        row(f, "Load", format!("{} of what was asked for", percent(Some(self.load_delivered))))
    }

    fn write_spreads(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<22}{:>10}{:>10}{:>10}", "In ms", "p50", "p99", "max")?;
        for (name, Spread { p50, p99, max }) in [
            ("Blackout", self.impact.blackout_ms),
            ("Stall", self.impact.stall_ms),
            ("Pause", self.pause_ms),
            ("Pause while executing", self.pause_executing_ms),
        ] {
            let [p50, p99, max] = [p50, p99, max].map(|value| figure(value, 2));
            writeln!(f, "{name:<22}{p50:>10}{p99:>10}{max:>10}")?;
        }
        Ok(())
    }

    fn write_groups(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let width = self.groups.keys().map(String::len).fold("All guests".len(), usize::max);
        let mut line = |name: &str, cells: [&str; 5]| {
            let [blackout, stall, lost, worst, progress] = cells;
            writeln!(
                f,
                "{name:<width$}{blackout:>14}{stall:>11}{lost:>11}{worst:>13}{progress:>16}"
            )
        };
        line("Group", ["max blackout", "max stall", "lost work", "worst guest", "least progress"])?;
        let groups = self.groups.iter().map(|(name, impact)| (name.as_str(), impact));
        for (name, impact) in groups.chain([("All guests", &self.impact)]) {
            let Impact { blackout_ms, stall_ms, lost_work, least_progress } = impact;
            let cells = [
                figure(blackout_ms.max, 2),
                figure(stall_ms.max, 2),
                percent(Some(lost_work.overall)),
                percent(Some(lost_work.worst_guest)),
                percent(*least_progress),
            ];
            line(name, cells.each_ref().map(String::as_str))?;
        }
        Ok(())
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        Verdict(&self.promises_broken).fmt(f)?;
        self.write_drain(f)?;
        self.write_disturbances(f)?;
        writeln!(f)?;
        self.write_spreads(f)?;
        writeln!(f)?;
        self.write_groups(f)
    }
}
