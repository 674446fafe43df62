// Lost connections, conflicts and restores, in headless Chromium against a real cluster. Each test has its own document.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import * as Y from "yjs";
import { launchChromium } from "../../sdk/js/test/browser/chromium.js";
import { Cluster, waitUntil } from "../../sdk/js/test/cluster.js";
import { readText, servePage } from "./page-harness.js";

const cluster = new Cluster();
const pageErrors = [];
let browser, pageUrl, stopServing;

before(async () => {
  pageUrl = await servePage({ after: (stop) => (stopServing = stop) });
  await cluster.startNodes({ mainPackage: "./cmd/roomd" });
  browser = await launchChromium();
});

afterEach(() => assert.deepEqual(pageErrors.splice(0), []));

after(async () => {
  await browser?.close();
  await stopServing?.();
  await cluster.stopNodes();
});

/** Relays the WebSockets of one page, and can drop their messages without closing them. */
class SocketRelay {
  dropsInput = false;
  dropsOutput = false;
  /** Unless it is zero, each new socket closes with this code. */
  closeCode = 0;
  #isDisconnected = false;
  #routes = [];

  forwardSocket(client) {
    if (this.#isDisconnected) return client.close();
    if (this.closeCode) return client.close({ code: this.closeCode });
    const server = client.connectToServer();
    client.onMessage((message) => this.dropsInput || server.send(message));
    server.onMessage((message) => this.dropsOutput || client.send(message));
    this.#routes.push(client, server);
  }

  async startOutage() {
    this.#isDisconnected = true;
    for (const route of this.#routes.splice(0)) await route.close();
  }

  endOutage() {
    this.#isDisconnected = this.dropsInput = this.dropsOutput = false;
  }
}

async function openPage(t, parameters, { relay = new SocketRelay(), viewport, context } = {}) {
  const page = await (context?.newPage() ?? browser.newPage({ viewport }));
  t.after(() => page.close());
  page.on("pageerror", (error) => pageErrors.push(error));
  await page.routeWebSocket(/rooms/, (client) => relay.forwardSocket(client));
  await page.goto(`${pageUrl}?${new URLSearchParams({ gateway: cluster.listNodes("gateway")[0].url, ...parameters })}`);
  return page;
}

async function waitForText(page, expected) {
  const readTrimmedText = async () => (await readText(page)).trimEnd();
  await waitUntil(async () => (await readTrimmedText()) === expected).catch(async () => assert.equal(await readTrimmedText(), expected));
}

const waitForStatus = (page, text) => page.locator("#status", { hasText: text }).waitFor();
const waitUntilSaved = (page) => waitUntil(async () => !(await blocksUnload(page)));
const listNoticeTexts = (page) => page.locator("#notices blockquote").allTextContents();

function blocksUnload(page) {
  return page.evaluate(() => !globalThis.dispatchEvent(new Event("beforeunload", { cancelable: true })));
}

async function moveCaret(page, position) {
  await page.locator(".tiptap").evaluate(({ editor }, position) => {
    editor.commands.setTextSelection(position);
    editor.view.focus();
  }, position);
}

/** Opens two pages on a document with the paragraphs "one" and "two". `relay` serves the page `local`. */
async function openDocument(t, context) {
  const document = randomUUID();
  const relay = new SocketRelay();
  const [local, remote] = [await openPage(t, { document }, { relay, context }), await openPage(t, { document })];
  for (const page of [local, remote]) await waitForStatus(page, "Connected");
  await moveCaret(remote, 1);
  await remote.keyboard.type("one\ntwo");
  await waitForText(local, "one\ntwo");
  await waitUntilSaved(remote);
  return { document, room: `yjs/${document}`, local, remote, relay };
}

const SECOND_PARAGRAPH_START = 6;
const SECOND_PARAGRAPH_END = 9;

async function appendText(page, text) {
  await moveCaret(page, SECOND_PARAGRAPH_END);
  await page.keyboard.type(text);
}

async function pressInSecondParagraph(page, shortcut) {
  await moveCaret(page, SECOND_PARAGRAPH_START);
  await page.keyboard.press(shortcut);
}

const TYPE_SHORTCUTS = { heading: "ControlOrMeta+Alt+1", list: "ControlOrMeta+Shift+8", quote: "ControlOrMeta+Shift+B" };

const readHtml = (page) => page.locator(".tiptap").evaluate(({ editor }) => editor.getHTML());

/** Waits until the lines of `page` that are not empty equal `expected`. */
async function waitForLines(page, expected) {
  const readLines = async () => (await readText(page)).split("\n").filter(Boolean);
  await waitUntil(async () => isDeepStrictEqual(await readLines(), expected)).catch(async () => assert.deepEqual(await readLines(), expected));
}

/** Opens a document in which `local` has changed the type of "two" with `shortcut`, and `remote` has its caret after that word. */
async function openConvertedDocument(t, shortcut) {
  const { local, remote } = await openDocument(t);
  await pressInSecondParagraph(local, shortcut);
  await remote.locator(".tiptap > :not(p)").waitFor();
  await remote.locator(".tiptap").evaluate(({ editor }) => {
    editor.state.doc.descendants((node, position) => void (node.text === "two" && editor.commands.setTextSelection(position + node.nodeSize)));
  });
  return { local, remote };
}

for (const [name, key, expected] of [["an insertion", "!", "one\ntwo!"], ["a deletion", "Backspace", "one\ntw"]]) {
  test(`${name} on a silently lost connection is reported as unsaved until the server confirms it`, async (t) => {
    const { local, remote, relay } = await openDocument(t);
    relay.dropsInput = relay.dropsOutput = true;
    await moveCaret(local, SECOND_PARAGRAPH_END);
    await local.keyboard.press(key);
    await waitForText(local, expected);
    assert.ok(await blocksUnload(local));
    await waitForStatus(local, "Not saved yet");
    await relay.startOutage();
    relay.endOutage();
    await waitUntilSaved(local);
    await waitForStatus(local, "Connected");
    await waitForText(remote, expected);
  });
}

for (const [name, shortcut, expected] of [["joins", "Backspace", "onetwo\nthree"], ["changes the type of", "ControlOrMeta+Alt+1", "one\ntwo\nthree"]]) {
  test(`text typed offline is shown if another page ${name} its paragraph`, async (t) => {
    const { local, remote, relay } = await openDocument(t);
    await appendText(remote, "\nthree");
    await waitForText(local, "one\ntwo\nthree");
    await relay.startOutage();
    await appendText(local, " offline 😀");
    await moveCaret(local, SECOND_PARAGRAPH_START);
    await local.keyboard.type("start ");
    await pressInSecondParagraph(remote, shortcut);
    await waitUntilSaved(remote);
    relay.endOutage();
    await waitForText(local, expected);
    assert.deepEqual(await listNoticeTexts(local), ["start two offline 😀"]);
    assert.ok(await blocksUnload(local));
    await local.getByText("Dismiss").click();
    await waitUntilSaved(local);
  });
}

for (const [name, shortcut] of Object.entries(TYPE_SHORTCUTS)) {
  test(`text typed offline in the last paragraph is shown in order if another page makes it a ${name}`, async (t) => {
    const { local, remote, relay } = await openDocument(t);
    await relay.startOutage();
    await appendText(local, " offline");
    await moveCaret(local, SECOND_PARAGRAPH_START);
    await local.keyboard.type("start ");
    await pressInSecondParagraph(remote, shortcut);
    await waitUntilSaved(remote);
    relay.endOutage();
    await local.locator("#notices blockquote").waitFor({ timeout: 10_000 });
    assert.deepEqual(await listNoticeTexts(local), ["start two offline"]);
    for (const page of [local, remote]) await waitForLines(page, ["one", "two"]);
  });

  test(`undoing a ${name} keeps the text that another page has typed in it`, async (t) => {
    const { local, remote } = await openConvertedDocument(t, shortcut);
    await remote.keyboard.type(" saved");
    await waitForLines(local, ["one", "two saved"]);
    await local.keyboard.press("ControlOrMeta+z");
    for (const page of [local, remote]) await waitForLines(page, ["one", " saved", "two"]);
    await local.keyboard.press("ControlOrMeta+y");
    for (const page of [local, remote]) await waitForLines(page, ["one", "two saved"]);
  });

  test(`undoing a ${name} that no other page has edited leaves no element behind`, async (t) => {
    const { local, remote } = await openConvertedDocument(t, shortcut);
    await local.keyboard.press("ControlOrMeta+z");
    for (const page of [local, remote]) await waitUntil(async () => (await readHtml(page)) === "<p>one</p><p>two</p>");
  });
}

test("undoing a list keeps the list that another page has nested in it", async (t) => {
  const { local, remote } = await openConvertedDocument(t, TYPE_SHORTCUTS.list);
  await remote.keyboard.press("Enter");
  await remote.keyboard.press("Tab");
  await remote.keyboard.type("nested");
  await waitForLines(local, ["one", "two", "nested"]);
  await local.keyboard.press("ControlOrMeta+z");
  await local.locator(".tiptap > p", { hasText: "two" }).waitFor();
  for (const page of [local, remote]) await waitForLines(page, ["one", "nested", "two"]);
});

test("a page that joins paragraphs offline shows the text that this removes", async (t) => {
  const { local, remote, relay } = await openDocument(t);
  await relay.startOutage();
  await pressInSecondParagraph(local, "Backspace");
  await appendText(remote, " saved");
  await waitUntilSaved(remote);
  relay.endOutage();
  await waitForText(remote, "onetwo");
  assert.deepEqual(await listNoticeTexts(local), ["… saved"]);
  assert.deepEqual(await listNoticeTexts(remote), ["two saved"]);
});

test("text that reached the server after its paragraph was joined is shown after a reconnect", async (t) => {
  const { local, remote, relay } = await openDocument(t);
  relay.dropsOutput = true;
  await pressInSecondParagraph(remote, "Backspace");
  await waitUntilSaved(remote);
  await moveCaret(local, SECOND_PARAGRAPH_END);
  await local.keyboard.insertText(" late");
  await remote.getByText("Dismiss").click();
  await moveCaret(remote, 1);
  await remote.keyboard.type(">"); // The confirmation of this edit also sends the deletion of " late".
  await waitUntilSaved(remote);
  await relay.startOutage();
  relay.endOutage();
  await waitForText(local, ">onetwo");
  assert.deepEqual(await listNoticeTexts(local), ["two late"]);
});

test("joining or deleting text that the other page has received causes no notice", async (t) => {
  const { local, remote } = await openDocument(t);
  await appendText(local, " seen");
  await waitForText(remote, "one\ntwo seen");
  await pressInSecondParagraph(remote, "Backspace");
  await waitForText(local, "onetwo seen");
  await local.keyboard.press("ControlOrMeta+a");
  await local.keyboard.press("Backspace");
  await waitForText(remote, "");
  for (const page of [local, remote]) assert.deepEqual(await listNoticeTexts(page), []);
});

test("open pages show a restored or deleted document, and the text that was not saved", async (t) => {
  const { room, local, remote, relay } = await openDocument(t);
  const exportPath = join(cluster.directory, "document.export");
  await cluster.runAdmin("export", room, exportPath);
  await appendText(remote, " later");
  await waitForText(local, "one\ntwo later");
  await waitUntilSaved(remote);
  await relay.startOutage();
  await appendText(local, " unsaved");
  await cluster.runAdmin("import", room, exportPath, "--overwrite");
  relay.endOutage();
  for (const page of [local, remote]) {
    await page.locator("#notices", { hasText: "deleted or restored" }).waitFor();
    await waitForText(page, "one\ntwo");
  }
  assert.deepEqual(await listNoticeTexts(local), ["one\ntwo unsaved later"]);
  assert.deepEqual(await listNoticeTexts(remote), []);
  await appendText(local, "!");
  await waitForText(remote, "one\ntwo!");
  await cluster.runAdmin("delete", room);
  for (const page of [local, remote]) await waitForText(page, "");
});

async function reloadPage(page) {
  page.once("dialog", (dialog) => dialog.accept());
  await page.reload();
}

const listDatabases = (page) => page.evaluate(async () => (await globalThis.indexedDB.databases()).map(({ name }) => name));

test("text typed offline survives a reload, and is saved after it", async (t) => {
  const { local, remote, relay } = await openDocument(t);
  await relay.startOutage();
  await appendText(local, " offline");
  await reloadPage(local);
  await waitForText(local, "one\ntwo offline");
  assert.ok(await blocksUnload(local));
  relay.endOutage();
  await waitForText(remote, "one\ntwo offline");
  await waitUntilSaved(local);
  await relay.startOutage();
  await reloadPage(local);
  await waitForText(local, "one\ntwo offline");
  assert.ok(!(await blocksUnload(local)), "the copy has no unsaved edits");
});

test("text typed before a reload is shown if another page joins its paragraph", async (t) => {
  const { local, remote, relay } = await openDocument(t);
  await relay.startOutage();
  await appendText(local, " offline");
  await reloadPage(local);
  await pressInSecondParagraph(remote, "Backspace");
  await waitUntilSaved(remote);
  relay.endOutage();
  await waitForText(local, "onetwo");
  assert.deepEqual(await listNoticeTexts(local), ["two offline"]);
});

for (const offlineText of ["", " offline"]) {
  test(`4410 discards a local copy ${offlineText ? "with" : "without"} unsaved edits`, async (t) => {
    const { room, local, remote, relay } = await openDocument(t);
    const [staleName] = await listDatabases(local);
    await relay.startOutage();
    await appendText(local, offlineText);
    await reloadPage(local);
    await cluster.runAdmin("delete", room);
    relay.endOutage();
    await local.locator("#notices", { hasText: "deleted or restored" }).waitFor();
    assert.deepEqual(await listNoticeTexts(local), offlineText ? ["one\ntwo offline"] : []);
    await waitUntil(async () => !(await listDatabases(local)).includes(staleName));
    await reloadPage(local);
    await waitForStatus(local, "Connected");
    assert.equal(await local.locator("#notices div").count(), 0);
    for (const page of [local, remote]) await waitForText(page, "");
  });
}

test("a stale tab neither spoils nor discards the new copy of another tab", async (t) => {
  const context = await browser.newContext();
  t.after(() => context.close());
  const { document, room, local, remote, relay } = await openDocument(t, context);
  const staleRelay = new SocketRelay();
  const stale = await openPage(t, { document }, { relay: staleRelay, context });
  await waitForStatus(stale, "Connected");
  await staleRelay.startOutage();
  await cluster.runAdmin("delete", room);
  await local.locator("#notices", { hasText: "deleted or restored" }).waitFor();
  await waitForStatus(local, "Connected");
  await relay.startOutage();
  await moveCaret(local, 1);
  await local.keyboard.type("new");
  await appendText(stale, " stale");
  staleRelay.endOutage();
  await stale.locator("#notices blockquote", { hasText: "two stale" }).waitFor();
  await reloadPage(local);
  relay.endOutage();
  for (const page of [local, remote, stale]) await waitForText(page, "new");
});

for (const closeCode of [4409, 4410]) {
  test(`${closeCode} does not silently discard the unsaved edits of a tab that was opened and closed later`, async (t) => {
    const context = await browser.newContext();
    t.after(() => context.close());
    const { document, room, local, remote, relay } = await openDocument(t, context);
    const later = await openPage(t, { document }, { relay, context });
    await waitForStatus(later, "Connected");
    await relay.startOutage();
    await appendText(later, " later");
    await reloadPage(later); // The edits are in IndexedDB after this.
    await later.close();
    await cluster.runAdmin("delete", room);
    relay.closeCode = closeCode === 4409 ? closeCode : 0;
    relay.endOutage();
    if (closeCode === 4410) return local.locator("#notices blockquote", { hasText: "two later" }).waitFor();
    await local.getByText("Merge the copy").waitFor();
    relay.closeCode = 0;
    await local.getByText("Merge the copy").click();
    await waitForText(remote, "one\ntwo later");
  });
}

for (const [action, expected] of [["Merge the copy", "one\ntwo offline"], ["Discard the copy", ""]]) {
  test(`4409 keeps a local copy through a reload, until "${action}"`, async (t) => {
    const { room, local, remote, relay } = await openDocument(t);
    await relay.startOutage();
    await appendText(local, " offline");
    await cluster.runAdmin("delete", room);
    relay.closeCode = 4409;
    relay.endOutage();
    await local.getByText(action).waitFor();
    await reloadPage(local);
    await local.getByText(action).waitFor();
    await waitForText(local, "one\ntwo offline");
    relay.closeCode = 0;
    await local.getByText(action).click();
    await waitForStatus(local, /^Connected/);
    for (const page of [local, remote]) await waitForText(page, expected);
  });
}

for (const [name, createLine] of [["a new paragraph", "\n"], ["a new list item", "\n- "]]) {
  test(`two pages that start to type in ${name} each continue their own text`, async (t) => {
    const { local, remote, relay } = await openDocument(t);
    await appendText(remote, createLine);
    await waitUntil(async () => (await readHtml(local)) === (await readHtml(remote)));
    await local.locator(".tiptap").evaluate(({ editor }) => {
      editor.commands.focus("end");
      editor.view.focus(); // The command takes the focus only in the next animation frame.
    });
    await relay.startOutage();
    await local.keyboard.type("abc");
    await remote.keyboard.type("123");
    relay.endOutage();
    for (const page of [local, remote]) await waitUntil(async () => /abc123|123abc/.test(await readText(page)));
    await Promise.all([local.keyboard.type("defgh", { delay: 10 }), remote.keyboard.type("45678", { delay: 10 })]);
    const lastLine = /a.*1/.test(await readText(local)) ? "abcdefgh12345678" : "12345678abcdefgh";
    for (const page of [local, remote]) await waitForLines(page, ["one", "two", lastLine]);
  });
}

test("two pages that start to type in a new document each continue their own text", async (t) => {
  const [document, relay] = [randomUUID(), new SocketRelay()];
  const pages = [await openPage(t, { document }, { relay }), await openPage(t, { document })];
  for (const page of pages) await waitForStatus(page, "Connected").then(() => moveCaret(page, 1));
  await relay.startOutage();
  await Promise.all([pages[0].keyboard.type("abc"), pages[1].keyboard.type("123")]);
  relay.endOutage();
  for (const page of pages) await waitUntil(async () => (await readText(page)).includes("\n"));
  await Promise.all([pages[0].keyboard.type("defgh", { delay: 10 }), pages[1].keyboard.type("45678", { delay: 10 })]);
  const lines = (await readText(pages[0])).startsWith("a") ? ["abcdefgh", "12345678"] : ["12345678", "abcdefgh"];
  for (const page of pages) await waitForLines(page, lines);
});

test("typing continues in the editor after the document is deleted", async (t) => {
  const { room, local, remote } = await openDocument(t);
  await cluster.runAdmin("delete", room);
  for (const page of [local, remote]) {
    await page.locator("#notices", { hasText: "deleted or restored" }).waitFor();
    await waitForStatus(page, "Connected");
  }
  assert.equal(await local.locator(".tiptap:focus").count(), 0, "an editor without the focus must not take it");
  await remote.keyboard.type("new");
  await waitForText(local, "new");
});

test("a page's edit is not stored without a state vector, even if the room knows of no deletion", async (t) => {
  const url = `${cluster.listNodes("gateway")[0].url}/rooms/yjs/${randomUUID()}`;
  const doc = new Y.Doc();
  doc.getMap("map").set("key", "value");
  const update = Y.encodeStateAsUpdate(doc);
  const page = await browser.newPage();
  t.after(() => page.close());
  await page.goto(`${pageUrl}?document=a/b`); // The editor opens no socket for this name.
  const closeCode = await page.evaluate(([url, message]) => new Promise((resolve) => {
    const socket = new globalThis.WebSocket(url);
    socket.onopen = () => {
      socket.send(Uint8Array.from(message));
      socket.close(1000);
    };
    socket.onclose = ({ code }) => resolve(code);
  }), [url, [0, 2, update.length, ...update]]);
  assert.equal(closeCode, 1013);
  assert.deepEqual([...new Uint8Array(await (await fetch(url.replace("ws", "http"))).arrayBuffer())], [0, 0]);
});

test("a name with a slash is refused, and the page accepts no text", async (t) => {
  const page = await openPage(t, { document: "a/b" });
  await waitForStatus(page, /must not contain a slash/);
  assert.equal(await page.locator("[contenteditable=true]").count(), 0);
});

test("a gateway that refuses the connection or does not answer is reported before any edit", async (t) => {
  const [refusingRelay, silentRelay] = [new SocketRelay(), new SocketRelay()];
  await refusingRelay.startOutage();
  silentRelay.dropsOutput = true;
  for (const relay of [refusingRelay, silentRelay]) {
    await waitForStatus(await openPage(t, { document: randomUUID() }, { relay }), /Offline: no connection to ws:/);
  }
});

test("the header covers no edited line, and a notice leaves the title on one line at 390 px", async (t) => {
  const relay = new SocketRelay();
  await relay.startOutage();
  const page = await openPage(t, { document: "meeting-notes" }, { relay, viewport: { width: 390, height: 600 } });
  await page.locator(".tiptap").click();
  await page.keyboard.type("a\n".repeat(40));
  for (let index = 0; index < 25; index++) await page.keyboard.press("ArrowUp");
  await page.keyboard.type("edited");
  const [header, line] = [await page.locator("header").boundingBox(), await page.getByText("edited").boundingBox()];
  assert.ok(line.y + line.height / 4 >= header.y + header.height, `the line is at ${line.y}, in a header of ${header.height} px`);
  assert.ok((await page.locator("h1").boundingBox()).height < 40, "the title wraps");
});
