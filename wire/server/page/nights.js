// Shows rollouts and drains, from the event log.

import { byId, count, counted, duration, fill, link, linkGuest, setText, showAll } from "./view.js";

export const NIGHT_ENDS = ["rollout_done", "rollout_cancelled", "drain_done", "drain_cancelled"];
export const NIGHT_COURSE = ["drain_started", "rollout_started", "rollout_paused", "rollout_halted", "rollout_resumed", ...NIGHT_ENDS];

const MAX_NIGHTS = 14;
const MAX_TURNS = 60;
const MAX_EVENTS = 100;

const LISTS = {
  failures: "Failed hosts",
  repairs: "Repaired hosts",
  guests: "Guests lost, restarted or stopped, in the whole fleet",
  incidents: "Incidents, in the whole fleet",
  aborts: "Aborts",
  worst_blackouts: "Worst blackouts",
  worst_stalls: "Worst stalls",
  course: "Course",
};

const clock = (time) => (time ? new Date(time * 1000).toLocaleString("sv") : "");

// The log does not say that a rollout is blocked, and its record may lag the log's end.
function stateOf(lastEvent, rollout) {
  const logged = lastEvent?.kind.split("_")[1] ?? "unknown";
  return ["done", "cancelled"].includes(logged) ? logged : (rollout?.state ?? logged);
}

// The log may lack a night's start, so each is dated by its first event.
export function showNights({ firsts, lasts }, shown, unfinished) {
  const rolloutOf = (first) => unfinished.find((rollout) => rollout.id === first.drain);
  const listed = [...firsts.values()].reverse().filter((first, place) => place < MAX_NIGHTS || rolloutOf(first));
  showAll(byId("nights"), "night-link", listed, (first) => first.drain, (anchor, first) => {
    anchor.dataset.kind = first.kind.split("_")[0];
    setText(anchor, `${clock(first.time)} ${anchor.dataset.kind} ${stateOf(lasts.get(first.drain), rolloutOf(first))}`);
    link(anchor, "night", first.drain);
    anchor.ariaCurrent = first.drain === shown;
  });
}

export function showNoNight(message) {
  byId("night").hidden = true;
  setText(byId("nights-note"), message);
}

// A figure that is shown only while it is not zero.
function ofHosts(rollout, name, numberOf) {
  const sum = rollout?.hosts.reduce((sum, host) => sum + numberOf(host), 0);
  return sum ? [`${name}: ${count(sum)}`] : [];
}

// `rollout` is its record, while it is unfinished. `now` is the controller's time.
export function showNight(night, rollout, now) {
  const total = (kind) => night.counts[kind] ?? 0;
  const state = stateOf(night.course.findLast((event) => NIGHT_COURSE.includes(event.kind)), rollout);
  const having = (...states) => rollout.hosts.filter((host) => states.includes(host.state)).length;
  const skipped = new Set(night.course.filter((event) => event.kind === "host_skipped").map((event) => event.host));
  night.turns.filter((turn) => turn.ended_at && !turn.failed).forEach((turn) => skipped.delete(turn.host));
  // A host that is tried again can fail twice, and a list may be cut short.
  const failed = new Set(night.failures.map((event) => event.host)).difference(new Set(night.repairs.map((event) => event.host)));
  const unlisted = total("patch_failed") - night.failures.length;
  const patches = [
    `${counted(total("patch_done"), "host")} patched`,
    `${count(failed.difference(skipped).size + unlisted)} failed`,
    ...(skipped.size ? [`${count(skipped.size)} skipped`] : []),
  ];
  const figures = [
    ...(night.course[0]?.kind.startsWith("drain") ? [] : patches),
    ...(rollout ? [`${count(having("checking", "emptying", "ready", "patching"))} in their turns`, `${count(having("waiting"))} waiting`] : []),
    ...(rollout?.soak?.until ? [`its canaries soak for ${duration(Math.max(rollout.soak.until - now, 0))} more`] : []),
    ...ofHosts(rollout, "guests under notice", (host) => host.notices ?? 0),
    ...ofHosts(rollout, "VMs shut down for a patch", (host) => host.shut_down?.length ?? 0),
    counted(total("migration_committed"), "move"),
    `${count(total("migration_aborted"))} aborted`,
  ];
  byId("night").hidden = false;
  setText(byId("nights-note"), night.turns.length > MAX_TURNS ? `the first ${MAX_TURNS} hosts` : "");
  setText(byId("night-summary"), `${state}: ${figures.join(", ")}`);
  showTurns(night.turns.slice(0, MAX_TURNS), rollout && now);
  const lists = Object.entries(LISTS).filter(([name]) => night[name].length);
  showAll(byId("night-lists"), "event-list", lists, ([name]) => name, (list, [name, title]) => {
    fill(list, { h3: night[name].length > MAX_EVENTS ? `${title} (the first ${MAX_EVENTS})` : title });
    showAll(list.querySelector("div"), "event", night[name].slice(0, MAX_EVENTS), (event) => event.cursor, showEvent);
  });
}

// While the night goes on, the axis ends `now`.
function showTurns(turns, now) {
  const times = turns.flatMap((turn) => [turn.emptying_at, turn.patching_at, turn.ended_at]).filter(Boolean);
  const [first, last] = [Math.min(...times), Math.max(...times, now ?? 0)];
  byId("turns-axis").hidden = !times.length;
  if (times.length) fill(byId("turns-axis"), { ".from": clock(first), ".to": `${duration(last - first)} later${now ? ": now" : ""}` });
  const share = (seconds) => `${(100 * seconds) / (last - first || 1)}%`;
  showAll(byId("turns"), "lane", turns, (turn) => turn.host, (lane, turn) => {
    fill(lane, { ".name": turn.host });
    const stretches = [
      ["emptying", turn.emptying_at, turn.patching_at ?? turn.ended_at],
      [turn.failed ? "failed" : "patching", turn.patching_at ?? turn.ended_at, turn.ended_at],
    ].filter(([, from]) => from);
    showAll(lane.querySelector(".track"), "stretch", stretches, ([kind]) => kind, (bar, [kind, from, to]) => {
      bar.dataset.kind = kind;
      bar.title = `${kind} from ${clock(from)}${to ? `, for ${duration(Math.max(to - from, 0))}` : ""}`;
      Object.assign(bar.style, { left: share(from - first), width: share((to ?? last) - from) });
    });
  });
}

function showEvent(row, event) {
  const particulars = [
    [event.host, event.to].filter(Boolean).join(" → "),
    event.blackout_ms && `blackout ${event.blackout_ms} ms`,
    event.stall_ms > (event.blackout_ms ?? 0) && `stall ${event.stall_ms} ms`,
    event.detail,
  ];
  linkGuest(row.querySelector("a"), event.guest ?? "");
  fill(row, {
    ".when": clock(event.time),
    ".kind": event.kind.replaceAll("_", " "),
    ".particulars": particulars.filter(Boolean).join(", "),
    ".actor": event.actor,
  });
}
