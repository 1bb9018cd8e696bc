#!/usr/bin/env bash
# Checks a running cluster with other people's tools: promtool on the metrics, Prometheus on the alerts,
# curl for a backup, a real browser on the live page, and schemathesis on the OpenAPI document.
#
#     wire/server/checks/run.sh PROGRAM [metrics] [alerts] [backup] [page] [openapi]
#
# Needs curl, jq, prometheus with promtool, chromium, node and python3. It installs
# playwright-core and the OpenAPI tools under target/checks, where it also leaves pictures of the page.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
export STILLPOINT=$(realpath "$1")
shift
mkdir -p "$here/../../../target/checks"
cd "$here/../../../target/checks"

# Each check gets a lab of its own, which ends with it.
start_lab() {
    lab=$(mktemp -d "$PWD/lab.XXXXXX")
    "$STILLPOINT" lab up --dir "$lab" "$@" 2>/dev/null &
    trap "kill $!; wait $!; rm -r '$lab'" EXIT
    export STILLPOINT_CONFIG=$lab/lab.json
    timeout 60 sh -c 'until [ -e "$STILLPOINT_CONFIG" ]; do sleep 0.1; done'
    url=$(jq -r '.api[0]' "$STILLPOINT_CONFIG")
    bearer="Authorization: Bearer $(jq -r .token "$STILLPOINT_CONFIG")"
}

metrics() {
    start_lab --hosts 2
    "$STILLPOINT" guest create vm --memory 8MiB
    "$STILLPOINT" migrate vm
    "$STILLPOINT" guest pause vm --holder $'"} 1\nforged{a="'
    # Long enough for a host to survey its holds twice, and to report.
    sleep 8
    for node in $(jq -r '.nodes[].api' "$STILLPOINT_CONFIG"); do
        curl -fsS --noproxy "*" --cacert "$lab/ca.pem" -H "$bearer" "$node/metrics" | tee -a "$lab/all" |
            promtool check metrics
    done
    grep -qx 'stillpoint_blackout_seconds_count 1' "$lab/all"
    grep -qx 'stillpoint_pause_seconds_count 1' "$lab/all"
    # On the guest's host and on the controller.
    [ "$(grep -c '^stillpoint_oldest_hold_age_seconds [1-9]' "$lab/all")" = 2 ]
    [ "$(grep -c forged "$lab/all")" = 0 ]
}

# The shipped rules fire without their waiting times, and for a hold of one second.
alerts() {
    local rules=$here/../../../packaging/prometheus
    promtool test rules "$rules/alerts.test.yml"
    start_lab --hosts 2 --ledger etcd
    sed '/^ *for:/d; s/> 3600/> 1/' "$rules/alerts.yml" >"$lab/alerts.yml"
    jq --arg lab "$lab" '{
        global: {scrape_interval: "1s", evaluation_interval: "1s"},
        rule_files: ["\($lab)/alerts.yml"],
        scrape_configs: [{
            job_name: "stillpoint", scheme: "https", tls_config: {ca_file: "\($lab)/ca.pem"},
            authorization: {credentials: .token},
            static_configs: [{targets: [.api[] | ltrimstr("https://")]}]
        }]
    }' "$STILLPOINT_CONFIG" >"$lab/prometheus.yml"
    # Nobody else listens on the lab's addresses.
    local address=${url#https://}
    address=${address%:*}:9090
    prometheus --config.file "$lab/prometheus.yml" --storage.tsdb.path "$lab/series" \
        --web.listen-address "$address" --log.level warn &
    trap "kill $(jobs -p | xargs); wait; rm -r '$lab'" EXIT
    firing() {
        curl -fsS --noproxy "*" "http://$address/api/v1/alerts" |
            jq -e --arg name "Stillpoint$1" 'any(.data.alerts[]; .labels.alertname == $name)' >/dev/null
    }
    fires() {
        local until=$((SECONDS + 90))
        until firing "$1" 2>/dev/null; do
            ((SECONDS < until)) || { echo "$1 did not fire" >&2 && return 1; }
            sleep 0.3
        done
    }

    "$STILLPOINT" guest create held --memory 8MiB --host host-0 --pinned
    "$STILLPOINT" guest create doomed --memory 8MiB --host host-1
    "$STILLPOINT" guest pause held
    fires HoldForgotten
    for alert in LedgerDown GuestLost DrainBlocked; do
        ! firing $alert || { echo "$alert fired for nothing" >&2 && return 1; }
    done
    "$STILLPOINT" drain host-0 --detach
    fires DrainBlocked
    kill -KILL "$("$STILLPOINT" guest show doomed --json | jq -e .pid)"
    fires GuestLost
    kill $(jq '[.nodes[] | select(.role == "ledger").pid][:2][]' "$STILLPOINT_CONFIG")
    fires LedgerDown
}

page() {
    [ -d node_modules/playwright-core ] || npm install --silent --prefix . playwright-core@1
    export NODE_PATH=$PWD/node_modules
    (
        start_lab --hosts 10 --link 40Mbit --host-memory 256MiB
        node "$here/page.cjs"
    )
    (
        start_lab --hosts 4
        node "$here/page-open-bugs.cjs"
    )
    start_lab --hosts 6 --fence power-off
    node "$here/page-troubles.cjs"
}

openapi() {
    python3 -m venv venv
    venv/bin/pip -q install 'schemathesis<5' openapi-spec-validator
    "$STILLPOINT" openapi | venv/bin/openapi-spec-validator -
    start_lab --hosts 3 --host-memory 128MiB
    # Things for the routes to find, named in schemathesis.toml.
    "$STILLPOINT" guest create vm --memory 1MiB --host host-0
    "$STILLPOINT" guest create doomed --memory 1MiB --host host-0
    id_from() { "$STILLPOINT" "$@" --json | jq -er .id; }
    MIGRATION=$(id_from migrate vm --to host-1)
    DRAIN=$(id_from drain host-2)
    SNAPSHOT=$(id_from guest snapshot vm)
    DOOMED_SNAPSHOT=$(id_from guest snapshot doomed)
    TOKEN=$(id_from token create doomed --scope read)
    export MIGRATION DRAIN SNAPSHOT DOOMED_SNAPSHOT TOKEN
    export SCHEMATHESIS_HOOKS=hooks PYTHONPATH=$here
    # Revoking comes last: a call that needs a revoked host gets 503, as for any unreachable one.
    for selection in --exclude-operation-id --include-operation-id; do
        venv/bin/schemathesis --config-file "$here/schemathesis.toml" run "$url/v1/openapi.json" \
            --tls-verify "$lab/ca.pem" -H "$bearer" "$selection" revoke_host
    done
}

# Runs the manual's own script against a guest that is moving.
backup() {
    start_lab --hosts 2 --link 40Mbit
    "$STILLPOINT" guest create vm --memory 64MiB --write-rate 1MiB/s
    local migration token
    token=$("$STILLPOINT" token create backup --scope holds)
    migration=$("$STILLPOINT" migrate vm --detach)
    sed -n '/^## With curl/,$p' "$here/../../../docs/backup.md" |
        sed -n '/^```bash$/,/^```$/{//!p}' >"$lab/backup.sh"
    (
        # Every other answer is lost with its connection.
        curl() { command curl "$@" && { rm broken 2>/dev/null || { touch broken && return 18; }; }; }
        export -f curl
        cd "$lab" && URL=$url CA=ca.pem TOKEN=$token GUEST=vm bash backup.sh
    )
    "$STILLPOINT" migration show "$migration" --json | jq -e '.outcome == null'
    "$STILLPOINT" migration watch "$migration"
    "$STILLPOINT" snapshot list --json | jq -e '.snapshots == []'
    [ "$(head -c 8 "$lab/vm.snapshot")" = STLPSNAP ]
}

[ $# -gt 0 ] || set -- metrics alerts backup page openapi
for check in "$@"; do
    echo "== $check"
    ("$check")
done
