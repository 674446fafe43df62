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

/** Returns a cluster, and a function that opens a page on one of its gateways. */
async function startExample(t) {
  const cluster = new Cluster();
  t.after(() => cluster.stopNodes());
  await cluster.startNodes({ mainPackage: "./cmd/roomd", devFlags: ["--script", join(import.meta.dirname, "rooms.ts")] });
  const [pageUrl, browser] = await Promise.all([servePage(t), launchChromium()]);
  t.after(() => browser.close());

  async function openPage(gateway, preparePage) {
    const page = await browser.newPage();
    // tldraw loads its fonts, icons and translations from the Internet.
    await page.route(({ hostname }) => hostname !== "" && hostname !== "127.0.0.1", (route) => route.fulfill({ json: {} }));
    await preparePage?.(page);
    await page.goto(`${pageUrl}?gateway=${gateway.url}`);
    await waitUntil(() => page.evaluate(() => globalThis.editor !== undefined));
    return page;
  }
  return { cluster, openPage };
}

test("two tldraw pages stay connected and in sync through a move and a host's crash", async (t) => {
  const { cluster, openPage } = await startExample(t);
  let socketCount = 0;
  const gateways = cluster.listNodes("gateway");
  const pages = await Promise.all(gateways.map((gateway) => openPage(gateway, (page) => page.on("websocket", () => socketCount++))));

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

const createShapes = (page, ...shapes) =>
  page.evaluate((shapes) => void globalThis.editor.createShapes(shapes), shapes.map(([name, meta = {}]) => ({ id: `shape:${name}`, type: "geo", x: 0, meta })));
const waitForShapes = (page, ...names) => waitUntil(async () => (await listShapes(page)) === names.map((name) => `shape:${name}@0`).join());

/** Lets a test cut the connection of the page that it prepares. */
class Link {
  #sockets = [];
  #isCut = false;

  preparePage = (page) =>
    page.routeWebSocket(/rooms/, (socket) => {
      if (this.#isCut) socket.close();
      else this.#sockets.push(socket, socket.connectToServer());
    });

  async setCut(isCut) {
    this.#isCut = isCut;
    await Promise.all(this.#sockets.splice(0).map((socket) => socket.close()));
  }
}

test("tldraw refuses what it cannot store with a message, and keeps saving", async (t) => {
  const { cluster, openPage } = await startExample(t);
  const [gateway] = cluster.listNodes("gateway");
  const page = await openPage(gateway);
  const insertImage = (size) =>
    page.evaluate(async (size) => {
      const image = await new globalThis.OffscreenCanvas(9, 9).getContext("2d").canvas.convertToBlob();
      const file = new globalThis.File([image, new Uint8Array(size - image.size)], "image.png", { type: "image/png" });
      await globalThis.editor.putExternalContent({ type: "files", files: [file] });
    }, size);
  await insertImage(1_780_000);
  await page.getByText("Maximum file size").first().waitFor();

  await createShapes(page, ["large", { text: "é".repeat(1_100_000) }], ["small"]);
  await page.getByText("An image or a shape was not saved").waitFor();
  await waitForShapes(page, "small");
  await createShapes(page, ...Array.from({ length: 2001 }, (_, index) => [index]));
  await page.getByText("A change of over 2000 shapes").waitFor();
  await waitForShapes(page, "small");

  await insertImage(1_500_000);
  const other = await openPage(gateway);
  await waitUntil(() => other.evaluate(() => globalThis.editor.getAssets()[0]?.props.src?.length > 2_000_000));
  assert.match(await listShapes(other), /shape:small/);
  await other.close();

  for (let index = 0; index < 8; index++) {
    await createShapes(page, [`filler${index}`, { text: "x".repeat(2_000_000) }]);
    await waitUntil(() => page.evaluate((index) => !globalThis.tlsync.speculativeChanges.added[`shape:filler${index}`], index));
  }
  await page.getByText("the drawing is full").waitFor();
  assert.equal((await listShapes(await openPage(gateway))).match(/filler/g).length, 7);
  assert.doesNotMatch(cluster.readLogs(), /turn failed/);
});

test("a tldraw page that was offline gets a restored or deleted drawing, and keeps its own changes", async (t) => {
  const { cluster, openPage } = await startExample(t);
  const [gateway] = cluster.listNodes("gateway");
  const link = new Link();
  const [page, other] = await Promise.all([openPage(gateway, link.preparePage), openPage(gateway)]);
  await createShapes(page, ["exported"]);
  await waitForShapes(other, "exported");
  const exportPath = join(cluster.directory, "drawing.export");
  await cluster.runAdmin("export", ROOM, exportPath);

  for (const [command, remainingNames] of [[["import", ROOM, exportPath, "--overwrite"], ["exported"]], [["delete", ROOM], []]]) {
    await createShapes(page, ["removed"]);
    await waitUntil(async () => (await listShapes(other)).includes("removed"));
    await waitUntil(() => page.evaluate(() => globalThis.tlsync.pendingPushRequests.length === 0));
    await link.setCut(true);
    await cluster.runAdmin(...command);
    await waitForShapes(other, ...remainingNames);
    const names = ["n1", "n2", "n3", "n4", "n5", "n6", "n7", "n8"];
    for (const name of names) {
      await createShapes(other, [name]);
      await waitUntil(() => other.evaluate((name) => !globalThis.tlsync.speculativeChanges.added[`shape:${name}`], name));
    }
    await createShapes(page, [`offline-${command[0]}`]);
    await link.setCut(false);
    for (const each of [page, other]) await waitForShapes(each, ...remainingNames, ...names, `offline-${command[0]}`);
  }
});

test("a tldraw page warns of unsaved changes, and a move keeps its name and page", async (t) => {
  const { cluster, openPage } = await startExample(t);
  const [gateway] = cluster.listNodes("gateway");
  const link = new Link();
  const [page, observer] = await Promise.all([openPage(gateway, link.preparePage), openPage(gateway)]);
  const describeCollaborators = (page) => page.evaluate(() => globalThis.editor.getCollaborators().map((user) => `${user.userName} ${user.currentPageId}`));
  await waitUntil(async () => (await describeCollaborators(observer)).length === 1);
  await page.evaluate(() => {
    globalThis.editor.user.updateUserPreferences({ name: "Ada" });
    globalThis.editor.createPage({ id: "page:second" }).setCurrentPage("page:second");
  });
  await waitUntil(async () => (await describeCollaborators(observer)).includes("Ada page:second"));
  await cluster.runAdmin("move", ROOM);
  assert.ok((await describeCollaborators(await openPage(gateway))).includes("Ada page:second"));

  await link.setCut(true);
  await page.mouse.click(600, 400); // A browser asks only after a gesture.
  await createShapes(page, ["offline"]);
  await page.getByText("Your latest changes are not saved").waitFor();
  const dialog = page.waitForEvent("dialog");
  await page.evaluate(() => void setTimeout(() => globalThis.location.reload()));
  assert.equal((await dialog).type(), "beforeunload");
  await (await dialog).dismiss();
  await link.setCut(false);
  await waitUntil(() => observer.evaluate(() => globalThis.editor.getShape("shape:offline") !== undefined));
  await page.locator("#connection").waitFor({ state: "hidden" });
});
