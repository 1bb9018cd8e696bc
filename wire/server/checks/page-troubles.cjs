// What the live page says when something is blocked, has failed or is lost.

const assert = require("node:assert/strict");
const { dirname } = require("node:path");
const { execFileSync } = require("node:child_process");
const { cli, enter, lab, play, see } = require("./browser.cjs");

const pin = (guest, host) => cli(`guest create ${guest} --memory 1MiB --pinned --host ${host}`);

async function signIn(page) {
  await page.goto(lab.api[0]);
  await enter(page, "Token", cli("token create page --scope read").token);
  await see(page, "#census", "6hosts up");
}

async function namesWhatBlocksARollout(page) {
  pin("anchor", "host-0");
  const { id } = cli("rollout start host-0 --detach");
  await see(page, "#blockers", "anchor on host-0");
  await see(page, "#night-summary", "blocked:");
  cli(`rollout cancel ${id}`);
  cli("guest delete anchor");
}

async function namesEachBlockedGuest(page) {
  for (const [guest, host] of [["c1", "host-1"], ["c2", "host-1"], ["c3", "host-2"]]) pin(guest, host);
  cli("drain host-1 host-2 --detach");
  for (const text of ["c1 on host-1", "c2 on host-1", "c3 on host-2"]) await see(page, "#blockers", text);
}

async function keepsAFinishedDrainBesideABlockedOne(page) {
  const { id } = cli("drain host-3");
  await page.reload();
  await see(page, `[data-key="${id}"] .host.safe`, "host-3");
  await see(page, ".drain .state", "blocked");
  cli("host uncordon host-3");
  await page.locator(`[data-key="${id}"]`).waitFor({ state: "detached" });
}

async function showsNoOldNightAsLive(page) {
  cli("guest create moth --memory 1MiB --host host-0");
  const { id } = cli("rollout start host-0 --detach");
  await see(page, `#nights [data-key="${id}"][aria-current="true"]`);
  await page.route("**/v1/rollouts/*/report", () => {});
  await see(page, "#night.stale", "0 failed");
  await page.unrouteAll();
}

async function countsARepairedHostAsPatched(page) {
  const { id } = cli("rollout list").rollouts[0];
  assert.throws(() => execFileSync(process.env.STILLPOINT, ["rollout", "run", id, "--", "false"], { stdio: "pipe" }));
  await see(page, "#night-summary", "0 hosts patched, 1 failed");
  cli(`rollout finish ${id} host-0 --ok --force`);
  await see(page, "#night-summary", "done: 1 host patched, 0 failed");
}

async function keepsTheNightWhenAGuestIsChosen(page) {
  const older = cli("rollout list").rollouts[0].id;
  const { id } = cli("rollout start host-0 --detach");
  cli(`rollout cancel ${id}`);
  await see(page, "#night-summary", "cancelled");
  await page.locator(`#nights [data-key="${older}"]`).click();
  await page.locator("#night-lists a", { hasText: "moth" }).first().click();
  await page.reload();
  await see(page, "#guest-summary", "running on");
  await see(page, `#nights [data-key="${older}"][aria-current="true"]`);
}

async function countsAFencedHost(page) {
  pin("mortal", "host-0");
  execFileSync(process.env.STILLPOINT, ["lab", "power", "host-0", "off", "--dir", dirname(process.env.STILLPOINT_CONFIG)]);
  await see(page, "#census", "5hosts up0silent1fenced");
}

async function saysWhyAGuestIsLost(page) {
  await enter(page, "name or id", "mortal");
  for (const text of ["Its host is fenced", "No saved copy", "waits to be recovered"]) await see(page, "#guest-reasons", text);
}

async function asksAgainAfterAConfinedToken(page) {
  await page.evaluate(() => sessionStorage.clear());
  await page.reload();
  await enter(page, "Token", cli("token create tenant --scope read --label team=a").token);
  await see(page, "#freshness", "only for guests");
  await see(page, "#sign-in");
}

play(signIn, [
  namesWhatBlocksARollout,
  namesEachBlockedGuest,
  keepsAFinishedDrainBesideABlockedOne,
  showsNoOldNightAsLive,
  countsARepairedHostAsPatched,
  keepsTheNightWhenAGuestIsChosen,
  countsAFencedHost,
  saysWhyAGuestIsLost,
  asksAgainAfterAConfinedToken,
]);
