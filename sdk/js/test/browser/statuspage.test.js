// Opens a controller's status page in headless Chromium, at the width of a phone.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Cluster, waitUntil } from "../cluster.js";
import { launchChromium } from "./chromium.js";

test("the status page fits 390 px, and recovers after its controller restarts", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stopNodes());
  await cluster.startNodes();
  const browser = await launchChromium();
  context.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 390, height: 800 } });
  const controllers = cluster.listNodes("controller");
  for (const controller of controllers) {
    await page.goto(`http://${controller.monitoring_address}/`);
    await page.getByText("No problems.").waitFor();
  }
  assert.equal(await page.locator("html").evaluate((root) => root.scrollWidth), 390);

  const readTime = () => page.locator("time").getAttribute("datetime");
  const { pid } = controllers.at(-1);
  process.kill(pid, "SIGSTOP");
  await page.getByRole("alert").waitFor();
  const staleTime = await readTime();
  process.kill(pid, "SIGKILL"); // dev restarts it
  await page.getByRole("alert").waitFor({ state: "hidden" });
  await waitUntil(async () => (await readTime()) > staleTime);
  await page.getByText("No problems.").waitFor();

  await page.getByText("No problems.").selectText();
  await page.getByText("Figures are paused").waitFor();
  const [host] = cluster.listNodes("host");
  process.kill(host.pid, "SIGSTOP");
  await page.locator("div.problem").first().waitFor().finally(() => process.kill(host.pid, "SIGCONT"));
});

test("a stopped node has no figures, and a stale page is marked at any scroll position", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stopNodes());
  await cluster.startNodes();
  const browser = await launchChromium();
  context.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 390, height: 400 } });
  const [controller] = cluster.listNodes("controller");
  await page.goto(`http://${controller.monitoring_address}/`);
  await page.getByText("No problems.").waitFor();

  async function runWhileStopped({ pid }, runChecks) {
    process.kill(pid, "SIGSTOP");
    await runChecks().finally(() => process.kill(pid, "SIGCONT"));
  }

  const [store] = cluster.listNodes("store");
  await context.test("stopped store", () =>
    runWhileStopped(store, async () => {
      const figures = page.locator(".nodes tr:has(.down)", { hasText: store.id }).locator("td:nth-child(n+6)");
      await figures.first().waitFor({ state: "attached" });
      assert.match((await figures.allTextContents()).join(""), /^\D+$/);
    }),
  );

  await context.test("drained host whose name is selected", async () => {
    const [host] = cluster.listNodes("host");
    const row = page.locator(".nodes tr", { hasText: host.id });
    await page.getByText("No problems.").waitFor();
    await row.getByText(host.id).selectText();
    await page.getByText("Figures are paused").waitFor();
    await cluster.runAdmin("drain", host.id);
    await row.getByText("drained").waitFor({ timeout: 10_000 });
  });

  await context.test("stopped controller", () =>
    runWhileStopped(controller, async () => {
      await page.getByRole("alert").waitFor();
      await page.locator("html").evaluate((root) => root.scrollTo(0, root.scrollHeight));
      assert.ok((await page.locator("h1").boundingBox()).y < 0, "the page has not scrolled");
      assert.ok((await page.getByRole("alert").boundingBox()).y >= 0, "the warning is above the viewport");
      assert.match(await page.locator("#status").evaluate((status) => globalThis.getComputedStyle(status).filter), /grayscale/);
    }),
  );
});
