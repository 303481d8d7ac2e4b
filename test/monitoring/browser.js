// Opens the status page in headless Chromium and checks one scenario of page_test.go, read from standard input.

import assert from "node:assert/strict";
import path from "node:path";
import { json } from "node:stream/consumers";
import { chromium } from "playwright-core";

/** @typedef {{name: string, url: string, user: string, password: string, texts: string[], chromium: string, screenshot_directory: string}} Scenario */

const timeoutMs = 60_000;
const scenario = /** @type {Scenario} */ (await json(process.stdin));
const browser = await chromium.launch({
  executablePath: scenario.chromium,
  args: ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync"],
});
const page = await browser.newPage({
  viewport: { width: 1400, height: 900 },
  ignoreHTTPSErrors: true, // The test cluster has a CA of its own.
  httpCredentials: { username: scenario.user, password: scenario.password },
});
page.setDefaultTimeout(timeoutMs);

/** @type {string[]} */
const problems = [];
page.on("pageerror", (error) => problems.push(`exception: ${error.message}`));
page.on("request", (request) => request.url().startsWith(scenario.url) || problems.push(`outside request: ${request.url()}`));
// A request can fail during a fault, and the page repeats it.
page.on("console", (message) => message.text().startsWith("Failed to load resource") || problems.push(`console: ${message.text()}`));

/** @type {(selector: string, text: string | RegExp) => Promise<void>} */
const waitForText = (selector, text) => page.locator(selector).filter({ hasText: text }).first().waitFor({ state: "attached" });

/** @type {(selector: string, count: number) => Promise<void>} */
const waitForCount = (selector, count) => page.locator(selector).nth(count - 1).waitFor({ state: "attached" });

/** @type {(name: string) => Promise<void>} */
const clickButton = (name) => page.getByRole("button", { name, exact: true }).click();

/** @type {Record<string, () => Promise<void>>} */
const checks = {
  async healthy() {
    await waitForText("#health.good", "All 3 sites are voting");
    for (const key of scenario.texts) await page.getByRole("cell", { name: key, exact: true }).waitFor();
    await waitForText("#delays td", /^\d{2,}$/);
    await waitForText("#totals dd", /^[\d.]+%of writes$/);
    await waitForCount("#latency circle.median", 1);
    await waitForText("#scheme", "leader");
    // Both other sites have the leader as their delegate, except while a fallback stands in after a stall.
    for (let delegateCount = 0, deadline = Date.now() + timeoutMs; delegateCount !== 2; ) {
      assert.ok(Date.now() < deadline, `${delegateCount} sites forward their writes; expected 2`);
      delegateCount = 0;
      for (const site of ["site0", "site1", "site2"]) {
        await clickButton(site);
        await waitForText("#map text", `${site} (client)`);
        if ((await page.locator("#spread-summary").innerText()).startsWith(`${site} forwards it to`)) delegateCount++;
      }
    }
    await clickButton("1");
    await waitForText("#scheme", "Partition 1,");
    await clickButton("reads");
    assert.equal(await page.locator("#latency circle.median").count(), 0, "the load has no reads");
  },
  async "site-down"() {
    await waitForText("#health.warning", "replicas out at site2");
    await waitForText("#map text", "site2 (not voting)");
    await waitForText("#sites td.bad", "0 of 1");
    await clickButton("site2");
    await waitForText("#spread-summary", "site2 does not vote");
    await page.context().setOffline(true);
    await waitForText("#health.bad", "No update from this node");
    await page.context().setOffline(false);
    await waitForText("#health.warning", "replicas out at site2");
  },
  async large() {
    await waitForCount("#partitions button.good", 140);
    await waitForText('#partitions button.bad[title$="the restore has finished"]', "100");
    await waitForText('#partitions button.bad[title$="differs at tokyo"]', "120");
    await waitForText("#health.bad", "Replicas differ in 1 partition");
    await waitForText("#source", "994 nodes, 35 polled at a time");
    assert.equal(await page.locator("#cluster").textContent(), scenario.texts[0]);
    await clickButton(scenario.texts[2]);
    await waitForText("#spread-summary", "witnessed by");
    await waitForCount("#timeline .witness", 1);
    assert.equal(await page.locator("#timeline .close").count(), 7);
    await page.setViewportSize({ width: 420, height: 900 });
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "the page must fit a narrow window");
    await page.setViewportSize({ width: 1400, height: 900 });
  },
};

try {
  const response = await page.goto(scenario.url);
  assert.match(response?.headers()["content-security-policy"] ?? "", /default-src 'none'.*trusted-types 'none'/);
  await checks[scenario.name]();
  assert.equal(await page.locator("main img, main script, h1 img, #injected").count(), 0, "a name was parsed as markup");
  assert.match(await page.title(), /^Onetrip /);
  assert.doesNotMatch(await page.content(), /NaN|undefined|Infinity/);
  assert.deepEqual(problems, []);
} catch (error) {
  console.error(problems, await page.locator("body").innerText());
  throw error;
} finally {
  if (scenario.screenshot_directory) await page.screenshot({ path: path.join(scenario.screenshot_directory, `${scenario.name}.png`), fullPage: true });
  await browser.close();
}
