// Opens the live page in Chromium, against the lab that run.sh has started.

const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const { readFileSync } = require("node:fs");
const { chromium } = require("playwright-core");

const lab = JSON.parse(readFileSync(process.env.STILLPOINT_CONFIG, "utf8"));

const cli = (line, ...more) =>
  JSON.parse(execFileSync(process.env.STILLPOINT, [...line.split(" "), ...more, "--json"], { stdio: "pipe" }));

const see = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

async function enter(page, label, text) {
  await page.getByLabel(label).fill(text);
  await page.keyboard.press("Enter");
}

// Each step gets the page, and what `signIn` has returned.
async function play(signIn, steps) {
  const browser = await chromium.launch({
    executablePath: execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
    args: ["--disable-background-networking", "--disable-component-update", "--no-proxy-server"],
  });
  try {
    const page = await browser.newPage({ ignoreHTTPSErrors: true, viewport: { width: 1280, height: 720 } });
    const errors = [];
    page.on("pageerror", (error) => errors.push(error));
    const issued = await signIn(page);
    for (const step of steps) {
      await step(page, issued).catch(async (error) => {
        await page.screenshot({ path: "page-failed.png" });
        throw error;
      });
      console.log(`ok ${step.name}`);
    }
    assert.deepEqual(errors, []);
  } finally {
    await browser.close();
  }
}

module.exports = { cli, enter, lab, play, see };
