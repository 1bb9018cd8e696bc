// Signs in, and keeps the page up to date through the public API.

import { LISTS, MAX_ROWS, showBlockers, showCensus, showDrains, showMoves, showNames, showSlowHosts } from "./fleet.js";
import { showGuest, showLostGuest, showNoGuest } from "./guest.js";
import { NIGHT_COURSE, NIGHT_ENDS, showNight, showNights, showNoNight } from "./nights.js";
import { addressWith, byId, chosen, count, duration, setText } from "./view.js";

const EVERY_MS = 1000;
const ANSWER_WITHIN_MS = 5000;
const LIVE_FOR_MS = 3500;
const MAX_LISTED_HOSTS = 3000;
const MAX_NAMES = 200;
const NEWEST_DRAINS = 5;
// These may still come after a night's end.
const AFTERMATH = ["patch_done", "patch_failed", "migration_aborted"];

// One clock stops while the computer sleeps, and the other can be set back.
const now = () => [Date.now(), performance.now()];
const msSince = (then) => Math.max(...now().map((time, clock) => time - then[clock]));
const isRecent = (then) => then !== null && msSince(then) < LIVE_FOR_MS && !document.hidden;

// When each part's data was asked for, which is the oldest that it can be.
let fleetAskedAt = null;
let guestAskedAt = null;
let nightAskedAt = null;
let fleetError = null;

let shownDrains = [];
let cordonedHosts = 0;
let restarts = {};
let unfinishedRollouts = [];
const noNights = () => ({ firsts: new Map(), lasts: new Map() });
let nights = noNights();

// In seconds since 1970, by the clock that dates the events, and not by the browser's.
let controllersTime = 0;

async function get(path) {
  let response, reply;
  try {
    response = await fetch(`v1/${path}`, {
      headers: { authorization: `Bearer ${sessionStorage.token}` },
      signal: AbortSignal.timeout(ANSWER_WITHIN_MS),
    });
    reply = await response.json();
  } catch (error) {
    if (error.name === "TimeoutError") throw new Error(`the controller has not answered within ${duration(ANSWER_WITHIN_MS / 1000)}`);
    throw new Error(response ? `the answer, with status ${response.status}, cannot be read` : "the controller cannot be reached");
  }
  if (!response.ok) throw Object.assign(new Error(reply.detail), { code: reply.code });
  controllersTime = Date.parse(response.headers.get("date")) / 1000 || Date.now() / 1000;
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
  byId("night").classList.toggle("stale", !isRecent(nightAskedAt));
}

function showSignedIn() {
  byId("sign-in").hidden = "token" in sessionStorage;
  document.querySelector("main").hidden = !byId("sign-in").hidden;
}

// The drains and rollouts that have cordons. It lists the hosts only when their number has changed.
async function newCordoners(census) {
  if (census.hosts_cordoned === cordonedHosts) return [];
  const { hosts } = await get(`hosts?state=cordoned&limit=${MAX_LISTED_HOSTS}`);
  return [...new Set(hosts.flatMap((host) => host.cordons.flatMap((cordon) => cordon.drain ?? [])))].slice(0, MAX_ROWS);
}

// A drain that is done stays on show while it has a cordon, and the newest if there is no other.
async function withEnded(active, cordoners) {
  const { drains: newest } = await get(`drains?limit=${NEWEST_DRAINS}`);
  const known = new Map([...active, ...newest].map((drain) => [drain.id, drain]));
  for (const id of new Set([...shownDrains.map((drain) => drain.id), ...cordoners]).difference(known)) {
    await get(`drains/${id}`).then(
      (drain) => known.set(id, drain),
      (error) => error.code === "not_found" || Promise.reject(error),
    );
  }
  const isOfInterest = (drain) =>
    drain.state === "done" ? drain.hosts.some((host) => host.cordoned) : drain.state !== "cancelled";
  const drains = [...known.values()].filter(isOfInterest).slice(0, active.length + MAX_ROWS);
  return drains.length ? drains : newest.slice(0, 1);
}

async function refreshFleet() {
  const [askedAt, token] = [now(), sessionStorage.token];
  try {
    const [census, { rollouts }, moves, ...lists] = await Promise.all([
      get("census"),
      get(`rollouts?state=unfinished&limit=${MAX_ROWS}`),
      get(`migrations?state=in_flight&oldest_first=true&limit=${MAX_ROWS}`),
      get(`drains?state=blocked&limit=${MAX_ROWS}`),
      get(`drains?state=running&limit=${MAX_ROWS}`),
    ]);
    const drains = await withEnded(lists.flatMap((list) => list.drains), await newCordoners(census));
    const absent = await Promise.all(
      ["silent", "fenced"].map((state) =>
        drains.length && census[`hosts_${state}`] ? get(`hosts?state=${state}&limit=${MAX_LISTED_HOSTS}`) : { hosts: [] },
      ),
    );
    const list = chosen("list");
    const named = Object.hasOwn(LISTS, list) && (await get(`${LISTS[list]}&limit=${MAX_NAMES}`));
    showDrains(drains, new Map(absent.flatMap(({ hosts }) => hosts.map((host) => [host.name, host.state]))), [
      lists.some((list) => list.next) && `not all of them`,
      absent.some((list) => list.next) && `only ${count(MAX_LISTED_HOSTS)} silent or fenced hosts are marked`,
    ]);
    showBlockers(drains, rollouts);
    showSlowHosts([...drains, ...rollouts], census);
    showNames(list, named);
    [shownDrains, unfinishedRollouts, cordonedHosts] = [drains, rollouts, census.hosts_cordoned];
    showCensus(census);
    showMoves(moves.migrations, census.in_flight);
    [fleetAskedAt, fleetError] = [askedAt, null];
  } catch (error) {
    if (["unauthorized", "forbidden"].includes(error.code) && token === sessionStorage.token) {
      sessionStorage.removeItem("token");
      fleetAskedAt = null;
    }
    fleetError = error.message;
    showSignedIn();
  }
}

const wantedGuest = () => chosen("guest");

function forgetGuest(message) {
  guestAskedAt = null;
  showNoGuest(message);
}

// The log is read again only for a new process. Its event may come a little later.
async function restartsOf(guest) {
  const key = `${guest.id} ${guest.host} ${guest.pid}`;
  if (restarts.key !== key) restarts = { key, since: now() };
  if (!restarts.events || msSince(restarts.since) < ANSWER_WITHIN_MS) {
    restarts.events = (await get(`events?guest=${guest.id}&kind=guest_restarted,guest_recovered&limit=10000`)).events;
  }
  return restarts.events.map((event) => ({ ...event, age_s: Math.max(controllersTime - event.time, 0) }));
}

async function refreshGuest() {
  const [askedAt, name] = [now(), wantedGuest()];
  if (!name) return forgetGuest("");
  try {
    const guest = await get(`guests/${encodeURIComponent(name)}`);
    const isLost = guest.pid === null;
    const [{ events }, host, returns] = await Promise.all([
      get(isLost ? `events?guest=${guest.id}&kind=guest_lost,restart_waits&limit=10000` : `guests/${guest.id}/history`),
      isLost && get(`hosts?host=${guest.host}`).then(({ hosts }) => hosts[0]),
      isLost || restartsOf(guest),
    ]);
    if (name !== wantedGuest()) return;
    if (isLost) showLostGuest(guest, host, events);
    else showGuest(guest, events, returns);
    guestAskedAt = askedAt;
  } catch (error) {
    if (name === wantedGuest()) forgetGuest(error.message);
  }
}

// Reads on from where it stopped. Any news outdates the report that is kept.
async function followNights() {
  for (let isFull = true; isFull; ) {
    const page = await get(`events?kind=${[...NIGHT_COURSE, ...AFTERMATH]}${nights.next ? `&after=${nights.next}` : ""}`);
    if (page.events.length) nights.report = null;
    for (const event of page.events.filter((it) => NIGHT_COURSE.includes(it.kind))) {
      if (!nights.firsts.has(event.drain)) nights.firsts.set(event.drain, event);
      nights.lasts.set(event.drain, event);
      nights.latest = event.drain;
    }
    [nights.next, isFull] = [page.next, page.is_full];
  }
}

async function refreshNights() {
  const askedAt = now();
  try {
    await followNights();
    // An older night may have been resumed since a newer one ended.
    const isDrain = nights.lasts.get(nights.latest)?.kind.startsWith("drain");
    const id = chosen("night") ?? ((isDrain && unfinishedRollouts[0]?.id) || nights.latest);
    showNights(nights, id, unfinishedRollouts);
    if (!id) return showNoNight("none on record");
    if (nights.report?.id !== id || !nights.report.course.some((event) => NIGHT_ENDS.includes(event.kind))) {
      nights.report = await get(`rollouts/${encodeURIComponent(id)}/report`);
    }
    showNight(nights.report, unfinishedRollouts.find((rollout) => rollout.id === id), controllersTime);
    nightAskedAt = askedAt;
  } catch (error) {
    // The ledger may have been lost, with its nights.
    if (error.code === "not_found") nights = noNights();
    showNoNight(error.message);
  }
}

// The next call waits for the last, so a slow controller is never piled upon, and no reply overtakes
// another. Returns a function that skips the rest between two calls.
function keep(refresh) {
  let hurry;
  (async () => {
    for (;;) {
      const hurried = new Promise((resolve) => (hurry = resolve));
      if ("token" in sessionStorage && !document.hidden) await refresh();
      showFreshness();
      await Promise.race([hurried, new Promise((resolve) => setTimeout(resolve, EVERY_MS))]);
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
const hurryNights = keep(refreshNights);
setInterval(showFreshness, EVERY_MS / 4);

onSubmit("sign-in", () => {
  sessionStorage.token = encodeURI(byId("token").value.trim());
  byId("token").value = "";
  showSignedIn();
  hurryFleet();
  hurryNights();
});
onSubmit("find-guest", () => {
  location.hash = addressWith("guest", byId("guest-name").value.trim());
});
addEventListener("hashchange", () => {
  byId("guest-name").value = wantedGuest() ?? "";
  if (wantedGuest()) byId("find-guest").scrollIntoView({ block: "nearest" });
  forgetGuest("");
  hurryFleet();
  hurryGuest();
  hurryNights();
});
document.addEventListener("visibilitychange", () => {
  showFreshness();
  hurryFleet();
  hurryGuest();
  hurryNights();
});
