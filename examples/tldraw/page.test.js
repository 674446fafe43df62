import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { context } from "esbuild";
import { launchChromium } from "../../sdk/js/test/browser/chromium.js";
import { Cluster, waitUntil } from "../../sdk/js/test/cluster.js";

const ROOM = "tldraw/demo";

async function servePage(t) {
  const outdir = join(import.meta.dirname, "web");
  const bundler = await context({ entryPoints: [join(import.meta.dirname, "page.ts")], bundle: true, format: "esm", outdir, write: false });
  t.after(() => bundler.dispose());
  return `http://127.0.0.1:${(await bundler.serve({ host: "127.0.0.1", port: 0, servedir: outdir })).port}/`;
}

const listShapes = (page) => page.evaluate(() => globalThis.editor.getCurrentPageShapes().map(({ id, x }) => `${id}@${x}`).sort().join());
const listCursors = (page) => page.evaluate(() => globalThis.editor.getCollaborators().map(({ cursor }) => cursor?.x));

test("two tldraw pages stay connected and in sync through a move and a host's crash", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stopNodes());
  await cluster.startNodes({ mainPackage: "./cmd/roomd", devFlags: ["--script", join(import.meta.dirname, "rooms.ts")] });
  const [pageUrl, browser] = await Promise.all([servePage(t), launchChromium()]);
  t.after(() => browser.close());

  let socketCount = 0;
  async function openPage(gateway) {
    const page = await browser.newPage();
    // tldraw loads its fonts, icons and translations from the Internet.
    await page.route(({ hostname }) => hostname !== "127.0.0.1", (route) => route.fulfill({ json: {} }));
    page.on("websocket", () => socketCount++);
    await page.goto(`${pageUrl}?gateway=${gateway.url}`);
    await waitUntil(() => page.evaluate(() => globalThis.editor !== undefined));
    return page;
  }
  const gateways = cluster.listNodes("gateway");
  const pages = await Promise.all(gateways.map(openPage));

  const expectedShapes = [];
  async function editOnBothPages(name, meta = {}) {
    for (const [index, page] of pages.entries()) {
      const shape = { id: `shape:${name}${index}`, type: "geo", x: expectedShapes.length, meta };
      expectedShapes.push(`${shape.id}@${shape.x}`);
      await page.evaluate((shape) => void globalThis.editor.createShape(shape), shape);
    }
    for (const page of pages) await waitUntil(async () => (await listShapes(page)) === expectedShapes.toSorted().join());
    const x = 400 + expectedShapes.length;
    await pages[0].mouse.move(x, 300);
    await waitUntil(async () => (await listCursors(pages[1]))[0] === x);
  }

  await editOnBothPages("first");
  await cluster.runAdmin("move", ROOM);
  await editOnBothPages("moved");
  const { owner } = await cluster.runAdmin("inspect", ROOM);
  process.kill(cluster.listNodes("host").find(({ id }) => id === owner).pid, "SIGKILL");
  await editOnBothPages("crashed");
  await editOnBothPages("chunked", { text: "x".repeat(600_000) });
  assert.equal(socketCount, 2);

  await pages[0].evaluate(() => void globalThis.editor.deleteShape("shape:first0"));
  await waitUntil(async () => !(await listShapes(pages[1])).includes("first0"));
  await cluster.runAdmin("move", ROOM);
  await pages[0].close();
  await waitUntil(async () => (await listCursors(pages[1])).length === 0);
  assert.equal(await listShapes(await openPage(gateways[0])), expectedShapes.slice(1).toSorted().join());
  assert.doesNotMatch(cluster.readLogs(), /turn failed/);
});
