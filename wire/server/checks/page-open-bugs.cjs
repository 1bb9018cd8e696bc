// The live page's faults in docs/known-issues.md. Each step asserts the right behaviour, and is expected to fail.

const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const { cli, enter, lab, play, see } = require("./browser.cjs");

const textOf = (page, selector) => page.locator(selector).first().innerText();

// The step must fail, and with these words.
const failing = (words, step) =>
  Object.defineProperty((page) => assert.rejects(step(page), new RegExp(words), `${step.name} passes`), "name", {
    value: `${step.name} (expected to fail)`,
  });

async function signIn(page) {
  await page.goto(lab.api[0]);
  await enter(page, "Token", cli("token create page --scope read").token);
  await see(page, "#census", "4hosts up");
}

const rollout = () => cli("rollout list").rollouts[0].id;

async function pointsToTheLogOfAFailedHost(page) {
  const words = ["rollout", "start", "host-0", "host-1", "--", "false"];
  assert.throws(() => execFileSync(process.env.STILLPOINT, words, { stdio: "pipe" }));
  await see(page, "#blockers", "exit status");
  assert.match(await textOf(page, "main"), /rollout log/, "nothing points to its output");
}

async function countsARetriedHostOnce(page) {
  const id = rollout();
  cli(`rollout pause ${id}`);
  cli(`rollout retry ${id} ${cli(`rollout show ${id}`).hosts.find((it) => it.state === "failed").name}`);
  await see(page, "#night-summary", "2 waiting");
  await page.reload();
  await see(page, "#night-summary", "2 waiting");
  assert.match(await textOf(page, "#night-summary"), /0 failed/, "it is counted twice");
}

async function namesTheZoneOfATime(page) {
  await see(page, "#nights", "rollout");
  assert.match(await textOf(page, "#nights"), /:\d\d ?(Z|[+-]\d\d|UTC|GMT)/, "a time has no zone");
}

async function callsABlockedDrainBlocked(page) {
  cli("guest create anchor --memory 1MiB --pinned --host host-2");
  const { id } = cli("drain host-2 host-3 --detach");
  await see(page, ".drain .state", "blocked");
  await see(page, `#nights [data-key="${id}"]`, "drain");
  assert.match(await textOf(page, `#nights [data-key="${id}"]`), /blocked/, "its link says otherwise");
}

async function keepsTheSafeHostsOfACancelledDrain(page) {
  await see(page, "#drains .host.safe", "host-3");
  cli(`drain cancel ${cli("drain list").drains[0].id}`);
  const { id } = cli("drain host-2 --detach");
  await see(page, `#drains [data-key="${id}"]`, "host-2");
  await page.reload();
  await see(page, `#drains [data-key="${id}"]`, "host-2");
  assert.match(await textOf(page, "#drains"), /host-3/, "a safe host is no longer shown");
}

async function reachesAnOldRollout(page) {
  const old = rollout();
  cli(`rollout cancel ${old}`);
  let id;
  for (let n = 0; n < 14; n++) cli(`drain cancel ${(id = cli("drain host-2 --detach").id)}`);
  await page.reload();
  await see(page, `#nights [data-key="${id}"]`, "cancelled");
  const links = await page.locator(`#nights [data-key="${old}"], #nights a:text-matches("more|older")`).count();
  assert.ok(links, "no link leads to it");
}

async function findsNoGuestThatIsNamedByDots(page) {
  await enter(page, "name or id", "..");
  await see(page, "#guest-summary", /route|guest/);
  assert.doesNotMatch(await textOf(page, "#guest-summary"), /no route/, "it speaks of a route");
}

async function callsAGuestOfASilentHostUnreachable(page) {
  cli("guest create phoenix --memory 1MiB --host host-1 --restart on-failure");
  process.kill(lab.nodes.find((it) => it.name === "host-1").pid, "SIGKILL");
  await see(page, "#census", "1silent");
  await enter(page, "name or id", "phoenix");
  await see(page, "#guest-summary", "host-1");
  assert.match(await textOf(page, "#guest-summary"), /unreachable/, "it shows only the error");
}

play(signIn, [
  failing("nothing points to its output", pointsToTheLogOfAFailedHost),
  failing("it is counted twice", countsARetriedHostOnce),
  failing("a time has no zone", namesTheZoneOfATime),
  failing("its link says otherwise", callsABlockedDrainBlocked),
  failing("a safe host is no longer shown", keepsTheSafeHostsOfACancelledDrain),
  failing("no link leads to it", reachesAnOldRollout),
  failing("it speaks of a route", findsNoGuestThatIsNamedByDots),
  failing("it shows only the error", callsAGuestOfASilentHostUnreachable),
]);
