//! Prometheus metrics. No label holds text that a caller chose, but for the names of a few hosts.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::Method;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use stillpoint_api::{Census, Code, Comparison, MigrationEnd, OldestHold, Outcome, word};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::{Api, Shared, Side};

/// They include the default blackout limit and the 2 s of a pause.
const SECONDS: [f64; 14] =
    [0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.3, 0.5, 1.0, 2.0, 5.0];

type Labels<const N: usize> = [(&'static str, String); N];

/// What a daemon has counted since it started.
pub struct Metrics {
    calls: Family<Labels<3>, Counter>,
    pauses: Histogram,
    migrations: Family<Labels<1>, Counter>,
    comparisons: Family<Labels<1>, Counter>,
    blackouts: Histogram,
}

/// A gauge's value at a scrape.
pub struct Reading {
    pub name: &'static str,
    pub help: &'static str,
    pub value: f64,
}

impl Reading {
    pub fn count(name: &'static str, help: &'static str, count: usize) -> Self {
        Self { name, help, value: count as f64 }
    }

    pub fn oldest_hold(oldest: Option<OldestHold>) -> Self {
        Self {
            name: "oldest_hold_age_seconds",
            help: "How long the oldest hold has lasted, on this host or in this controller's cluster",
            value: oldest.map_or(0.0, |oldest| oldest.age_s),
        }
    }
}

fn readings_of(census: Census) -> Vec<Reading> {
    vec![
        Reading::count("hosts_up", "Hosts that send heartbeats", census.hosts_up),
        Reading::count("hosts_silent", "Hosts that do not", census.hosts_silent),
        Reading::count("hosts_missing", "Silent hosts that were not drained", census.hosts_missing),
        Reading::count("hosts_fenced", "Hosts that are known to be off", census.hosts_fenced),
        Reading::count("hosts_slow", "Hosts that stall, or copy slowly", census.hosts_slow),
        Reading::count("switches_broken", "Power switches that fail", census.switches_broken),
        Reading::count(
            "restarts_waiting",
            "Lost guests that are yet to restart",
            census.restarts_waiting,
        ),
        Reading::count(
            "hosts_unaccounted",
            "Hosts that a restart may have to wait for",
            census.hosts_unaccounted,
        ),
        Reading::count("hosts_cordoned", "Hosts that take no guests", census.hosts_cordoned),
        Reading::count("guests", "Guests in the cluster", census.guests),
        Reading::count("guests_lost", "Guests whose process is gone", census.guests_lost),
        Reading::count("migrations_in_flight", "Migrations with no outcome yet", census.in_flight),
        Reading::count("drains_blocked", "Drains that can move nothing", census.drains_blocked),
        Reading::count(
            "rollouts_stuck",
            "Rollouts that are blocked or halted",
            census.rollouts_stuck,
        ),
        Reading::count(
            "free_bytes",
            "Room on hosts that take guests, but for the fullest",
            census.free_bytes as usize,
        ),
        Reading::count(
            "fullest_host_bytes",
            "The most guest memory on one host",
            census.fullest_host_bytes as usize,
        ),
        Reading::oldest_hold(census.oldest_hold),
        Reading::count("controllers", "Controllers that are alive", census.controllers),
        Reading::count("controllers_aside", "Those that have no work", census.controllers_aside),
        Reading::count("ledger_members", "The configured etcd members", census.ledger_members),
        Reading::count(
            "ledger_members_serving",
            "Those that this controller can use",
            census.ledger_members_serving,
        ),
        Reading {
            name: "ledger_last_answer_age_seconds",
            help: "Since the ledger last confirmed this controller's view",
            value: census.ledger_answer_age_s.unwrap_or(f64::INFINITY),
        },
        Reading {
            name: "ledger_refusing_writes_seconds",
            help: "For how long all of this controller's writes have failed",
            value: census.ledger_refusing_writes_s,
        },
        Reading::count(
            "ledger_alarm",
            "Whether an etcd member is out of space or corrupt",
            census.ledger_has_alarm.into(),
        ),
    ]
}

impl Default for Metrics {
    fn default() -> Self {
        // Prometheus sees no increase in a series that begins at 1.
        let migrations = Family::default();
        for outcome in [Outcome::Committed, Outcome::Aborted, Outcome::Unknown] {
            drop(migrations.get_or_create(&[("outcome", word(&outcome))]));
        }
        let comparisons = Family::default();
        for result in [Comparison::NotMade, Comparison::Differed] {
            drop(comparisons.get_or_create(&[("result", word(&result))]));
        }
        Self {
            comparisons,
            calls: Family::default(),
            pauses: Histogram::new(SECONDS),
            migrations,
            blackouts: Histogram::new(SECONDS),
        }
    }
}

impl Metrics {
    pub fn count_migration(&self, ended: &MigrationEnd) {
        if let Some(outcome) = ended.outcome {
            self.migrations.get_or_create(&[("outcome", word(&outcome))]).inc();
        }
        if let Some(result) = ended.comparison {
            self.comparisons.get_or_create(&[("result", word(&result))]).inc();
        }
        if let Some(blackout_ms) = ended.blackout_ms {
            self.blackouts.observe(blackout_ms / 1e3);
        }
    }

    pub(crate) fn count_call(
        &self,
        method: &Method,
        route: &str,
        refusal: Option<Code>,
        took: Duration,
    ) {
        let code = refusal.map_or_else(|| "ok".into(), |code| word(&code));
        // A caller can make up methods.
        let known = [Method::GET, Method::POST, Method::PUT, Method::PATCH, Method::DELETE];
        let method = if known.contains(method) { method.as_str() } else { "other" };
        self.calls
            .get_or_create(&[("method", method.into()), ("route", route.into()), ("code", code)])
            .inc();
        if route.ends_with("/pause") && !matches!(refusal, Some(Code::Unauthorized | Code::Invalid))
        {
            self.pauses.observe(took.as_secs_f64());
        }
    }
}

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new().routes(routes!(scrape))
}

/// Read this daemon's metrics
#[utoipa::path(get, path = "/metrics", responses((status = OK, body = String)))]
async fn scrape(State(api): Shared) -> impl IntoResponse {
    let Metrics { calls, pauses, migrations, comparisons, blackouts } = &*api.metrics;
    let mut registry = Registry::with_prefix("stillpoint");
    let build = Info::new([("version", env!("CARGO_PKG_VERSION"))]);
    registry.register("build", "This daemon's version", build);
    registry.register("api_calls", "Calls, by route and by `ok` or refusal", calls.clone());
    registry.register("pause_seconds", "From a pause's arrival to its answer", pauses.clone());
    let readings = match &api.side {
        Side::Controller(controller) => {
            registry.register("migrations", "Migrations that ended here", migrations.clone());
            let help = "Comparisons of a moved VM's memory with what its destination was given";
            registry.register("memory_comparisons", help, comparisons.clone());
            let help = "Upper bounds of the blackouts of committed migrations";
            registry.register("blackout_seconds", help, blackouts.clone());
            let census = controller.fleet.census().await;
            let slow = Family::<Labels<2>, Gauge>::default();
            for it in census.iter().flat_map(|census| &census.slow_hosts) {
                slow.get_or_create(&[("host", it.host.clone()), ("cause", word(&it.cause))]).set(1);
            }
            registry.register("slow_host", "Names up to 100 of the slow hosts", slow);
            census.map(readings_of).unwrap_or_default()
        }
        Side::Host(host) => host.readings().await,
    };
    for Reading { name, help, value } in readings {
        registry.register(name, help, ConstGauge::new(value));
    }
    let mut text = String::new();
    prometheus_text::encode(&mut text, &registry).expect("a string takes any text");
    ([(CONTENT_TYPE, prometheus_text::CONTENT_TYPE)], text)
}
