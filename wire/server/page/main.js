// Signs in, and keeps the page up to date through the public API.

import { MAX_ROWS, showCensus, showDrains, showMoves } from "./fleet.js";
import { showGuest, showNoGuest } from "./guest.js";
import { showNight, showNights, showNoNight } from "./nights.js";
import { byId, count, duration, setText } from "./view.js";

const EVERY_MS = 1000;
const NIGHTS_EVERY_MS = 10_000;
const ANSWER_WITHIN_MS = 5000;
const LIVE_FOR_MS = 3500;
const MAX_SILENT_HOSTS = 3000;

// One clock stops while the computer sleeps, and the other can be set back.
const now = () => [Date.now(), performance.now()];
const msSince = (then) => Math.max(...now().map((time, clock) => time - then[clock]));
const isRecent = (then) => then !== null && msSince(then) < LIVE_FOR_MS && !document.hidden;

// When each part's data was asked for, which is the oldest that it can be.
let fleetAskedAt = null;
let guestAskedAt = null;
let fleetError = null;

async function get(path) {
  const response = await fetch(`v1/${path}`, {
    headers: { authorization: `Bearer ${sessionStorage.token}` },
    signal: AbortSignal.timeout(ANSWER_WITHIN_MS),
  });
  const reply = await response.json();
  if (!response.ok) throw Object.assign(new Error(reply.detail), { code: reply.code });
  return reply;
}

// Goes by the data's age, so that a slow answer or a hidden tab needs no error to be noticed.
function showFreshness() {
  const isLive = fleetError === null && isRecent(fleetAskedAt);
  const age = fleetAskedAt && `Last heard ${duration(msSince(fleetAskedAt) / 1000)} ago`;
  setText(byId("freshness"), isLive ? "live" : [age, fleetError].filter(Boolean).join(": "));
  document.body.classList.toggle("stale", !isLive);
  document.body.classList.toggle("unheard", fleetAskedAt === null);
  byId("guest").classList.toggle("stale", guestAskedAt !== null && !isRecent(guestAskedAt));
}

function showSignedIn() {
  byId("sign-in").hidden = "token" in sessionStorage;
  document.querySelector("main").hidden = !byId("sign-in").hidden;
}

async function refreshFleet() {
  const [askedAt, token] = [now(), sessionStorage.token];
  try {
    const [census, moves, ...lists] = await Promise.all([
      get("census"),
      get(`migrations?state=in_flight&oldest_first=true&limit=${MAX_ROWS}`),
      get(`drains?state=blocked&limit=${MAX_ROWS}`),
      get(`drains?state=running&limit=${MAX_ROWS}`),
    ]);
    // A drain that changes between the two calls is in both lists.
    const active = new Map(lists.flatMap((list) => list.drains).map((drain) => [drain.id, drain]));
    // The newest drain stays on show after it has ended.
    const drains = active.size ? [...active.values()] : (await get("drains?limit=1")).drains;
    const needsSilent = drains.length && census.hosts_silent;
    const silent = needsSilent ? await get(`hosts?state=silent&limit=${MAX_SILENT_HOSTS}`) : { hosts: [] };
    showDrains(drains, new Set(silent.hosts.map((host) => host.name)), [
      lists.some((list) => list.next) && `not all of them`,
      silent.next && `only ${count(MAX_SILENT_HOSTS)} silent hosts are marked`,
    ]);
    showCensus(census);
    showMoves(moves.migrations, census.in_flight);
    [fleetAskedAt, fleetError] = [askedAt, null];
  } catch (error) {
    if (error.code === "unauthorized" && token === sessionStorage.token) {
      sessionStorage.removeItem("token");
      fleetAskedAt = null;
    }
    fleetError = error.message;
    showSignedIn();
  }
}

const wantedGuest = () => new URLSearchParams(location.hash.slice(1)).get("guest");

function forgetGuest(message) {
  guestAskedAt = null;
  showNoGuest(message);
}

async function refreshGuest() {
  const [askedAt, name] = [now(), wantedGuest()];
  if (!name) return forgetGuest("");
  try {
    const guest = await get(`guests/${encodeURIComponent(name)}`);
    const { events } = guest.pid === null ? { events: [] } : await get(`guests/${guest.id}/history`);
    if (name !== wantedGuest()) return;
    showGuest(guest, events);
    guestAskedAt = askedAt;
  } catch (error) {
    if (name === wantedGuest()) forgetGuest(error.message);
  }
}

async function refreshNights() {
  try {
    let page = await get("events?kind=rollout_started");
    const events = page.events;
    while (page.is_full) {
      page = await get(`events?kind=rollout_started&after=${page.next}`);
      events.push(...page.events);
    }
    const starts = events.filter((event) => event.drain);
    const id = new URLSearchParams(location.hash.slice(1)).get("night") ?? starts.at(-1)?.drain;
    showNights(starts, id);
    if (id) showNight(await get(`rollouts/${encodeURIComponent(id)}/report`));
    else showNoNight("none on record");
  } catch (error) {
    showNoNight(error.message);
  }
}

// The next call waits for the last, so a slow controller is never piled upon, and no reply overtakes
// another. Returns a function that skips the rest between two calls.
function keep(refresh, everyMs = EVERY_MS) {
  let hurry;
  (async () => {
    for (;;) {
      const hurried = new Promise((resolve) => (hurry = resolve));
      if ("token" in sessionStorage && !document.hidden) await refresh();
      showFreshness();
      await Promise.race([hurried, new Promise((resolve) => setTimeout(resolve, everyMs))]);
    }
  })();
  return () => hurry();
}

function onSubmit(form, act) {
  byId(form).addEventListener("submit", (event) => {
    event.preventDefault();
    act();
  });
}

byId("guest-name").value = wantedGuest() ?? "";
showSignedIn();
const [hurryFleet, hurryGuest] = [keep(refreshFleet), keep(refreshGuest)];
const hurryNights = keep(refreshNights, NIGHTS_EVERY_MS);
setInterval(showFreshness, EVERY_MS / 4);

onSubmit("sign-in", () => {
  sessionStorage.token = encodeURI(byId("token").value.trim());
  byId("token").value = "";
  showSignedIn();
  hurryFleet();
  hurryNights();
});
onSubmit("find-guest", () => {
  location.hash = new URLSearchParams({ guest: byId("guest-name").value.trim() });
});
addEventListener("hashchange", () => {
  byId("guest-name").value = wantedGuest() ?? "";
  if (wantedGuest()) byId("find-guest").scrollIntoView({ block: "nearest" });
  forgetGuest("");
  hurryGuest();
  hurryNights();
});
document.addEventListener("visibilitychange", () => {
  showFreshness();
  hurryFleet();
  hurryGuest();
});
