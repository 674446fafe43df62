import assert from "node:assert/strict";
import { test } from "node:test";
import { launchChromium } from "../../sdk/js/test/browser/chromium.js";
import { Cluster, waitUntil } from "../../sdk/js/test/cluster.js";
import { readText, servePage } from "./page-harness.js";

test("two editors type through a move and a host crash, on one socket each", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stopNodes());
  await cluster.startNodes({ mainPackage: "./cmd/roomd" });
  const browser = await launchChromium();
  t.after(() => browser.close());
  const pageUrl = await servePage(t);

  const pageErrors = [];
  let socketCount = 0;
  async function openEditor(user, gatewayIndex) {
    const page = await browser.newPage();
    page.on("pageerror", (error) => pageErrors.push(error));
    page.on("websocket", () => socketCount++);
    await page.goto(`${pageUrl}?${new URLSearchParams({ user, gateway: cluster.listNodes("gateway")[gatewayIndex].url })}`);
    await page.getByText("Connected").waitFor();
    await page.locator(".tiptap").focus();
    return page;
  }

  const ada = await openEditor("Ada", 0);
  await ada.keyboard.type("first\nsecond");
  const bob = await openEditor("Bob", 1);
  await waitUntil(async () => (await readText(bob)) === "first\nsecond");
  await bob.locator(".tiptap").evaluate(({ editor }) => editor.commands.setTextSelection(1));

  let keyCount = 0;
  let isTyping = true;
  const typing = (async () => {
    for (; isTyping; keyCount++) await Promise.all([ada.keyboard.type("a", { delay: 10 }), bob.keyboard.type("b")]);
  })();
  const waitForKeys = (count = keyCount + 10) => waitUntil(async () => (await readText(bob)).includes("a".repeat(count)));
  await waitForKeys();
  const { target } = await cluster.runAdmin("move", "yjs/notes");
  await waitForKeys();
  process.kill(cluster.listNodes("host").find(({ id }) => id === target).pid, "SIGKILL");
  await waitForKeys();
  isTyping = false;
  await typing;

  const expected = `${"b".repeat(keyCount)}first\nsecond${"a".repeat(keyCount)}`;
  const carol = await openEditor("Carol", 0);
  for (const page of [ada, bob, carol]) await waitUntil(async () => (await readText(page)) === expected);
  const caret = carol.locator(".collaboration-carets__label", { hasText: "Bob" });
  await caret.waitFor({ timeout: 10_000 }); // before Bob renews it, after 15 s
  await bob.close();
  await caret.waitFor({ state: "detached", timeout: 10_000 }); // before it expires, after 30 s
  assert.equal(socketCount, 3);
  assert.deepEqual(pageErrors, []);
});

test("offline edits keep a notice in view, and a reload asks for confirmation", async (t) => {
  const browser = await launchChromium();
  t.after(() => browser.close());
  const page = await browser.newPage();
  await page.routeWebSocket(/rooms/, (socket) => socket.close());
  await page.goto(await servePage(t));
  await page.locator(".tiptap").click();
  await page.keyboard.type("a\n".repeat(40));
  assert.match(await page.textContent("#status"), /Offline.*Keep this page open/);
  assert.ok((await page.locator("#status").boundingBox()).y >= 0);
  const dismissal = page.waitForEvent("dialog").then((dialog) => dialog.dismiss());
  await page.evaluate(() => void setTimeout(() => globalThis.location.reload()));
  await dismissal;
  assert.equal(await readText(page), "a\n".repeat(40));
});
