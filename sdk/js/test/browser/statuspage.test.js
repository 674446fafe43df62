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
