// One guest: why it is not running, and a timeline of its hosts and holds.

import { byId, bytes, counted, duration, setText, showAll } from "./view.js";

const MAX_LANES = 12;
const MAX_REASONS = 12;

export function showNoGuest(message) {
  setText(byId("guest-summary"), message);
  byId("guest-reasons").replaceChildren();
  byId("timeline").replaceChildren();
}

function showReasons(reasons) {
  showAll(byId("guest-reasons"), "reason", reasons, ([key]) => key, (item, [, text]) => setText(item, text));
}

// With no process there is nobody to ask for its epoch, holds or history. `events` are the log's.
export function showLostGuest(guest, host, events) {
  setText(byId("guest-summary"), `${guest.state}, last on ${guest.host}`);
  byId("timeline").replaceChildren();
  const latest = events.findLast((event) => event.guest_id === guest.id);
  const restart = latest?.kind === "restart_waits" ? `Its restart waits: ${latest.detail}` : "Its restart is being tried.";
  showReasons([
    ["cause", host?.state === "up" ? "Its process is gone." : `Its host is ${host?.state ?? "unknown"}.`],
    ["copy", guest.rescued ? `Its last copy is saved as ${guest.rescued}.` : "No saved copy of it is known."],
    ["next", guest.restart === "on-failure" ? restart : "It waits to be recovered or deleted."],
  ]);
}

// `returns` are the log's events of its restarts and recoveries.
export function showGuest(guest, events, returns) {
  setText(byId("guest-summary"), [
    `${guest.state} on ${guest.host}`,
    `${guest.vcpus} vCPUs, ${bytes(guest.memory_bytes)}`,
    `epoch ${guest.epoch}`,
    counted(guest.moves, "move"),
    ...(returns.length ? [counted(returns.length, "restart")] : []),
  ].join(" · "));
  const last = returns.at(-1);
  const told = last && `It was lost, and ${last.kind.split("_")[1]} on ${last.host} ${duration(last.age_s)} ago.`;
  showReasons([...reasonsOf(guest), ...(last ? [["return", told]] : [])]);
  // The history is read after the guest, and may be ahead of it.
  const known = events.filter((event) => event.epoch <= guest.epoch);
  if (known.length) showTimeline(stretchesOf(guest, known), known[0].epoch > 1);
  else if (last) showTimeline(stretchesOf(guest, [{ ...last, what: "arrived", hold: null }]), true);
  else byId("timeline").replaceChildren();
}

function reasonsOf(guest) {
  const reasons = guest.holds.slice(0, MAX_REASONS).map((hold) => {
    const until = hold.ttl_left_s === null ? "" : `, and lapses in ${duration(hold.ttl_left_s)}`;
    const since = `has lasted ${duration(hold.age_s)}${until}`;
    return [hold.epoch, `The ${hold.kind} hold of ${hold.holder}, at epoch ${hold.epoch}, ${since}.`];
  });
  const more = guest.holds.length - reasons.length;
  if (more) reasons.push(["more", `There are ${more} more holds.`]);
  if (guest.suspended_at !== null) reasons.unshift(["asleep", `Suspended at epoch ${guest.suspended_at}.`]);
  return reasons;
}

// Stretches of time, each from `from` to `to` seconds ago. Events come oldest first, and nothing is
// known of the time before them. A stretch whose start has been forgotten has no `from`.
function stretchesOf(guest, events) {
  const stretches = new Map();
  const note = (key, lane, kind, known) =>
    stretches.set(key, { key, lane, kind, to: 0, ...stretches.get(key), ...known });
  const laneOf = (hold) => (hold.kind === "pause" ? hold.holder : hold.kind);
  let stay = "first host";
  let sleep = "first sleep";
  let finalPause = null;
  if (events[0].what !== "arrived") note(stay, "host", "host", { label: events[0].host });
  for (const event of events) {
    const ago = event.age_s;
    if (event.what === "arrived") {
      if (stretches.has(stay)) note(stay, "host", "host", { to: ago });
      note((stay = `host ${event.epoch}`), "host", "host", { from: ago, label: event.host });
      if (finalPause !== null) note(finalPause, "migration", "migration", { to: ago });
      finalPause = null;
    } else if (event.what === "suspended") {
      note((sleep = `sleep ${event.epoch}`), "suspended", "suspended", { from: ago });
    } else if (event.what === "woken") {
      note(sleep, "suspended", "suspended", { to: ago });
    }
    if (event.hold !== null) {
      const known = event.what === "held" ? { from: ago } : { to: ago, ending: event.what };
      note(event.hold, laneOf(event), event.kind, known);
      if (event.kind === "migration") finalPause = event.what === "held" ? event.hold : null;
    }
  }
  for (const hold of guest.holds) note(hold.epoch, laneOf(hold), hold.kind, { from: hold.age_s });
  if (guest.suspended_at !== null) note(sleep, "suspended", "suspended", {});
  return { span: Math.max(events[0].age_s, 0.001), stretches: [...stretches.values()] };
}

function showTimeline({ span, stretches }, isCut) {
  // A holder may call itself "host", so the kind is part of a lane's key.
  const all = [...Map.groupBy(stretches, (it) => `${it.kind} ${it.lane}`)];
  // Where there are too many, those stay that are still going on or ended last.
  const ended = ([, lane]) => Math.min(...lane.map((it) => it.to));
  const shown = new Set(all.toSorted((a, b) => ended(a) - ended(b)).slice(0, MAX_LANES));
  const lanes = all.filter((lane) => shown.has(lane));
  const label = `${duration(span)} ago${isCut ? "; no record before that" : ""}`;
  const hidden = all.length - lanes.length;
  const axis = { key: "axis", lane: hidden ? `and ${hidden} more` : "", kind: "axis", from: span, to: 0, label };
  showAll(byId("timeline"), "lane", [...lanes, ["axis", [axis]]], ([key]) => key, (lane, [, all]) => {
    setText(lane.querySelector(".name"), all[0].lane);
    showAll(lane.querySelector(".track"), "stretch", all, (it) => it.key, (bar, it) => {
      bar.dataset.kind = it.kind;
      bar.dataset.ending = it.ending ?? "";
      bar.style.right = `${(100 * it.to) / span}%`;
      bar.style.width = `${(100 * (Math.min(it.from ?? span, span) - it.to)) / span}%`;
      const lasted = `${it.from === undefined ? "at least " : ""}${duration((it.from ?? span) - it.to)}`;
      bar.title = `${it.label ?? it.lane}: ${lasted}, ${it.ending ?? (it.to ? "over" : "so far")}`;
      setText(bar, it.label ?? "");
    });
  });
}
