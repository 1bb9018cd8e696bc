//! Tells a watcher how the run goes, on standard error.

use std::io::IsTerminal;

use indicatif::{MultiProgress, ProgressBar, ProgressDrawTarget, ProgressStyle};
use parking_lot::Mutex;
use stillpoint_api::DrainedHost;

/// With more drained hosts than this, one bar stands for them all.
const MAX_BARS: usize = 8;

pub struct Narrator {
    speaks: bool,
    screen: MultiProgress,
    bars: Mutex<Vec<ProgressBar>>,
}

impl Narrator {
    /// Bars appear only on a terminal.
    pub fn aloud() -> Self {
        Self { speaks: true, screen: MultiProgress::new(), bars: Mutex::default() }
    }

    pub fn silent() -> Self {
        let screen = MultiProgress::with_draw_target(ProgressDrawTarget::hidden());
        Self { speaks: false, screen, bars: Mutex::default() }
    }

    pub(crate) fn say(&self, line: impl AsRef<str>) {
        if self.speaks {
            self.screen.suspend(|| eprintln!("{}", line.as_ref()));
        }
    }

    pub(crate) fn show(&self, hosts: &[DrainedHost], guests_each: u64, pause_calls: usize) {
        if !self.speaks || !std::io::stderr().is_terminal() {
            return;
        }
        let mut bars = self.bars.lock();
        let per_bar = if hosts.len() > MAX_BARS { hosts.len() } else { 1 };
        for (index, hosts) in hosts.chunks(per_bar).enumerate() {
            let total = guests_each * hosts.len() as u64;
            if index == bars.len() {
                bars.push(self.screen.add(bar(total, hosts)));
            }
            let left: u64 = hosts.iter().map(|host| u64::from(host.guests_left)).sum();
            bars[index].set_position(total.saturating_sub(left));
            bars[index].set_message(match hosts.iter().all(|host| host.safe_to_reboot) {
                true => "safe to reboot".into(),
                false => format!("{pause_calls} pauses so far"),
            });
        }
    }

    /// Leaves the bars as they stand.
    pub(crate) fn end_bars(&self) {
        let bars = std::mem::take(&mut *self.bars.lock());
        bars.iter().for_each(ProgressBar::abandon);
    }
}

fn bar(total: u64, hosts: &[DrainedHost]) -> ProgressBar {
    let style = ProgressStyle::with_template(
        "  {prefix:10} {bar:32.green/dim} {pos:>3}/{len} moved  {msg}",
    );
    let name = match hosts {
        [only] => only.name.clone(),
        _ => format!("{} hosts", hosts.len()),
    };
    let style = style.expect("the template is valid").progress_chars("━╸─");
    ProgressBar::new(total).with_style(style).with_prefix(name)
}
