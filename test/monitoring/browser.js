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

/** @type {(colour: string, text: string | RegExp) => Promise<void>} */
const waitForVerdict = (colour, text) => waitForText(`#verdict.${colour} #health`, text);

/** @type {(site: string, state: string) => Promise<void>} */
const waitForSiteState = (site, state) => waitForText(`#sites tr:has(.name:text-is("${site}")) .pill`, new RegExp(`^${state}$`));

/** The page requests an overview only after it has rendered the previous one. */
async function waitForRefresh() {
  await page.waitForResponse("**/overview");
  await page.waitForRequest("**/overview");
}

/** @type {(name: string) => Promise<void>} */
async function saveScreenshot(name) {
  if (scenario.screenshot_directory) await page.screenshot({ path: path.join(scenario.screenshot_directory, `${name}.png`), fullPage: true });
}

/**
 * Runs in the page. It returns each text that is drawn below 12 px, or beyond its cell, its card or the window.
 * @returns {string[]}
 */
function findUnreadableTexts() {
  const unreadable = document.documentElement.scrollWidth > innerWidth ? ["the page scrolls horizontally"] : [];
  const walker = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
  for (let node = walker.nextNode(); node; node = walker.nextNode()) {
    const [range, parent] = [new Range(), node.parentElement];
    range.selectNodeContents(node);
    const bounds = range.getBoundingClientRect();
    if (!parent || !node.textContent?.trim() || bounds.width === 0) continue;
    const scale = parent instanceof SVGGraphicsElement ? (parent.getScreenCTM()?.a ?? 1) : 1;
    const limits = (parent.closest("td, th, section") ?? document.body).getBoundingClientRect();
    const isSmall = scale * parseFloat(getComputedStyle(parent).fontSize) < 12;
    if (isSmall || bounds.left < limits.left - 1 || bounds.right > limits.right + 1) unreadable.push(node.textContent);
  }
  return unreadable;
}

/** @type {Record<string, () => Promise<void>>} */
const checks = {
  async healthy() {
    await waitForVerdict("good", "Writes commit, and all 3 sites vote");
    await waitForText("#margin", "Survives 1 more site failure");
    for (const key of scenario.texts) await page.getByRole("cell", { name: key, exact: true }).waitFor();
    await waitForText("#delays td", /^\d{2,}$/);
    await waitForText("#totals dd", /^[\d.]+%of writes$/);
    await waitForCount("#sites circle.median", 1);
    await waitForText("#scheme", "leader");
    // Both other sites have the leader as their delegate, except while a fallback stands in after a stall.
    for (let delegateCount = 0, deadline = Date.now() + timeoutMs; delegateCount !== 2; ) {
      assert.ok(Date.now() < deadline, `${delegateCount} sites forward their writes; expected 2`);
      delegateCount = 0;
      for (const site of ["site0", "site1", "site2"]) {
        await clickButton(site);
        await waitForText("#map [data-site]:has(.client)", site);
        if ((await page.locator("#spread-summary").innerText()).startsWith(`${site} forwards it to`)) delegateCount++;
      }
    }
    await clickButton("1");
    await waitForText("#scheme", "Partition 1,");
    await clickButton("reads");
    assert.equal(await page.locator("#sites circle.median").count(), 0, "the load has no reads");
  },
  async login() {
    for (const httpCredentials of [undefined, { username: scenario.user, password: "wrong" }]) {
      const refusedPage = await browser.newPage({ ignoreHTTPSErrors: true, httpCredentials });
      const outcome = await refusedPage.goto(scenario.url).then((response) => response?.status(), (error) => error);
      assert.match(String(outcome), /^401$|ERR_INVALID_AUTH_CREDENTIALS/);
      await refusedPage.close();
    }
    const url = Object.assign(new URL(scenario.url), { username: scenario.user, password: scenario.password });
    const pageWithLoginInUrl = await browser.newPage({ ignoreHTTPSErrors: true });
    await pageWithLoginInUrl.goto(url.href);
    await pageWithLoginInUrl.locator("#health", { hasText: "Writes commit" }).waitFor();
    await waitForText("#health", "Writes commit");
  },
  async refresh() {
    for (const selector of ["#keys code", "#totals dd", "#sites [data-title]"]) {
      await page.locator(selector).nth(2).selectText();
      const getSelectedText = () => page.evaluate(() => String(getSelection()));
      const expected = await getSelectedText();
      await waitForRefresh();
      assert.notEqual(expected, "");
      assert.equal(await getSelectedText(), expected, `the selection in ${selector}`);
    }
    await page.evaluate(() => getSelection()?.removeAllRanges());
    for (const [selector, site] of [['button[data-site="1"]', "site1"], ['#map [data-site="2"] circle', "site2"]]) {
      await page.locator(selector).hover();
      await page.mouse.down();
      await waitForRefresh();
      await page.locator(selector).hover();
      await page.mouse.up();
      assert.equal(await page.locator('#site-buttons [aria-pressed="true"]').textContent(), site, `a click on ${selector} that spans a refresh`);
    }
    assert.equal(await page.locator(".paused").count(), 0);
  },
  // A paused node accepts requests and answers none. The page's clock is simulated. The test reads the printed class.
  async "paused-node"() {
    await page.clock.install({ time: 0 });
    await page.clock.pauseAt(10 * timeoutMs);
    do await page.reload();
    while (!(await page.locator("#verdict.good, #verdict.warning, #verdict.bad").evaluate(({ classList }) => classList.contains("good"))));
    await page.route("**/overview", () => {});
    await Promise.all([page.waitForRequest("**/overview"), page.clock.runFor(6000)]);
    console.log(`verdict: ${await page.locator("#verdict").getAttribute("class")}`);
    await page.clock.resume();
  },
  async contended() {
    await waitForCount("#sites circle.median", 3);
    await waitForText("#margin", "Survives 2 more site failures");
  },
  async loss() {
    await waitForVerdict("warning", "the network of site1 is degraded");
    await waitForSiteState("site1", "degraded network");
    await waitForCount("#delays td.warning", 6);
    await waitForText('#sites tr:has(.pill.warning) [data-title="floors"]', /^(1\.[3-9]|[2-9]\.)/);
  },
  async "cut-link"() {
    await waitForVerdict("warning", "the link site1–site2 is cut");
    await waitForText("#margin", "Survives 1 more site failure");
    await waitForCount("#delays td.bad", 2);
  },
  async "unreachable-site"() {
    await waitForSiteState("site1", "no answer here");
    await waitForText('#sites tr:has-text("site1") .nodes', "? of 1");
    await waitForCount("#map line.stroked", 1);
    await page.waitForFunction(() => {
      const ends = [0, 1].map((site) => document.querySelector(`#map [data-site="${site}"] circle`)).map((circle) => `${circle?.getAttribute("cx")},${circle?.getAttribute("cy")}`);
      const lines = [...document.querySelectorAll("#map line.stroked")];
      return lines.length > 0 && !lines.some((line) => [1, 2].every((end) => ends.includes(`${line.getAttribute(`x${end}`)},${line.getAttribute(`y${end}`)}`)));
    });
  },
  async isolated() {
    await waitForVerdict("bad", "Writes are refused here: this node is isolated");
    assert.deepEqual(await page.locator("#sites .pill").allTextContents(), ["refuses writes", "unknown", "unknown", "unknown", "unknown"]);
    assert.deepEqual(await page.locator("#sites td.nodes").allTextContents(), ["1 of 1", "? of 1", "? of 1", "? of 1", "? of 1"]);
  },
  async "site-down"() {
    await waitForVerdict("warning", "Writes commit, but site4 is down");
    await waitForText("#margin", "Survives 1 more site failure");
    await waitForSiteState("site4", "down");
    await waitForText("#sites tr:has(.pill.bad)", "0 of 1no report");
    await clickButton("site4");
    await waitForText("#spread-summary", "site4 does not vote");
    await page.context().setOffline(true);
    await waitForVerdict("bad", "No update from this node");
    await page.context().setOffline(false);
    await waitForVerdict("warning", "site4 is down");
  },
  async "no-margin"() {
    await waitForVerdict("bad", "Writes commit, but one more site failure can stop writes");
    await waitForText("#conditions", "site3 and site4 are down");
  },
  async "no-majority"() {
    await waitForVerdict("bad", `Writes are refused: no majority without ${scenario.texts[0]}`);
    await waitForSiteState("site0", "refuses writes");
    await waitForText("#spread-summary", "are refused");
    assert.doesNotMatch(await page.locator("body").innerText(), /commits with|answered at|no traffic|Survives/);
  },
  async differing() {
    await waitForVerdict("bad", "the data differs at site1");
    await waitForSiteState("site1", "data differs");
  },
  async "large-site"() {
    await waitForText("#source", "30 nodes, 25 polled at a time");
    await waitForText("#verdict", "no answer from site1-5");
    await waitForSiteState("site1", "partly voting");
    for (let round = 0; round < 3; round++) { // Each node is left out of one of these six polls.
      await waitForRefresh();
      assert.equal(await page.locator("#margin").textContent(), "Survives 1 more site failure");
    }
  },
  async large() {
    await waitForCount("#partitions button.good", 140);
    await waitForText('#partitions button.bad[title*="restore"]', "100");
    await waitForText('#partitions button.bad[title$="differs at tokyo"]', "120");
    await waitForVerdict("bad", "Writes to 1 of 142 partitions are refused");
    await waitForText("#conditions", "the data differs at tokyo");
    await waitForText("#source", "994 nodes, 35 polled at a time");
    assert.equal(await page.locator("#cluster").textContent(), scenario.texts[0]);
    await clickButton(scenario.texts[2]);
    await waitForText("#spread-summary", "witnessed by");
    await waitForCount("#timeline .witness", 1);
    assert.equal(await page.locator("#timeline .close").count(), 7);
  },
};

try {
  const response = await page.goto(scenario.url);
  assert.match(response?.headers()["content-security-policy"] ?? "", /default-src 'none'.*trusted-types 'none'/);
  await checks[scenario.name]();
  await saveScreenshot(scenario.name);
  await page.setViewportSize({ width: 360, height: 800 });
  await page.evaluate(() => new Promise(requestAnimationFrame)); // The resize event precedes it.
  assert.deepEqual(await page.evaluate(findUnreadableTexts), []);
  await saveScreenshot(`${scenario.name}-narrow`);
  assert.equal(await page.locator("#verdict img, main img, main script, h1 img, #injected").count(), 0, "a name was parsed as markup");
  assert.match(await page.title(), /^Onetrip /);
  assert.doesNotMatch(await page.content(), /NaN|undefined|Infinity/);
  assert.deepEqual(problems, []);
} catch (error) {
  console.error(problems, await page.locator("body").innerText());
  await saveScreenshot(`${scenario.name}-failed`);
  throw error;
} finally {
  await browser.close();
}
