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

const failing = (...words) =>
  assert.throws(() => execFileSync(process.env.STILLPOINT, [...words, "--", "false"], { stdio: "pipe" }));

async function namesABlockerWhileOtherHostsGoOnAndAfterAPause(page) {
  pin("anchor", "host-0");
  const { id } = cli("rollout start host-0 host-4 --detach");
  await see(page, "#night-summary", "running: 0 hosts patched, 0 failed, 1 in their turns, 1 waiting");
  await see(page, "#blockers", "anchor on host-0");
  await see(page, "#turns-axis", /\b[2-9] s later: now/);
  cli(`rollout pause ${id}`);
  await see(page, "#night-summary", "paused: 0 hosts patched, 0 failed, 0 in their turns, 2 waiting");
  await page.reload();
  await see(page, "#blockers", "anchor on host-0");
}

async function showsTheHaltOfAnOlderNight(page) {
  const older = cli("rollout list").rollouts[0].id;
  execFileSync(process.env.STILLPOINT, ["rollout", "start", "host-5", "--", "true"], { stdio: "pipe" });
  await see(page, "#night-summary", "done: 1 host patched");
  failing("rollout", "resume", older);
  await see(page, "#night-summary", "halted: 0 hosts patched, 1 failed, 0 in their turns, 1 waiting");
  await see(page, `#nights [data-key="${older}"]`, "halted");
  for (const text of ["it has halted", "host-4", "anchor on host-0"]) await see(page, "#blockers", text);
  await page.screenshot({ path: "page-halted.png" });
  cli(`rollout finish ${older} host-4 --ok --force`);
  cli(`rollout cancel ${older}`);
  cli("guest delete anchor");
}

async function namesEachBlockedGuest(page) {
  for (const [guest, host] of [["c1", "host-1"], ["c2", "host-1"], ["c3", "host-2"]]) pin(guest, host);
  cli("drain host-1 host-2 --detach");
  for (const text of ["c1 on host-1", "c2 on host-1", "c3 on host-2"]) await see(page, "#blockers", text);
}

async function keepsAFinishedDrainBesideABlockedOne(page) {
  const { id } = cli("drain host-3");
  for (let n = 0; n < 5; n++) cli(`drain cancel ${cli("drain host-1 --detach").id}`);
  await page.reload();
  await see(page, `[data-key="${id}"] .host.safe`, "host-3");
  await see(page, ".drain .state", "blocked");
  cli("host uncordon host-3");
  await page.locator(`#drains [data-key="${id}"]`).waitFor({ state: "detached" });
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
  failing("rollout", "run", id);
  await see(page, "#night-summary", "0 hosts patched, 1 failed");
  cli(`rollout finish ${id} host-0 --ok --force`);
  await see(page, "#night-summary", "done: 1 host patched, 0 failed");
}

async function tellsOfACheckAndASkip(page) {
  const { id } = cli("rollout start host-4 host-5 --before true --detach");
  await page.locator(`#nights [data-key="${id}"]`).click();
  await see(page, "#night-summary", "running: 0 hosts patched, 0 failed, 1 in their turns, 1 waiting");
  cli(`rollout skip ${id} host-5`);
  await see(page, "#night-summary", /^running: 0 hosts patched, 0 failed, 1 skipped/);
  await see(page, "#night-lists", "host skipped");
  cli(`rollout cancel ${id}`);
  await see(page, "#night-summary", /^cancelled/);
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

let fatalDrain;

async function countsAFencedHost(page) {
  pin("mortal", "host-0");
  for (const guest of ["tied --pinned", "phoenix"]) {
    cli(`guest create ${guest} --memory 1MiB --host host-0 --restart on-failure`);
  }
  // With no destination, its guests stay until the host dies.
  const others = [1, 2, 3, 4, 5].map((number) => `--avoid host-${number}`).join(" ");
  fatalDrain = cli(`drain host-0 --detach ${others}`).id;
  execFileSync(process.env.STILLPOINT, ["lab", "power", "host-0", "off", "--dir", dirname(process.env.STILLPOINT_CONFIG)]);
  await see(page, "#census", "5hosts up0silent1fenced0retired");
  await page.locator("#census a", { hasText: "fenced" }).click();
  await see(page, "#names", "fenced: host-0");
  await see(page, `[data-key="${fatalDrain}"] .host.absent`, "host-0 · fenced");
}

async function saysAtOnceWhyARestartWaits(page) {
  await enter(page, "name or id", "tied");
  // Half the time after which any wait is told.
  await page.locator("#guest-reasons", { hasText: /restart waits.*pinned/ }).waitFor({ timeout: 15_000 });
}

async function tellsRestartedGuestsFromLostOnes(page) {
  await see(page, `[data-key="${fatalDrain}"] .lost`, /^\d guests still lost: .*; 1 guest lost and restarted: phoenix$/);
  await see(page, "#blockers", "host-0 is fenced");
  await page.screenshot({ path: "page-fenced.png" });
  const shown = execFileSync(process.env.STILLPOINT, ["drain", "show", fatalDrain], { encoding: "utf8" });
  assert.match(shown, /host-0 is fenced[^]*mortal +lost[^]*phoenix +restarted/);
  assert.doesNotMatch(shown, /silent/);
}

async function showsAGuestsRestart(page) {
  await enter(page, "name or id", "phoenix");
  await see(page, "#guest-summary", "1 restart");
  await see(page, "#guest-reasons", /It was lost, and restarted on host-\d/);
  await see(page, '#timeline [data-kind="host"]', "host-");
}

async function saysWhyAGuestIsLost(page) {
  await enter(page, "name or id", "mortal");
  for (const text of ["Its host is fenced", "No saved copy", "waits to be recovered"]) await see(page, "#guest-reasons", text);
}

async function countsARetiredHost(page) {
  cli("host retire host-0");
  await see(page, "#census", "1retired");
  await page.locator("#census a", { hasText: "retired" }).click();
  await see(page, "#names", "retired: host-0");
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
  namesABlockerWhileOtherHostsGoOnAndAfterAPause,
  showsTheHaltOfAnOlderNight,
  namesEachBlockedGuest,
  keepsAFinishedDrainBesideABlockedOne,
  showsNoOldNightAsLive,
  countsARepairedHostAsPatched,
  keepsTheNightWhenAGuestIsChosen,
  tellsOfACheckAndASkip,
  countsAFencedHost,
  saysAtOnceWhyARestartWaits,
  tellsRestartedGuestsFromLostOnes,
  showsAGuestsRestart,
  saysWhyAGuestIsLost,
  countsARetiredHost,
  asksAgainAfterAConfinedToken,
]);
