//! Who may call each route, and how much of the server it may take.

use axum::http::Method;
use stillpoint_http::access::Scope;

use crate::lanes::Lane;

pub const MAX_HEAD_BYTES: usize = 16 << 10;
pub const SMALL_BODY_BYTES: usize = 16 << 10;

pub struct Policy {
    pub scope: Scope,
    pub lane: Lane,
    pub max_body_bytes: usize,
}

impl Policy {
    /// `route` is a path as it is declared. A change that is not listed takes an administrator.
    pub fn of(method: &Method, route: &str) -> Self {
        let reads = matches!(*method, Method::GET | Method::HEAD);
        let (scope, lane) = match route.strip_prefix("/v1/guests/{guest}/").unwrap_or(route) {
            "pause" => (Scope::Holds, Lane::Stop),
            "renew" | "resume" => (Scope::Holds, Lane::Release),
            "suspend" | "reboot" | "shutdown" => (Scope::Admin, Lane::Stop),
            "wake" | "start" => (Scope::Admin, Lane::Release),
            "console" => (Scope::Admin, Lane::Console),
            "maintenance/ack" => (Scope::Holds, Lane::Other),
            "backups" | "backups/{id}/file" | "/v1/hosts/{host}/images" => {
                (Scope::Admin, Lane::Memory)
            }
            "checksum" | "snapshots" => (Scope::Holds, Lane::Memory),
            "/v1/snapshots/{id}/file" => (Scope::Holds, Lane::Memory),
            // A script's output may have secrets.
            "/v1/rollouts/{id}/hosts/{host}/begin"
            | "/v1/rollouts/{id}/hosts/{host}/check"
            | "/v1/rollouts/{id}/hosts/{host}/finish"
            | "/v1/rollouts/{id}/hosts/{host}/log" => (Scope::Patches, Lane::Other),
            "/v1/join" => (Scope::Join, Lane::Other),
            "/v1/tokens" => (Scope::Admin, Lane::Other),
            "/v1/guests" | "/v1/hosts" | "/v1/migrations" | "/v1/drains" | "/v1/snapshots"
                if reads =>
            {
                (Scope::Read, Lane::List)
            }
            "/v1/rollouts"
            | "/v1/rollouts/{id}"
            | "/v1/rebalances"
            | "/v1/rebalances/{id}"
            | "/v1/disks"
                if reads =>
            {
                (Scope::Read, Lane::List)
            }
            "/v1/events" | "/v1/rollouts/{id}/report" if reads => (Scope::Read, Lane::Log),
            _ if reads => (Scope::Read, Lane::Other),
            "/v1/guests" | "/v1/snapshots/{id}/restore" | "recover" => (Scope::Admin, Lane::Memory),
            "/v1/imports" | "/v1/exports" => (Scope::Admin, Lane::Memory),
            "/v1/snapshots/{id}" => (Scope::Holds, Lane::Other),
            _ => (Scope::Admin, Lane::Other),
        };
        // A drain or rollout may name 40,000 hosts.
        let max_body_bytes = if matches!(route, "/v1/drains" | "/v1/rollouts" | "/v1/rebalances")
            && !reads
        {
            4 << 20
        } else if matches!(route, "/v1/guests" | "/v1/guests/{guest}" | "/v1/imports") && !reads {
            // With room for rules and indentation.
            2 * stillpoint_api::MAX_DEFINITION_BYTES
        } else if route == "/v1/hosts/{host}/images" {
            2 * stillpoint_api::MAX_PIECE_BYTES
        } else if route == "/v1/rollouts/{id}/hosts/{host}/finish" {
            // JSON takes up to six bytes for one.
            SMALL_BODY_BYTES + 6 * stillpoint_api::MAX_PATCH_OUTPUT_BYTES
        } else {
            SMALL_BODY_BYTES
        };
        Self { scope, lane, max_body_bytes }
    }
}
