//! `guest set`, `host set` and `rack`.

use anyhow::Result;
use clap::{Args, Subcommand};
use stillpoint_api::{
    GuestChange, HostChange, IfStuck, LabelChange, Labels, Limit, NewGuest, Problem, Rack,
    RackChange, RackList, Rate, Rules, Span, Spread,
};

use super::{Repeatable, Session, or_dash};
use crate::flags::{distinct_labels, label};
use crate::terminal::Table;

/// A flag's value, or `none`.
#[derive(Clone)]
struct OrNone<T>(Option<T>);

impl<T: std::str::FromStr<Err: std::fmt::Display>> std::str::FromStr for OrNone<T> {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let value = (text != "none").then(|| text.parse()).transpose();
        value.map(Self).map_err(|cause| format!("{cause}, or \"none\""))
    }
}

/// The flags that `guest create` and `guest set` share.
#[derive(Args)]
pub struct RuleFlags {
    /// A label, for selecting guests. May be repeated
    #[arg(long, value_name = "KEY=VALUE", value_parser = label)]
    label: Vec<(String, String)>,
    /// A label that its host must have. May be repeated
    #[arg(long, value_name = "KEY=VALUE", value_parser = label)]
    requires: Vec<(String, String)>,
    /// Keep it apart from the other guests of this group, or `none`
    #[arg(long, value_name = "GROUP")]
    spread: Option<OrNone<String>>,
    /// What the group's guests do not share: `host`, or a host label such as `rack`
    #[arg(long, value_name = "KEY", default_value = "host", requires = "spread")]
    spread_by: String,
    /// Never move it. `--pinned=false` ends that
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true)]
    #[arg(default_missing_value = "true")]
    pinned: Option<bool>,
    /// The longest that any move may stop it, or `none`
    #[arg(long, value_name = "DURATION")]
    max_blackout: Option<OrNone<Span>>,
    /// The least share of its speed that a throttle leaves it, from 0 to 1, or `none`
    #[arg(long, value_name = "SHARE")]
    min_progress: Option<OrNone<f64>>,
    /// Whether it is started again once its process is known to be gone
    #[arg(long, value_name = "never|on-failure")]
    restart: Option<stillpoint_api::Restart>,
    /// What a drain may do if live moves keep failing; `none` leaves that to the drain
    #[arg(long, value_name = "wait|pause|restart|none", value_parser = if_stuck)]
    if_stuck: Option<OrNone<IfStuck>>,
    /// Whether a rollout may shut it down while it is pinned, patch its host, and start it again
    #[arg(long, value_name = "wait|shutdown")]
    if_pinned: Option<stillpoint_api::IfPinned>,
    /// How long before a drain moves it or shuts it down an event says so, or `none`
    #[arg(long, value_name = "DURATION")]
    notice: Option<OrNone<Span>>,
}

fn if_stuck(text: &str) -> Result<OrNone<IfStuck>, serde::de::value::Error> {
    (text != "none").then(|| stillpoint_api::variant(text)).transpose().map(OrNone)
}

fn label_change(
    set: Vec<(String, String)>,
    removed: Vec<String>,
) -> Result<Option<Option<LabelChange>>, Problem> {
    let mut change: LabelChange = removed.into_iter().map(|key| (key, None)).collect();
    for (key, value) in distinct_labels(set)? {
        if change.insert(key.clone(), Some(value)).is_some() {
            return Err(Problem::invalid(format!("the label {key:?} is both set and removed")));
        }
    }
    Ok((!change.is_empty()).then_some(Some(change)))
}

impl RuleFlags {
    fn into_change(self, removed: Removed) -> Result<GuestChange, Problem> {
        let by = self.spread_by;
        let change = GuestChange {
            labels: label_change(self.label, removed.remove_label)?,
            requires: label_change(self.requires, removed.remove_requires)?,
            spread: self.spread.map(|group| group.0.map(|group| Spread { group, by })),
            pinned: self.pinned.map(Some),
            max_blackout: self.max_blackout.map(|span| span.0),
            min_progress: self.min_progress.map(|share| share.0),
            restart: self.restart.map(Some),
            if_stuck: self.if_stuck.map(|it| it.0),
            if_pinned: self.if_pinned.map(Some),
            notice: self.notice.map(|span| span.0),
            ..GuestChange::default()
        };
        // JSON would turn a share that is not a number into null, which clears the rule.
        change.apply_to(&Rules::default()).map(|_| change)
    }

    pub fn add_to(self, guest: NewGuest) -> Result<NewGuest, Problem> {
        let Rules {
            labels,
            requires,
            spread,
            pinned,
            max_blackout,
            min_progress,
            restart,
            if_stuck,
            if_pinned,
            notice,
        } = self.into_change(Removed::default())?.apply_to(&Rules::default())?;
        Ok(NewGuest {
            labels,
            requires,
            spread,
            pinned,
            max_blackout,
            min_progress,
            restart,
            if_stuck,
            if_pinned,
            notice,
            ..guest
        })
    }
}

#[derive(Args, Default)]
struct Removed {
    /// Remove a label. May be repeated
    #[arg(long, value_name = "KEY")]
    remove_label: Vec<String>,
    /// Stop requiring a label. May be repeated
    #[arg(long, value_name = "KEY")]
    remove_requires: Vec<String>,
}

#[derive(Args)]
pub struct SetGuest {
    /// The guest's name or id
    guest: String,
    #[command(flatten)]
    rules: RuleFlags,
    #[command(flatten)]
    removed: Removed,
    #[command(flatten)]
    repeatable: Repeatable,
    #[command(flatten, next_help_heading = "For a stopped VM")]
    machine: super::guest::change::ChangeFlags,
}

impl SetGuest {
    pub async fn run(self, session: &Session) -> Result<()> {
        let request_id = self.repeatable.request_id;
        let change = GuestChange { request_id, ..self.rules.into_change(self.removed)? };
        let guest = self.machine.send(change, &session.client, &self.guest).await?;
        session.show(&guest, super::guest::describe::describe);
        Ok(())
    }
}

#[derive(Args)]
pub struct SetHost {
    host: String,
    /// What migrations may use each way, or `unlimited`. `none` goes back to the daemon's own
    #[arg(long, value_name = "RATE")]
    link: Option<OrNone<Limit<Rate>>>,
    /// Set a label. May be repeated
    #[arg(long, value_name = "KEY=VALUE", value_parser = label)]
    label: Vec<(String, String)>,
    /// Remove a label. May be repeated
    #[arg(long, value_name = "KEY")]
    remove_label: Vec<String>,
    /// Go back to the daemon's own labels
    #[arg(long, conflicts_with_all = ["label", "remove_label"])]
    reset_labels: bool,
    /// The most vCPUs that it offers, or `none` for the daemon's own
    #[arg(long, value_name = "N")]
    vcpus: Option<OrNone<u32>>,
    #[command(flatten)]
    repeatable: Repeatable,
}

impl SetHost {
    pub async fn run(self, session: &Session) -> Result<()> {
        let labels = label_change(self.label, self.remove_label)?;
        let change = HostChange {
            link: self.link.map(|link| link.0),
            labels: labels.or(self.reset_labels.then_some(None)),
            vcpus: self.vcpus.map(|vcpus| vcpus.0),
            request_id: self.repeatable.request_id,
        };
        session.show(&session.client.change_host(&self.host, change).await?, |host| {
            let offered = host.vcpus.map_or("unlimited".into(), |vcpus| vcpus.to_string());
            let mut table = Table::default();
            table
                .row(&[&"name", &host.name])
                .row(&[&"link", &Limit(host.link_bytes_s.map(Rate))])
                .row(&[&"labels", &or_dash(joined(&host.labels))])
                .row(&[&"vcpus", &format!("{} used of {offered}", host.used_vcpus)]);
            table
        });
        Ok(())
    }
}

#[derive(Subcommand)]
pub enum RackCommand {
    /// List the racks that have a host or an uplink
    List,
    /// Confirm that a rack has lost power along with its switches, so that its guests restart
    Fence(super::fence::Rack),
    /// Say what migrations may send into a rack, and out of it
    Set {
        /// The value of its hosts' label `rack`
        rack: String,
        /// A rate, or `unlimited`
        #[arg(long, value_name = "RATE")]
        uplink: Limit<Rate>,
        #[command(flatten)]
        repeatable: Repeatable,
    },
}

impl RackCommand {
    pub async fn run(self, session: &Session) -> Result<()> {
        match self {
            Self::List => {
                session.show(&session.client.racks().await?, |it: &RackList| racks(&it.racks));
            }
            Self::Fence(fence) => fence.run(session).await?,
            Self::Set { rack, uplink, repeatable: Repeatable { request_id } } => {
                let change = RackChange { uplink: Some(uplink), request_id };
                let rack = session.client.change_rack(&rack, change).await?;
                session.show(&rack, |it| racks(std::slice::from_ref(it)));
            }
        }
        Ok(())
    }
}

fn racks(racks: &[Rack]) -> Table {
    let mut table = Table::default();
    table.row(&[&"NAME", &"HOSTS", &"UPLINK"]);
    for rack in racks {
        table.row(&[&rack.name, &rack.hosts, &Limit(rack.uplink_bytes_s.map(Rate))]);
    }
    table
}

/// None if there are none.
pub fn joined(labels: &Labels) -> Option<String> {
    let terms: Vec<_> = labels.iter().map(|(key, value)| format!("{key}={value}")).collect();
    (!terms.is_empty()).then(|| terms.join(","))
}

/// Adds a row for each rule that is set.
pub fn add_rules(table: &mut Table, rules: &Rules, broken: Option<&String>) {
    let rows = [
        ("labels", joined(&rules.labels)),
        ("requires", joined(&rules.requires)),
        ("spread", rules.spread.as_ref().map(|it| format!("{}, by {}", it.group, it.by))),
        ("pinned", rules.pinned.then(|| "yes".into())),
        ("max blackout", rules.max_blackout.map(|span| span.to_string())),
        ("min progress", rules.min_progress.map(|share| share.to_string())),
        ("if stuck", rules.if_stuck.map(|it| crate::terminal::word(&it))),
        (
            "if pinned",
            (!rules.if_pinned.is_wait()).then(|| crate::terminal::word(&rules.if_pinned)),
        ),
        ("notice", rules.notice.map(|span| span.to_string())),
        ("restart", (!rules.restart.is_never()).then(|| crate::terminal::word(&rules.restart))),
        ("broken rule", broken.cloned()),
    ];
    for (name, value) in rows.into_iter().filter_map(|(name, value)| Some((name, value?))) {
        table.row(&[&name, &value]);
    }
}
