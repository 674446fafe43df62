// Lost connections, conflicts and restores, in headless Chromium against a real cluster. Each test has its own document.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { launchChromium } from "../../sdk/js/test/browser/chromium.js";
import { Cluster, waitUntil } from "../../sdk/js/test/cluster.js";
import { readText, servePage } from "./page-harness.js";

const cluster = new Cluster();
const pageErrors = [];
let browser;

before(async () => {
  await cluster.startNodes({ mainPackage: "./cmd/roomd" });
  browser = await launchChromium();
});

afterEach(() => assert.deepEqual(pageErrors.splice(0), []));

after(async () => {
  await browser?.close();
  await cluster.stopNodes();
});

/** Relays the WebSockets of one page, and can drop their messages without closing them. */
class SocketRelay {
  dropsInput = false;
  dropsOutput = false;
  #isDisconnected = false;
  #routes = [];

  forwardSocket(client) {
    if (this.#isDisconnected) return client.close();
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

async function openPage(t, parameters, { relay = new SocketRelay(), viewport } = {}) {
  const page = await browser.newPage({ viewport });
  t.after(() => page.close());
  page.on("pageerror", (error) => pageErrors.push(error));
  await page.routeWebSocket(/rooms/, (client) => relay.forwardSocket(client));
  await page.goto(`${await servePage(t)}?${new URLSearchParams({ gateway: cluster.listNodes("gateway")[0].url, ...parameters })}`);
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
async function openDocument(t) {
  const document = randomUUID();
  const relay = new SocketRelay();
  const [local, remote] = [await openPage(t, { document }, { relay }), await openPage(t, { document })];
  for (const page of [local, remote]) await waitForStatus(page, "Connected");
  await moveCaret(remote, 1);
  await remote.keyboard.type("one\ntwo");
  await waitForText(local, "one\ntwo");
  await waitUntilSaved(remote);
  return { room: `yjs/${document}`, local, remote, relay };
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

// This is an expected failure: see journal/bugs/tiptap-page-loses-or-hides-text.md. A fix replaces assert.throws with its callback.
for (const [name, shortcut, expected, doubled] of [
  ["join", "Backspace", "onetwo", "onetwotwo"],
  ["change the type of", TYPE_SHORTCUTS.heading, "one\ntwo", "one\ntwo\ntwo"],
]) {
  test(`known issue: two pages that concurrently ${name} a paragraph keep one copy of its text`, async (t) => {
    const { local, remote, relay } = await openDocument(t);
    await relay.startOutage();
    for (const page of [local, remote]) await pressInSecondParagraph(page, shortcut);
    await waitUntilSaved(remote);
    relay.endOutage();
    await waitForStatus(local, "Connected");
    await waitUntil(async () => (await readText(local)) === (await readText(remote)));
    const text = await readText(local);
    assert.throws(() => assert.equal(text, expected), { actual: doubled });
  });
}

// This is an expected failure of the same form, for the text that the binding drops.
for (const [name, shortcut, withoutText] of [
  ["joins", "Backspace", "onetwo"],
  ["changes the type of", TYPE_SHORTCUTS.heading, "one\ntwo"],
]) {
  test(`known issue: text typed offline stays in the document if another page ${name} its paragraph`, async (t) => {
    const { local, remote, relay } = await openDocument(t);
    await relay.startOutage();
    await appendText(local, " offline");
    await pressInSecondParagraph(remote, shortcut);
    await waitUntilSaved(remote);
    relay.endOutage();
    await local.locator("#notices blockquote").waitFor({ timeout: 10_000 });
    await waitUntil(async () => (await readText(local)) === (await readText(remote)));
    const text = await readText(local);
    assert.throws(() => assert.equal(text, `${withoutText} offline`), { actual: withoutText });
  });
}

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
