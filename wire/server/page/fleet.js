// The fleet's figures, drains, blockers and moves.

import { byId, bytes, chosen, count, counted, duration, fill, link, linkGuest, setText, showAll } from "./view.js";

// However large the fleet, the page draws one square a host and at most this many rows a list.
export const MAX_ROWS = 25;
const MAX_NAMED_HOSTS = 48;
const MAX_NAMED_LOSSES = 5;
const MAX_NAMED_BLOCKERS = 10;
const MAX_OPENED_BLOCKERS = 1000;

// The figures that open to names, and where the API has those.
export const LISTS = {
  silent: "hosts?state=silent",
  fenced: "hosts?state=fenced",
  retired: "hosts?state=retired",
  cordoned: "hosts?state=cordoned",
  lost: "guests?state=lost",
};

export function showCensus(census) {
  const figures = [
    ["hosts up", census.hosts_up],
    ["silent", census.hosts_silent, "alarming"],
    ["fenced", census.hosts_fenced, "alarming"],
    ["retired", census.hosts_retired],
    ["cordoned", census.hosts_cordoned],
    ["guests", census.guests],
    ["lost", census.guests_lost, "alarming"],
    ["in flight", census.in_flight],
  ];
  showAll(byId("census"), "figure", figures, ([name]) => name, (element, [name, value, tone]) => {
    fill(element, { a: name, dd: count(value ?? 0) });
    if (name in LISTS) link(element.querySelector("a"), "list", chosen("list") === name ? "" : name);
    element.className = (value && tone) || "";
  });
}

// `page` is the API's list for the figure that is open, if one is.
export function showNames(figure, page) {
  byId("names").hidden = !page;
  if (!page) return;
  const names = (page.hosts ?? page.guests).map((it) => it.name);
  setText(byId("names"), `${figure}: ${names.join(", ") || "none"}${page.next ? ", …" : ""}`);
}

// `absent` has the state of each host that is silent or fenced. `omissions` say what is left out, if anything.
export function showDrains(drains, absent, omissions) {
  setText(byId("drains-note"), omissions.filter(Boolean).join("; "));
  showAll(byId("drains"), "drain", drains, (drain) => drain.id, (card, drain) => showDrain(card, drain, absent));
}

// A rollout's halt, its failed hosts, and those that it waits for after their patches.
function troublesOf(rollout) {
  const halt = { guest: "", host: `rollout ${rollout.id}`, reason: `it has halted: ${rollout.detail}` };
  const hosts = rollout.hosts.filter((host) => ["failed", "patching"].includes(host.state) && host.detail);
  const ofHosts = hosts.map((host) => ({ guest: "", host: host.name, reason: `${host.skipped ? "skipped" : host.state}: ${host.detail}` }));
  return rollout.state === "halted" ? [halt, ...ofHosts] : ofHosts;
}

// One row a reason, so that a thousand guests without room do not hide the one that keeps failing.
export function showBlockers(drains, rollouts) {
  const all = [...rollouts.flatMap(troublesOf), ...[...drains, ...rollouts].flatMap((order) => order.blockers)];
  // Two drains of one host have the same blockers.
  const blockers = new Map(all.map((it) => [JSON.stringify(it), it]));
  const reasons = [...Map.groupBy(blockers.values(), (blocker) => blocker.reason)];
  setText(byId("blockers-note"), reasons.length > MAX_ROWS ? `${MAX_ROWS} of ${count(reasons.length)} reasons` : "");
  showAll(byId("blockers"), "blocker", reasons.slice(0, MAX_ROWS), ([reason]) => reason, (row, [reason, all]) => {
    const named = all.slice(0, chosen("reason") === reason ? MAX_OPENED_BLOCKERS : MAX_NAMED_BLOCKERS);
    showAll(row.querySelector(".names"), "blocked", named, JSON.stringify, (name, { guest, host }) => {
      linkGuest(name.querySelector("a"), guest);
      fill(name, { ".where": `${guest && "on "}${host}` });
    });
    const rest = all.slice(named.length);
    const more = `and ${count(rest.length)} more, on ${counted(new Set(rest.map((it) => it.host)).size, "host")}`;
    fill(row, { ".more": rest.length ? more : "", ".reason": reason });
    link(row.querySelector(".more"), "reason", reason);
  });
}

// Those that hold up a drain or rollout come first.
export function showSlowHosts(orders, census) {
  const all = [...orders, census].flatMap((it) => it.slow_hosts ?? []);
  const hosts = [...new Map(all.map((it) => [it.host, it])).values()];
  const total = Math.max(hosts.length, census.hosts_slow ?? 0);
  setText(byId("slow-note"), total > MAX_ROWS ? `${MAX_ROWS} of ${count(total)}` : "");
  showAll(byId("slow"), "slow-host", hosts.slice(0, MAX_ROWS), (it) => it.host, (row, it) => {
    fill(row, { ".name": it.host, ".reason": it.reason });
  });
}

// Only `safe` is green. Silence comes first, since the drain may have been read before it began.
function statusOf(host, absent) {
  if (host.retired) return "retired";
  if (absent.has(host.name)) return absent.get(host.name);
  if (host.safe_to_reboot) return "safe";
  if (host.emptied) return host.cordoned ? "not safe now" : "uncordoned";
  return null;
}

function showDrain(card, drain, absent) {
  const having = (status) => drain.hosts.filter((host) => statusOf(host, absent) === status).length;
  const emptied = drain.hosts.filter((host) => host.emptied && !host.retired).length;
  const left = drain.hosts.reduce((sum, host) => sum + host.guests_left, 0);
  const timeLeft = drain.state === "running" && drain.time_left_s !== null;
  const total = drain.moved_bytes + drain.remaining_bytes;
  card.dataset.state = drain.state;
  card.classList.toggle("lossy", drain.lost.length > 0);
  fill(card, {
    ".state": drain.state,
    ".headline": [
      `${count(emptied)} of ${counted(drain.hosts.length, "host")} emptied`,
      `${count(having("safe"))} safe to reboot`,
      ...["silent", "fenced", "retired"].filter(having).map((status) => `${count(having(status))} ${status}`),
    ].join(", "),
    ".lost": describeLost(drain.lost),
    ".time": timeLeft ? `about ${duration(drain.time_left_s)} left` : "",
    ".id": drain.id,
    ".detail": [
      `${counted(drain.moved_guests, "guest")} moved in ${duration(drain.elapsed_s)}`,
      `${count(left)} left, with ${bytes(drain.remaining_bytes)} of ${bytes(total)}`,
      `${count(drain.in_flight)} in flight`,
    ].join(" · "),
  });
  card.querySelector("progress").value = total ? drain.moved_bytes / total : emptied / drain.hosts.length;
  showHosts(card.querySelector(".hosts"), drain, absent, (left + drain.moved_guests) / drain.hosts.length || 1);
}

// Those that are still lost come first.
function describeLost(lost) {
  const fates = { lost: "still lost", restarted: "lost and restarted", deleted: "lost and deleted" };
  const groups = [...Map.groupBy(lost, (it) => fates[it.now] ?? "lost")].map(([fate, guests]) => {
    const names = guests.slice(0, MAX_NAMED_LOSSES).map((it) => it.guest).join(", ");
    return `${counted(guests.length, "guest")} ${fate}: ${names}${guests.length > MAX_NAMED_LOSSES ? ", …" : ""}`;
  });
  return groups.join("; ");
}

// A drain does not say how many guests each host began with, so shades compare with the `usual` number.
function showHosts(grid, drain, absent, usual) {
  const blocked = new Set(drain.blockers.map((blocker) => blocker.host));
  const named = drain.hosts.length <= MAX_NAMED_HOSTS;
  grid.classList.toggle("named", named);
  grid.classList.toggle("dense", drain.hosts.length > 1000);
  showAll(grid, "host", drain.hosts, (host) => host.name, (square, host) => {
    const status = statusOf(host, absent);
    square.classList.toggle("past", ["not safe now", "uncordoned"].includes(status));
    square.classList.toggle("absent", ["silent", "fenced", "retired"].includes(status));
    square.classList.toggle("safe", status === "safe");
    square.classList.toggle("blocked", blocked.has(host.name));
    square.dataset.shade = named || status ? 0 : Math.max(0, Math.floor(4 * (1 - host.guests_left / usual)));
    const left = (host.guests_left || !status) && `${counted(host.guests_left, "guest")} left`;
    square.title = `${host.name}: ${[status, left].filter(Boolean).join(", ")}`;
    if (named) setText(square, [host.name, status, left && `${host.guests_left}`].filter(Boolean).join(" · "));
  });
}

export function showMoves(moves, total) {
  setText(byId("moves-note"), total > MAX_ROWS ? `the oldest ${MAX_ROWS} of ${count(total)}` : "");
  // Those that wait for their turn go last.
  const ordered = moves.toSorted((a, b) => (a.phase === "preparing") - (b.phase === "preparing"));
  showAll(byId("moves"), "move", ordered, (move) => move.id, (row, move) => {
    linkGuest(row.querySelector("a"), move.guest);
    fill(row, { ".where": `${move.from} → ${move.to}`, ".figures": `${duration(move.elapsed_s)} so far · ${figuresOf(move)}` });
    const total = move.sent_bytes + move.remaining_bytes;
    row.querySelector("progress").value = total ? move.sent_bytes / total : 0;
  });
}

function figuresOf(move) {
  if (move.phase !== "copying") return move.reason ?? move.phase.replace("_", " ");
  return [
    `${bytes(move.rate_bytes_s)}/s`,
    `dirties ${bytes(move.dirty_bytes_s)}/s`,
    move.throttle_bytes_s !== null && "throttled",
    move.time_left_s !== null && `${duration(move.time_left_s)} left`,
    move.reason,
  ].filter(Boolean).join(" · ");
}
