// Restarts every gateway behind HAProxy while pages in headless Chromium edit.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { launchChromium } from "../../sdk/js/test/browser/chromium.js";
import { Cluster, waitUntil } from "../../sdk/js/test/cluster.js";
import { createCertificate, startHAProxy } from "../../sdk/js/test/haproxy.js";

/** The changes to the shipped configuration, by the name of the room that uses the result. */
const BALANCERS = {
  shipped: [],
  // It sends every attempt to the draining gateway, until its health check fails.
  "affinity-without-retries": [["retry-on conn-failure 503", "retries 0"]],
  "round-robin": [["balance hash var(txn.group)", "balance roundrobin"]],
};

const cluster = new Cluster();
let browser, certificate;

before(async () => {
  certificate = await createCertificate(cluster.directory);
  const tlsFlags = [`--tls-cert-file=${certificate.certificatePath}`, `--tls-key-file=${certificate.keyPath}`];
  const gatewayFlags = ["--allow-anonymous", "--trusted-proxies=127.0.0.1/32", ...tlsFlags];
  await cluster.startNodes({ gatewayCount: 3, gatewayFlags });
  browser = await launchChromium();
});

after(async () => {
  await browser?.close();
  await cluster.stopNodes();
});

/** Opens the whiteboard through `balancerUrl`, and records the envelopes that its connections receive. */
async function openEditor(balancerUrl, room, name) {
  const page = await browser.newPage({ viewport: { width: 1280, height: 720 }, ignoreHTTPSErrors: true });
  const editor = { page, room, name, itemCount: 0, connectionCount: 0, envelopes: [], errors: [] };
  page.on("pageerror", (error) => editor.errors.push(error));
  page.on("websocket", (connection) => {
    if (connection.url().includes("inbox-")) return;
    editor.connectionCount++;
    connection.on("framereceived", ({ payload }) => editor.envelopes.push(String(payload)));
  });
  const json = { gateways: [balancerUrl], hosts: cluster.listNodes("host").map(({ id }) => id) };
  await page.route("**/@dev/cluster", (route) => route.fulfill({ json }));
  await page.goto(`${cluster.output.match(/http:\S+\/whiteboard\//)[0]}?${new URLSearchParams({ room, name })}`);
  await page.locator(".host.owner").waitFor();
  return editor;
}

function listFrames({ envelopes }, ...types) {
  const frames = envelopes.filter((envelope) => envelope[0] === "m").map((envelope) => JSON.parse(envelope.slice(1)));
  return frames.filter(({ type }) => types.includes(type));
}

async function addItem(editor) {
  await editor.page.fill("#document form input", `${editor.name} ${editor.itemCount++}`);
  await editor.page.keyboard.press("Enter");
  await editor.page.locator("#save-status", { hasText: "Saved" }).waitFor();
}

/** Returns the element that shows the cursor on the page of `peer`, once it has the new position. */
async function moveCursor(editor, peer, x) {
  await editor.page.mouse.move(x, 300);
  const expectedX = x - (await editor.page.locator("#board").boundingBox()).x;
  const cursor = peer.page.locator(".cursor");
  await waitUntil(() => cursor.evaluate((element, x) => parseFloat(element.style.translate) === Math.round(x), expectedX));
  return cursor.elementHandle();
}

test("no page sees a close, a snapshot or a lost cursor while every gateway restarts", async (t) => {
  const pairs = await Promise.all(
    Object.entries(BALANCERS).map(async ([room, replacements]) => {
      const balancerUrl = await startHAProxy(t, cluster, certificate.certificatePath, replacements);
      return Promise.all(["Ada", "Bob"].map((name) => openEditor(balancerUrl, room, name)));
    }),
  );
  const editors = pairs.flat();
  const peers = new Map(pairs.flatMap((pair) => [pair, pair.toReversed()]));
  const cursors = await Promise.all(editors.map((editor) => moveCursor(editor, peers.get(editor), 300)));
  const snapshotCounts = editors.map((editor) => listFrames(editor, "snapshot").length);

  let isRestarting = true;
  const restartGateways = async () => {
    for (const gateway of cluster.listNodes("gateway")) await cluster.restartNode(gateway);
  };
  const editBoard = async (editor) => {
    while (isRestarting) {
      await addItem(editor);
      await moveCursor(editor, peers.get(editor), 301 + (editor.itemCount % 200));
    }
  };
  await Promise.all([restartGateways().finally(() => (isRestarting = false)), ...editors.map(editBoard)]);

  for (const [index, editor] of editors.entries()) {
    const { page, room, name } = editor;
    const peer = peers.get(editor);
    const transferCount = editor.envelopes.filter((envelope) => /^w.*"transferred":true/.test(envelope)).length;
    t.diagnostic(`${room} ${name}: ${editor.itemCount} edits, ${transferCount} transfers, ${editor.connectionCount} attempts`);
    assert.ok(transferCount > 0);
    assert.deepEqual(await page.locator("#connection, #reconnects").allTextContents(), ["Connected", "0"]);
    assert.equal(listFrames(editor, "snapshot").length, snapshotCounts[index]);
    assert.deepEqual([listFrames(editor, "leave", "error"), editor.errors], [[], []]);

    await moveCursor(editor, peer, 600);
    assert.ok(await cursors[index].evaluate((element) => element.isConnected), "the peer replaced the cursor's element");
    const itemCount = editor.itemCount + peer.itemCount;
    await waitUntil(async () => (await page.locator("#document [data-key]").count()) === itemCount);
    const versions = listFrames(editor, "update", "ack").map(({ version }) => version);
    assert.deepEqual(versions, Array.from({ length: itemCount }, (_, index) => index + 1));
  }
});
