# The site that the guides describe, inside one page's namespaces. A machine is a network namespace
# and its own view of three folders. `ssh`, `scp`, `systemctl` and `chown` are stand-ins; the daemons are real.

build_site() {
    mkdir etc lib srv srv/{vms,local}
    cp -a /etc/. etc 2>/dev/null || true # Some of it is only root's.
    rm -rf etc/stillpoint
    mkdir {etc,lib}/stillpoint
    mount --bind etc /etc
    mount --bind lib /var/lib
    mount --bind srv /srv
    mount -t tmpfs shm /dev/shm
    mount -t tmpfs run /run
    ip link set lo up
    ip link add switch address 02:00:00:00:00:01 up type bridge
    ip address add 10.0.0.1/24 dev switch
    ip netns attach 10.0.0.1 $$
    for n in 2 3 11 12 13; do
        ip netns add "10.0.0.$n"
        ip link add "port$n" master switch up type veth peer name eth0 netns "10.0.0.$n"
        printf '%s\n' "link set lo up" "link set eth0 up" "address add 10.0.0.$n/24 dev eth0" \
            "link add br0 up type bridge" | nsenter --net="/run/netns/10.0.0.$n" ip -batch -
    done
    enter 10.0.0.1
}

enter() {
    export MACHINE=$SITE/machines/$1
    mkdir -p "$MACHINE"/{etc,lib,local}
    mount --bind "$MACHINE/etc" /etc/stillpoint
    mount --bind "$MACHINE/lib" /var/lib/stillpoint
    mount --bind "$MACHINE/local" /srv/local
}

ssh() { env -u STILLPOINT_CONFIG nsenter --net="/run/netns/$1" unshare --mount bash -ec "enter $1; ${*:2}"; }

scp() {
    local target=${*: -1}
    ssh "${target%%:*}" cp "${@:1:$#-1}" "${target#*:}"
}

# The namespace has one user.
chown() { test -e "${*: -1}"; }

systemctl() {
    local unit role
    for unit in "${@:2}"; do
        [[ $unit != --now ]] || continue
        role=${unit#stillpoint-}
        test -e "/etc/stillpoint/$role.toml" || return
        if [[ $1 == stop || $1 == restart ]]; then
            kill "$(<"$MACHINE/$role.pid")"
            tail --pid "$(<"$MACHINE/$role.pid")" -s 0.1 -f /dev/null
        fi
        if [[ $1 != stop ]]; then
            setsid stillpoint "$role" --config "/etc/stillpoint/$role.toml" </dev/null &>>"$MACHINE/$role.log" &
            echo $! >"$MACHINE/$role.pid"
        fi
    done
}

export -f enter ssh chown systemctl

# A starved machine refuses calls to keep its time bounds. Only those refusals are repeated.
stillpoint() {
    { local - errors code tries; set +x; } 2>/dev/null
    errors=$(mktemp -p "$SITE")
    for tries in {1..20}; do
        command stillpoint "$@" 2>"$errors" && code=0 || code=$?
        cat "$errors" >&2
        ((code == 3)) && grep -qE '^refused \((unreachable|overloaded)\)' "$errors" || break
        echo "repeating after try $tries" >&2
        sleep 1
    done
    return $code
}

eventually() { until "$@"; do sleep 0.5; done; }

# Whether the answer to a command meets a condition in jq.
shows() { stillpoint "${@:2}" --json | jq -e "$1" >/dev/null; }

hosts_are() { eventually shows "[.hosts[] | select(.state == \"up\" and ($2))] | length == $1" host list; }

# So many hosts, each in its own rack, with any further lines for host.toml.
cluster() {
    stillpoint init --address 10.0.0.1
    systemctl start stillpoint-controller
    export STILLPOINT_CONFIG=/etc/stillpoint/client.json
    eventually stillpoint host list
    for n in $(seq "$1"); do
        stillpoint invite "host-$n" --address "10.0.0.1$n" | ssh "10.0.0.1$n" stillpoint join - --label "rack=r$((n - 1))"
        for line in "${@:2}"; do sed -i "1i $line" "machines/10.0.0.1$n/etc/host.toml"; done
        ssh "10.0.0.1$n" systemctl start stillpoint-host
    done
    hosts_are "$1" true
}

# Kills host-N's daemon together with a new guest of that name.
crash_with() {
    stillpoint guest create "$2" --host "host-$1"
    local guest
    guest=$(stillpoint guest show "$2" --json | jq -e .pid)
    kill -KILL "$(<"machines/10.0.0.1$1/host.pid")" "$guest"
}

script() {
    printf '#!/bin/sh\n%s\n' "$2" >"$1"
    chmod +x "$1"
}
