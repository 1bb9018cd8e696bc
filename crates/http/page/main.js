// Signs in, and keeps the page up to date through the public API.

import { MAX_ROWS, showCensus, showDrains, showMoves } from "./fleet.js";
import { showGuest, showNoGuest } from "./guest.js";
import { byId, duration, setText } from "./view.js";

const EVERY_MS = 1000;
const ANSWER_WITHIN_MS = 5000;

let lastHeard = null;

async function get(path) {
  const response = await fetch(`v1/${path}`, {
    headers: { authorization: `Bearer ${sessionStorage.token}` },
    signal: AbortSignal.timeout(ANSWER_WITHIN_MS),
  });
  const reply = await response.json();
  if (!response.ok) throw Object.assign(new Error(reply.detail), { code: reply.code });
  return reply;
}

function setStatus(text, isStale) {
  setText(byId("freshness"), text);
  document.body.classList.toggle("stale", isStale);
}

function showSignedIn() {
  byId("sign-in").hidden = "token" in sessionStorage;
  document.querySelector("main").hidden = !byId("sign-in").hidden;
}

async function refreshFleet() {
  try {
    const [census, moves, ...lists] = await Promise.all([
      get("census"),
      get(`migrations?state=in_flight&oldest_first=true&limit=${MAX_ROWS}`),
      get(`drains?state=blocked&limit=${MAX_ROWS}`),
      get(`drains?state=running&limit=${MAX_ROWS}`),
    ]);
    const active = lists.flatMap((list) => list.drains);
    // The newest drain stays on show after it has ended.
    showDrains(active.length ? active : (await get("drains?limit=1")).drains);
    showCensus(census);
    showMoves(moves.migrations, census.in_flight);
    lastHeard = performance.now();
    setStatus("live", false);
  } catch (error) {
    if (error.code === "unauthorized") sessionStorage.removeItem("token");
    const age = lastHeard ? `Last heard ${duration((performance.now() - lastHeard) / 1000)} ago: ` : "";
    setStatus(age + error.message, true);
    showSignedIn();
  }
}

const wantedGuest = () => new URLSearchParams(location.hash.slice(1)).get("guest");

async function refreshGuest() {
  const name = wantedGuest();
  if (!name) return showNoGuest("");
  try {
    const guest = await get(`guests/${encodeURIComponent(name)}`);
    const { events } = guest.state === "lost" ? { events: [] } : await get(`guests/${guest.id}/history`);
    if (name === wantedGuest()) showGuest(guest, events);
  } catch (error) {
    if (name === wantedGuest()) showNoGuest(error.message);
  }
}

// The next call waits for the last, so a slow controller is never piled upon.
async function keep(refresh) {
  for (;;) {
    if ("token" in sessionStorage && !document.hidden) await refresh();
    await new Promise((resolve) => setTimeout(resolve, EVERY_MS));
  }
}

function onSubmit(form, act) {
  byId(form).addEventListener("submit", (event) => {
    event.preventDefault();
    act();
  });
}

onSubmit("sign-in", () => {
  sessionStorage.token = encodeURI(byId("token").value.trim());
  byId("token").value = "";
  showSignedIn();
  refreshFleet();
});
onSubmit("find-guest", () => {
  location.hash = new URLSearchParams({ guest: byId("guest-name").value.trim() });
});
addEventListener("hashchange", () => {
  byId("guest-name").value = wantedGuest() ?? "";
  byId("find-guest").scrollIntoView({ block: "nearest" });
  refreshGuest();
});

byId("guest-name").value = wantedGuest() ?? "";
showSignedIn();
keep(refreshFleet);
keep(refreshGuest);
