// Starts a cluster and headless Chromium for the test file that imports it.
import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { after, afterEach, before } from "node:test";
import { launchChromium } from "../../sdk/js/test/browser/chromium.js";
import { Cluster } from "../../sdk/js/test/cluster.js";

export const cluster = new Cluster();
export let browser, pageUrl;
const pageErrors = [];

before(async () => {
  await cluster.startNodes();
  [pageUrl] = cluster.output.match(/http:\S+\/whiteboard\//);
  browser = await launchChromium("--host-resolver-rules=MAP rebinding.test 127.0.0.1");
});

afterEach(() => assert.deepEqual(pageErrors.splice(0), []));

after(async () => {
  await browser?.close();
  await cluster.stopNodes();
});

export async function createPage(options) {
  const page = await browser.newPage({ viewport: { width: 1280, height: 720 }, ...options });
  page.on("pageerror", (error) => pageErrors.push(error));
  return page;
}

export async function openPage(parameters, page) {
  page ??= await createPage();
  await page.goto(`${pageUrl}?${new URLSearchParams(parameters)}`);
  await page.locator(".host.owner").waitFor();
  return page;
}

/** A TCP proxy between one page and a gateway, which delays or interrupts their traffic. */
export class GatewayProxy {
  #server = createServer((client) => this.#forwardConnection(client));
  #connections = [];
  #isDisconnected = false;
  /** Unless this is set, the proxy removes the cursor from each upgrade, so that a reconnect is a new socket. */
  allowsReplay = false;

  async attachPage(page) {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    page.on("close", () => {
      this.#server.close();
      this.startOutage();
    });
    const json = { gateways: [`ws://127.0.0.1:${this.#server.address().port}`], hosts: cluster.listNodes("host").map(({ id }) => id) };
    await page.route("**/@dev/cluster", (route) => route.fulfill({ json }));
  }

  /** Withholds the gateway's output, so that the page acts on stale state. */
  pauseOutput() {
    this.#connections.at(-1).gateway.pause();
  }

  resumeOutput() {
    this.#connections.at(-1).gateway.resume();
  }

  /** Diverts the gateway's further output on the current connection to the returned array of chunks. */
  discardOutput() {
    const chunks = [];
    this.#connections.at(-1).gateway.removeAllListeners("data").on("data", (chunk) => chunks.push(chunk));
    return chunks;
  }

  startOutage() {
    this.#isDisconnected = true;
    for (const { client } of this.#connections.splice(0)) client.destroy();
  }

  endOutage() {
    this.#isDisconnected = false;
  }

  #forwardConnection(client) {
    if (this.#isDisconnected) return client.destroy();
    const gateway = connect(new URL(cluster.listNodes("gateway")[0].url).port, "127.0.0.1");
    const connection = { client, gateway };
    this.#connections.unshift(connection);
    client.prependOnceListener("data", (upgrade) => {
      // The last connection is that of the board, and not that of the inbox.
      if (!upgrade.includes("inbox-")) this.#connections = [...this.#connections.filter((other) => other !== connection), connection];
      const index = upgrade.indexOf("&roomd_cursor=");
      if (index >= 0 && !this.allowsReplay) upgrade.write("&unused_value=", index);
    });
    for (const [source, target] of [[client, gateway], [gateway, client]]) {
      source.setNoDelay().on("data", (data) => target.write(data));
      for (const type of ["error", "close"]) source.on(type, () => target.destroy());
    }
  }
}

export async function selectTools(page, ...titles) {
  for (const title of titles) await page.getByTitle(title, { exact: true }).click();
}

/** Drags through `points`, and calls `onMidpoint` with the button still down. */
export async function dragPointer(page, [start, ...points], onMidpoint) {
  await page.mouse.move(...start);
  await page.mouse.down();
  for (const [index, point] of points.entries()) {
    await page.mouse.move(...point);
    if (index === points.length >> 1) await onMidpoint?.();
  }
  await page.mouse.up();
}

export async function submitText(page, section, text) {
  await page.fill(`${section} form input`, text);
  await page.keyboard.press("Enter");
}
