// The live page's guests, drains, nights and freshness.

const assert = require("node:assert/strict");
const { execFileSync, spawnSync } = require("node:child_process");
const { setTimeout: sleep } = require("node:timers/promises");
const { cli, enter, lab, play, see } = require("./browser.cjs");

const MARKUP = `<img src=x onerror="document.title='hit'"><b>`;

async function signsIn(page) {
  await page.goto(lab.api[0]);
  await enter(page, "Token", "wrong");
  await see(page, "#freshness", "not from this cluster");
  const issued = cli("token create page --scope read");
  await enter(page, "Token", issued.token);
  await see(page, "#census", "10hosts up");
  return issued;
}

async function showsAGuestsPastAndPresent(page) {
  cli("guest create db-1 --memory 8MiB --host host-9 --reboot-every 4s");
  await enter(page, "name or id", "db-1");
  await see(page, "#guest-summary", "running on host-9");
  const backup = cli("guest pause db-1 --holder backup");
  cli("migrate db-1 --to host-8");
  cli(`guest resume db-1 --epoch ${backup.epoch}`);
  cli("guest snapshot db-1");
  const sleeping = cli("guest suspend db-1");
  await see(page, "#guest-reasons", `Suspended at epoch ${sleeping.epoch}`);
  await sleep(1000);
  cli(`guest wake db-1 --epoch ${sleeping.epoch}`);
  cli("migrate db-1 --to host-7");
  cli("guest pause db-1 --holder on-call --ttl 10m");
  await see(page, "#guest-reasons", "The pause hold of on-call");
  await see(page, "#timeline .lane", "host-9host-8host-7");
  await see(page, "#timeline .name", "backup");
  const finalPauses = await page.locator('[data-kind="migration"]').evaluateAll((all) => all.map((it) => it.title));
  assert.deepEqual(finalPauses.map((title) => title.includes("so far")), [false, false]);
}

async function followsADrain(page) {
  // Nowhere else has room for this one, and the pins keep the drain from making any.
  for (const host of [6, 7, 8, 9]) cli(`guest create cache-${host} --memory 96MiB --fill 0.1 --pinned --host host-${host}`);
  cli("guest create warehouse --memory 200MiB --fill 0.1 --host host-5");
  for (const [host, guests] of [1, 1, 4, 5, 4].entries()) {
    for (let n = 0; n < guests; n++) {
      cli(`guest create web-${host}${n} --memory ${12 + 4 * n}MiB --write-rate 1MiB/s --host host-${host}`);
    }
  }
  const { id } = cli("drain host-0 host-1 host-2 host-3 host-4 host-5 --detach");
  await see(page, ".drain .host.safe", "host-0");
  await see(page, ".drain .host.safe", "host-1");
  await see(page, ".drain .time", "left");
  await see(page, "#moves .figures", "MiB/s");
  await see(page, "#blockers", "warehouse on host-5");
  await page.screenshot({ path: "page.png" });
  await page.locator("#blockers .names a").click();
  await see(page, "#guest-summary", "running on host-5");
  cli(`drain cancel ${id}`);
  await see(page, ".drain .state", "cancelled");
  await see(page, "#night-summary", /^cancelled: \d+ moves, \d+ aborted$/);
  await see(page, "#night-lists", "Worst blackouts");
}

async function keepsNamesAsText(page) {
  cli("guest pause warehouse --holder", MARKUP);
  await see(page, "#guest-reasons", MARKUP);
  await see(page, "#timeline .name", MARKUP);
  await enter(page, "name or id", MARKUP);
  await see(page, "#guest-summary", "<img src=x");
  assert.equal(await page.locator("img, b").count(), 0);
  assert.equal(await page.title(), "Stillpoint");
}

async function tellsOfPastNights(page) {
  for (const host of [0, 1, 2]) spawnSync(process.env.STILLPOINT, ["host", "uncordon", `host-${host}`]);
  const script = `[ "$STILLPOINT_HOST" = host-0 ]`;
  const roll = (...args) => execFileSync(process.env.STILLPOINT, ["rollout", "start", ...args], { stdio: "pipe" });
  cli("guest create moth --memory 4MiB --host host-0");
  roll("host-0", "--reason", MARKUP, "--", "sleep", "1");
  assert.throws(() => roll("host-0", "host-1", "--max-failures=1", "--max-hosts-down=2", "--", "sh", "-c", script));
  await page.reload();
  await see(page, "#night-summary", "1 host patched, 1 failed");
  await see(page, '#turns .lane:has([data-kind="failed"])', "host-1");
  await page.locator('#nights [data-kind="rollout"]').last().click();
  await see(page, "#night-lists", MARKUP);
  await see(page, "#night-lists a", "moth");
  assert.equal(await page.locator("img, b").count(), 0);
  await page.screenshot({ path: "page-night.png", fullPage: true });
  await page.goBack();
}

// The replies are made up here: this checks the page, not the controller.
async function staysUsableWith3000Hosts(page) {
  let polls = 0;
  await page.route("**/v1/drains?state=running*", (route) => {
    const done = 900 + 100 * polls++;
    const hosts = Array.from({ length: 3000 }, (_, n) => {
      const safe = (n * 7) % 3000 < done;
      return { name: `host-${n}`, guests_left: safe ? 0 : 15, emptied: safe, safe_to_reboot: safe && n % 2 === 0 };
    });
    const blockers = hosts.filter((host) => host.guests_left).slice(-60).flatMap((host) =>
      Array.from({ length: 15 }, (_, n) => ({ guest: `${host.name}-${n}`, host: host.name, reason: MARKUP + host.name })));
    const slow_hosts = [{ host: "host-9", cause: "stalls", reason: MARKUP + "it loses time" }];
    const drain = { id: "made-up", state: "running", hosts, blockers, slow_hosts, lost: [], in_flight: 5000, elapsed_s: 90, time_left_s: 200 };
    const sizes = { moved_guests: 15 * done, moved_bytes: done * 2 ** 32, remaining_bytes: (3000 - done) * 2 ** 32 };
    return route.fulfill({ json: { drains: [{ ...drain, ...sizes }] } });
  });
  await see(page, ".drain .headline", "of 3,000 hosts");
  const longestFrameMs = await page.evaluate(async () => {
    let longest = 0;
    for (let last = performance.now(), end = last + 5000; last < end; ) {
      await new Promise(requestAnimationFrame);
      longest = Math.max(longest, performance.now() - last);
      last = performance.now();
    }
    return longest;
  });
  console.log(`3,000 hosts: the longest frame in 5 s took ${longestFrameMs.toFixed(0)} ms`);
  assert.ok(polls >= 3, "it goes on updating");
  assert.equal(await page.locator('[data-key="made-up"] .hosts .host').count(), 3000);
  assert.equal(await page.locator("#blockers .row").count(), 25);
  await see(page, "#blockers .row", "and 5 more, on 1 host");
  await page.locator("#blockers .more").first().click();
  await page.locator("#blockers .row").first().locator(".names a").nth(14).waitFor();
  for (const text of ["host-9", "it loses time"]) await see(page, "#slow", text);
  await enter(page, "name or id", "db-1");
  await see(page, "#guest-summary", "paused on host-7");
  await page.emulateMedia({ colorScheme: "dark" });
  await page.screenshot({ path: "page-3000-hosts.png" });
  await page.unrouteAll();
}

async function drawsNothingBeforeTheOldestEvent(page) {
  cli("guest create busy --memory 1MiB --host host-0");
  cli("guest pause busy --holder keeper");
  await sleep(3000);
  cli("migrate busy --to host-1");
  const movedAt = Date.now();
  // These 66 events push the move out of the history.
  for (let n = 0; n < 33; n++) cli(`guest resume busy --epoch ${cli(`guest pause busy --holder h${n % 15}`).epoch}`);
  await enter(page, "name or id", "busy");
  await see(page, "#guest-summary", "paused on host-1");
  const title = (selector) => page.locator(`#timeline ${selector}`).first().getAttribute("title");
  const [, figure, unit] = (await title('[data-kind="host"]')).match(/(\d+) (m?s),/);
  const claimedMs = figure * (unit === "s" ? 1000 : 1);
  assert.ok(claimedMs <= Date.now() - movedAt + 500, "it is not on host-1 before it moved there");
  assert.match(await title('[data-kind="host"]'), /^host-1: at least/);
  await see(page, '#timeline [data-kind="axis"]', "no record before that");
  await see(page, "#timeline .name", "keeper");
  await see(page, "#timeline .name", "and 5 more");
  cli("guest delete busy");
}

const isGreen = (locator) =>
  locator.evaluate((element) => {
    const canvas = new OffscreenCanvas(1, 1).getContext("2d");
    canvas.fillStyle = getComputedStyle(element).backgroundColor;
    canvas.fillRect(0, 0, 1, 1);
    const [red, green, blue] = canvas.getImageData(0, 0, 1, 1).data;
    return green > red && green > blue;
  });

async function paintsOnlyASafeHostGreen(page) {
  await page.emulateMedia({ colorScheme: "light" });
  const doomed = cli("guest create doomed --memory 1MiB --host host-9");
  process.kill(doomed.pid, "SIGKILL");
  await enter(page, "name or id", "doomed");
  await see(page, "#guest-summary", /^lost, last on host-9$/);
  assert.equal(await page.locator("#timeline .lane").count(), 0);

  const { id } = cli("drain host-0 host-1 --detach");
  const square = (host) => page.locator(`[data-key="${id}"] [data-key="${host}"]`);
  await see(page, `[data-key="${id}"] .headline`, "2 safe to reboot");
  process.kill(lab.nodes.find((node) => node.name === "host-0").pid, "SIGKILL");
  await see(page, `[data-key="${id}"] .headline`, "1 safe to reboot");
  assert.deepEqual([await isGreen(square("host-0")), await isGreen(square("host-1"))], [false, true]);
  await see(page, ".drain .host", "host-0 · silent");
  await page.screenshot({ path: "page-silent-host.png" });
  cli("host retire host-0");
  await see(page, ".drain .headline", "1 of 2 hosts emptied, 1 safe to reboot, 1 retired");
  assert.equal(await isGreen(square("host-0")), false);
}

// A headless browser has no tabs to hide, so the page is told what a real one would tell it.
const setHidden = (page, isHidden) =>
  page.evaluate((value) => {
    Object.defineProperty(document, "hidden", { value, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
    return document.getElementById("freshness").textContent;
  }, isHidden);

async function showsNoOldDataAsLive(page) {
  await enter(page, "name or id", "warehouse");
  await see(page, "#guest-summary", "vCPUs");
  await see(page, "#freshness", /^live$/);
  await setHidden(page, true);
  await sleep(5000);
  assert.match(await setHidden(page, false), /^Last heard [5-9] s ago/);
  await see(page, "#freshness", /^live$/);

  // The guest's host is slow to answer, and the controller is not.
  await page.route("**/v1/guests/**", () => {});
  await see(page, "#guest.stale", "vCPUs");
  await page.unrouteAll();
  await see(page, "#guest:not(.stale)", "vCPUs");
  await page.route("**/v1/guests/**", () => {});
  await enter(page, "name or id", "db-1");
  await page.evaluate(() => new Promise((resolve) => setTimeout(resolve, 100)));
  assert.doesNotMatch(await page.locator("#guest-summary").textContent(), /vCPUs/, "that is another guest");
  await page.unrouteAll();

  await page.route("**/v1/census", () => {});
  await page.reload();
  assert.ok(await page.locator("#blockers").isHidden(), "it cannot know yet that nothing blocks a drain");
  await page.unrouteAll();
  await see(page, "#freshness", /^live$/);
}

async function saysWhenItIsStale(page, issued) {
  const controller = lab.nodes.find((node) => node.role === "controller").pid;
  process.kill(controller, "SIGSTOP");
  await see(page, ".stale #freshness", /^Last heard.*the controller has not answered/).finally(() => process.kill(controller, "SIGCONT"));
  await see(page, "#freshness", /^live$/);
  cli(`token revoke ${issued.id}`);
  await see(page, "#freshness", "revoked");
  assert.ok(await page.locator("main").isHidden());
}

play(signsIn, [
  drawsNothingBeforeTheOldestEvent,
  showsAGuestsPastAndPresent,
  followsADrain,
  keepsNamesAsText,
  tellsOfPastNights,
  staysUsableWith3000Hosts,
  paintsOnlyASafeHostGreen,
  showsNoOldDataAsLive,
  saysWhenItIsStale,
]);
