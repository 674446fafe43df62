// Concurrent, queued and refused edits, in headless Chromium against a real cluster. Each test has its own board.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { waitUntil } from "../../sdk/js/test/cluster.js";
import { openSocket } from "../../sdk/js/test/socket.js";
import { GatewayProxy, cluster, createPage, dragPointer, openPage, pageUrl, selectTools, submitText } from "./page-harness.js";

const ITEM = ".item textarea";
const NOTE = ".box textarea";

async function waitUntilEqual(getActual, expected) {
  await waitUntil(async () => isDeepStrictEqual(await getActual(), expected)).catch(async () => {
    assert.deepEqual(await getActual(), expected);
  });
}

/** Opens two pages on a board with a note and an item as release 0.2.0 stored them. `proxy` serves the page `local`. */
async function openBoard(t, text) {
  const room = randomUUID();
  const { socket, events } = openSocket(t, cluster.listRoomUrls(`whiteboard/${room}`));
  const sendCommand = (command) => socket.send(JSON.stringify({ id: 1, ...command }));
  await sendCommand({ op: "put", key: "k", value: { kind: "note", color: 0, x: 100, y: 200, width: 300, height: 200, text } });
  await sendCommand({ op: "put", object: "checklist", key: "k", value: { isDone: false, text } });
  const [local, remote, proxy] = [await createPage(), await createPage(), new GatewayProxy()];
  await proxy.attachPage(local);
  for (const page of [local, remote]) {
    t.after(() => page.close());
    await openPage({ room }, page);
    await page.locator(ITEM).waitFor();
  }
  const readEntries = async (object) => {
    await sendCommand({ op: "get", object });
    return JSON.parse(events.message.findLast(({ data }) => data.startsWith('{"type":"snapshot"')).data).entries;
  };
  const readEntry = async (selector) => (await readEntries(selector === ITEM ? "checklist" : "")).k;
  return {
    room, local, remote, proxy, sendCommand, readEntry,
    listChatTexts: async () => Object.values(await readEntries("chat")).map(({ text }) => text),
    async startOutage() {
      proxy.startOutage();
      await local.getByText("Reconnecting").waitFor();
    },
    /** Waits until the room stores `expected` and `pages` show it. */
    async waitForText(selector, expected, pages = [local, remote]) {
      await waitUntilEqual(async () => (await readEntry(selector)).text, expected);
      for (const page of pages) await waitUntilEqual(() => page.inputValue(selector), expected);
    },
  };
}

async function selectRange(page, selector, start, end = start) {
  await page.focus(selector);
  await page.locator(selector).evaluate((input, range) => input.setSelectionRange(...range), [start, end]);
}

async function typeText(page, selector, range, text) {
  await selectRange(page, selector, ...range);
  await page.keyboard.type(text);
}

test("dragging a note keeps what another page types in it", async (t) => {
  const { local, remote, proxy, readEntry, waitForText } = await openBoard(t, "");
  await selectTools(local, "Move a shape or the board");
  proxy.pauseOutput();
  await dragPointer(local, [[120, 280], [130, 290], [150, 300], [170, 310]], async () => {
    await typeText(remote, NOTE, [0], "typed during a drag");
    await waitForText(NOTE, "typed during a drag", [remote]);
  });
  proxy.resumeOutput();
  await waitUntilEqual(async () => (await readEntry(NOTE)).x, 150);
  await waitForText(NOTE, "typed during a drag");
});

test("changes queued during an outage keep the fields that another page changed", async (t) => {
  const { local, remote, proxy, readEntry, startOutage, waitForText } = await openBoard(t, "old");
  await startOutage();
  await local.getByLabel("Done").check();
  await typeText(local, NOTE, [3], "er");
  await remote.fill(ITEM, "new");
  await selectTools(remote, "Move a shape or the board");
  await dragPointer(remote, [[120, 280], [170, 280]]);
  await waitUntilEqual(async () => (await readEntry(NOTE)).x, 150);
  proxy.endOutage();
  await remote.locator(".item :checked").waitFor();
  await waitForText(ITEM, "new");
  await waitForText(NOTE, "older");
  assert.equal((await readEntry(NOTE)).x, 150);
});

test("two pages that type at one position through a move keep both sentences whole", async (t) => {
  const { room, local, remote, readEntry, waitForText } = await openBoard(t, "");
  const sentences = ["all good lessons need three attempts. ", "see all three green apples fall 😀 too. "];
  for (const page of [local, remote]) await page.focus(ITEM);
  await Promise.all([
    local.keyboard.type(sentences[0], { delay: 20 }),
    remote.keyboard.type(sentences[1], { delay: 20 }),
    cluster.runAdmin("move", `whiteboard/${room}`),
  ]);
  await waitUntilEqual(async () => (await readEntry(ITEM)).text.length, sentences.join("").length);
  if ((await readEntry(ITEM)).text.startsWith("s")) sentences.reverse();
  await waitForText(ITEM, sentences.join(""));
});

test("typing merges once after a lost acknowledgment and an outage", async (t) => {
  const { local, remote, proxy, startOutage, waitForText } = await openBoard(t, "one two three");
  proxy.pauseOutput();
  await typeText(local, ITEM, [13], "!");
  await waitForText(ITEM, "one two three!");
  await startOutage();
  await typeText(local, ITEM, [4, 7], "twenty");
  await typeText(remote, ITEM, [8, 13], "thirty");
  await typeText(remote, ITEM, [0, 3], "ten");
  await waitForText(ITEM, "ten two thirty!", [remote]);
  proxy.endOutage();
  await waitForText(ITEM, "ten twenty thirty!");
});

test("the caret and the selection follow their characters through remote edits", async (t) => {
  const { local, remote, waitForText } = await openBoard(t, "aaaa");
  await selectRange(local, NOTE, 2);
  await typeText(remote, NOTE, [0], "a😀a");
  await waitForText(NOTE, "a😀aaaaa");
  await local.keyboard.type("XY");
  await waitForText(NOTE, "a😀aaaXYaa");
  await selectRange(local, NOTE, 6, 8);
  await typeText(remote, NOTE, [0, 6], "b");
  await waitForText(NOTE, "bXYaa");
  await local.keyboard.press("Backspace");
  await waitForText(NOTE, "baa");
});

test("an IME composition continues through a remote edit", async (t) => {
  const { local, remote, waitForText } = await openBoard(t, "[]");
  const session = await local.context().newCDPSession(local);
  const setComposition = (text) => session.send("Input.imeSetComposition", { text, selectionStart: text.length, selectionEnd: text.length });
  await selectRange(local, ITEM, 1);
  await setComposition("にほ");
  await waitForText(ITEM, "[にほ]");
  await typeText(remote, ITEM, [0], ">");
  await waitForText(ITEM, ">[にほ]", [remote]);
  await waitUntilEqual(() => local.textContent("#version"), "4");
  await setComposition("にほん");
  await session.send("Input.insertText", { text: "日本" });
  await local.keyboard.type("!");
  await waitForText(ITEM, ">[日本!]");
});

test("a long paste is saved whole", async (t) => {
  const { local, remote, waitForText } = await openBoard(t, "");
  const text = "0123456789".repeat(489).slice(1);
  for (const selector of [NOTE, ITEM]) {
    await local.focus(selector);
    await local.keyboard.insertText(text);
    await waitForText(selector, text);
  }
  for (const section of ["#chat", "#document"]) await submitText(local, section, text);
  assert.equal(await remote.textContent(".message p"), text);
  assert.equal(await remote.locator(ITEM).first().inputValue(), text);
  assert.equal(await remote.locator(ITEM).nth(1).inputValue(), text);
});

test("a text above the limit stays in its input with the reason, and is saved once it fits", async (t) => {
  const { local, waitForText } = await openBoard(t, "語".repeat(50_000));
  const text = "本".repeat(50_001);
  await submitText(local, "#chat", text);
  assert.equal(await local.inputValue("#chat input"), text);
  assert.match(await local.locator("#chat input").evaluate((input) => input.validationMessage), /maximum is 50,000/);
  await local.fill(ITEM, text);
  await local.getByText(/not saved.*50,001 characters/).waitFor();
  await local.keyboard.press("Backspace");
  await waitForText(ITEM, text.slice(1));
  await local.getByText("Saved", { exact: true }).waitFor();
});

test("a queued edit does not restore a deleted entry, and its text is shown", async (t) => {
  const { local, proxy, readEntry, sendCommand, startOutage } = await openBoard(t, "buy");
  await startOutage();
  await typeText(local, ITEM, [3], " milk");
  await sendCommand({ op: "delete", object: "checklist", key: "k" });
  proxy.endOutage();
  await local.getByText(/deleted.*buy milk/).waitFor();
  await local.getByText("Saved", { exact: true }).waitFor();
  assert.equal(await readEntry(ITEM), undefined);
});

test("a refused edit stays on the page with the reason, and can be retried", async (t) => {
  const { local, sendCommand, waitForText } = await openBoard(t, "");
  const mergeFields = (value) => sendCommand({ op: "merge", object: "checklist", key: "k", value });
  for (const name of ["first", "second"]) await mergeFields({ [name]: "x".repeat(2 ** 20 - 100) });
  const text = "y".repeat(400);
  await local.fill(ITEM, text);
  await local.getByText(/not saved.*value size/).waitFor();
  await mergeFields({ first: "" });
  await local.getByText("Retry").click();
  await waitForText(ITEM, text);
});

test("a refused edit stays unsaved if a disconnect loses the refusal", async (t) => {
  const { local, proxy, sendCommand, readEntry, startOutage } = await openBoard(t, "");
  const mergeFields = (value) => sendCommand({ op: "merge", object: "checklist", key: "k", value });
  await mergeFields({ isDone: true, first: "x".repeat(2 ** 20 - 100), second: "" });
  // At 2 MiB, the entry has no room for the additional byte of `false`.
  await mergeFields({ second: "x".repeat(2 ** 21 - JSON.stringify(await readEntry(ITEM)).length) });
  await sendCommand({ op: "append", object: "chat", value: { name: "a", color: 0, text: "entry is full" } });
  await local.getByText("entry is full").waitFor();
  const output = proxy.discardOutput();
  await local.getByLabel("Done").uncheck();
  await waitUntil(() => output.join("").includes('"type":"error"'));
  await startOutage();
  proxy.endOutage();
  await local.getByText(/not saved.*value size/).waitFor();
});

test("an edit whose ack is lost is not repeated, even if later edits hide it", async (t) => {
  const { local, proxy, sendCommand, listChatTexts, startOutage } = await openBoard(t, "");
  proxy.discardOutput();
  await submitText(local, "#chat", "once");
  await waitUntilEqual(listChatTexts, ["once"]);
  const laterTexts = Array.from({ length: 120 }, (_, index) => `later ${index}`);
  for (const text of laterTexts) await sendCommand({ op: "append", object: "chat", value: { name: "a", color: 0, text } });
  await startOutage();
  proxy.endOutage();
  await local.getByText("Saved", { exact: true }).waitFor();
  assert.deepEqual(await listChatTexts(), ["once", ...laterTexts]);
});

test("a reload asks for confirmation only while edits are unsaved", async (t) => {
  const { local, proxy, startOutage } = await openBoard(t, "");
  const dialogTypes = [];
  local.on("dialog", (dialog) => dialog.dismiss().then(() => dialogTypes.push(dialog.type())));
  await startOutage();
  await local.getByLabel("Done").check();
  await local.evaluate(() => void setTimeout(() => globalThis.location.reload()));
  await waitUntilEqual(() => dialogTypes, ["beforeunload"]);
  await local.getByText(/not saved.*no connection/).waitFor();
  assert.equal(await local.textContent("#save-status"), "1 unsaved");
  proxy.endOutage();
  await local.getByText("Saved", { exact: true }).waitFor();
  await local.reload();
  await local.locator(".item :checked").waitFor();
  assert.equal(dialogTypes.length, 1);
});

test("queued chat is shown as unsent, and arrives once and in order", async (t) => {
  const { local, remote, proxy, startOutage } = await openBoard(t, "");
  const listMessages = (page) => page.locator(".message p").allTextContents();
  proxy.pauseOutput();
  await submitText(local, "#chat", "first");
  await remote.getByText("first").waitFor();
  await startOutage();
  for (const text of ["second", "third"]) await submitText(local, "#chat", text);
  assert.deepEqual(await listMessages(local), ["first", "second", "third"]);
  assert.equal(await local.locator(".message small:visible").count(), 3);
  proxy.endOutage();
  await local.getByText("Saved", { exact: true }).waitFor();
  for (const page of [local, remote]) await waitUntilEqual(() => listMessages(page), ["first", "second", "third"]);
  assert.equal(await local.locator(".message small:visible").count(), 0);
});

test("every chat message can be reached", async (t) => {
  const { local, sendCommand } = await openBoard(t, "");
  const texts = Array.from({ length: 120 }, (_, index) => `message ${index}`);
  await Promise.all(texts.map((text) => sendCommand({ op: "append", object: "chat", value: { name: "Ada", color: 0, text } })));
  await local.reload();
  const earlierButton = local.getByText("Show earlier messages");
  for (const count of [50, 100, 120]) {
    if (count > 50) await earlierButton.click();
    await waitUntilEqual(() => local.locator(".message p").allTextContents(), texts.slice(-count));
  }
  assert.ok(await earlierButton.isHidden());
  await submitText(local, "#chat", "latest");
  await local.getByText("Saved", { exact: true }).waitFor();
  assert.equal(await local.locator(".message").count(), 121);
});

test("an invalid room ID is explained, and the page accepts no drawing", async (t) => {
  const page = await createPage();
  t.after(() => page.close());
  await page.goto(`${pageUrl}?room=Q1/Q2`);
  await page.getByText(/not saved.*1008.*slash/).waitFor();
  await dragPointer(page, [[100, 300], [200, 400]]);
  assert.equal(await page.locator(".pen").count(), 0);
});

test("the page is reached from the index, and works by touch at a width of 390 px", async (t) => {
  const page = await createPage({ viewport: { width: 390, height: 844 }, isMobile: true, hasTouch: true });
  t.after(() => page.close());
  await page.goto(new URL("/", pageUrl).href);
  await page.getByRole("link", { name: "whiteboard" }).tap();
  await page.locator(".host.owner").waitFor();
  await page.getByTitle("Note").tap();
  await page.touchscreen.tap(60, 300);
  await page.locator(`${NOTE}:focus`).fill("By touch");
  await page.getByTitle("Move a shape or the board").tap();
  await page.touchscreen.tap(100, 320);
  assert.equal(await page.inputValue(`${NOTE}:focus`), "By touch");
  for (const section of ["#document", "#chat"]) await submitText(page, section, "A line that needs most of the width. ".repeat(2));
  for (const control of await page.locator("button:visible, input:visible, dd").all()) {
    const { x, width } = await control.boundingBox();
    assert.ok(x >= 0 && x + width <= 390, `${control} spans ${x} to ${x + width}`);
  }
  for (const selector of [ITEM, "#chat input"]) assert.ok((await page.locator(selector).boundingBox()).width > 280, selector);
  assert.ok((await page.locator("#toolbar").boundingBox()).height < 50, "the toolbar wraps");
});

test("a message on a silently stalled connection is reported as unsaved", async (t) => {
  const { local, proxy } = await openBoard(t, "");
  proxy.pauseOutput();
  await submitText(local, "#chat", "stalled");
  await local.getByText("The server does not answer").waitFor({ timeout: 10_000 });
  proxy.resumeOutput();
  await local.locator("#unsaved").waitFor({ state: "hidden" });
});

test("a message of spaces is not sent, and a long item wraps", async (t) => {
  const { local, listChatTexts, waitForText } = await openBoard(t, "short");
  for (const text of ["   ", "sent"]) await submitText(local, "#chat", text);
  await waitUntilEqual(listChatTexts, ["sent"]);
  const lineHeight = (await local.locator(ITEM).boundingBox()).height;
  const text = "A long item. ".repeat(10);
  await local.fill(ITEM, text);
  await local.keyboard.press("Enter");
  await waitForText(ITEM, text);
  assert.ok((await local.locator(ITEM).boundingBox()).height > 2 * lineHeight);
});

/** Each page deletes its range of "keep one word" without having seen the other's deletion, and `local` stays offline. */
async function deleteConcurrently(t, localRange, remoteRange) {
  const board = await openBoard(t, "keep one word");
  await board.startOutage();
  for (const [page, range] of [[board.local, localRange], [board.remote, remoteRange]]) {
    await selectRange(page, NOTE, ...range);
    await page.keyboard.press("Backspace");
  }
  return board;
}

test("text that two pages delete concurrently returns once if one undoes after the other", async (t) => {
  const { local, remote, proxy, waitForText } = await deleteConcurrently(t, [2, 13], [5, 8]);
  proxy.endOutage();
  await waitForText(NOTE, "ke");
  await remote.keyboard.press("ControlOrMeta+z");
  await waitForText(NOTE, "keone");
  await local.keyboard.press("ControlOrMeta+z");
  await waitForText(NOTE, "keep one word");
});

test("an undo of a deletion that another page has restored keeps the earlier typing", async (t) => {
  const { local, remote, proxy, startOutage, waitForText } = await openBoard(t, "keep one");
  await typeText(local, NOTE, [8], " sentence");
  await waitForText(NOTE, "keep one sentence");
  await startOutage();
  for (const page of [local, remote]) {
    await selectRange(page, NOTE, 5, 8);
    await page.keyboard.press("Backspace");
  }
  proxy.endOutage();
  await waitForText(NOTE, "keep  sentence");
  await local.locator("#save-status", { hasText: "Saved" }).waitFor();
  await remote.keyboard.press(UNDO);
  await waitForText(NOTE, "keep one sentence");
  await local.keyboard.press(UNDO);
  assert.equal(await local.inputValue(NOTE), "keep one sentence");
  await local.keyboard.press(UNDO);
  await waitForText(NOTE, "keep one");
});

test("text that two pages delete and restore concurrently returns once", async (t) => {
  const { local, remote, proxy, readEntry, waitForText } = await deleteConcurrently(t, [5, 13], [5, 8]);
  await waitForText(NOTE, "keep  word", [remote]);
  for (const page of [local, remote]) await page.keyboard.press("ControlOrMeta+z");
  await typeText(local, NOTE, [8], "!");
  await waitForText(NOTE, "keep one word", [remote]);
  proxy.endOutage();
  await waitForText(NOTE, "keep one! word");
  await local.getByText("Saved", { exact: true }).waitFor();
  assert.equal((await readEntry(NOTE)).text, "keep one! word");
});

test("adjacent words that two pages delete and restore in turn keep their order", async (t) => {
  const { local, remote, waitForText } = await openBoard(t, "keep one word!");
  for (const [page, expected] of [[local, "keep word!"], [remote, "keep !"]]) {
    await selectRange(page, NOTE, 5, 9);
    await page.keyboard.press("Backspace");
    await waitForText(NOTE, expected);
  }
  await local.keyboard.press("ControlOrMeta+z");
  await waitForText(NOTE, "keep one !");
  await remote.keyboard.press("ControlOrMeta+z");
  assert.equal(await remote.inputValue(NOTE), "keep one word!");
  await waitForText(NOTE, "keep one word!");
});

test("undo changes only the focused text", async (t) => {
  const { local, waitForText } = await openBoard(t, "");
  await typeText(local, NOTE, [0], "kept");
  await dragPointer(local, [[500, 300], [550, 350]]);
  await local.keyboard.press("ControlOrMeta+z");
  await local.focus("#chat input");
  await local.keyboard.press("ControlOrMeta+z");
  assert.equal(await local.inputValue(NOTE), "kept");
  await local.focus(NOTE);
  await local.keyboard.press("ControlOrMeta+z");
  assert.notEqual(await local.inputValue(NOTE), "kept");
  await waitForText(NOTE, await local.inputValue(NOTE));
});

test("typing in a note that someone deletes triggers no shortcut", async (t) => {
  const { local, sendCommand } = await openBoard(t, "");
  await local.route(/\/(move|kill-host)$/, () => undefined); // A triggered control stays disabled.
  await typeText(local, NOTE, [0], "buy ");
  await sendCommand({ op: "delete", key: "k" });
  await local.locator(NOTE).waitFor({ state: "detached" });
  await local.keyboard.type("milk");
  assert.equal(await local.locator("header button:disabled").count(), 0);
});

const CHAT_INPUT = "#chat input";
const UNDO = "ControlOrMeta+z";
const REDO = "ControlOrMeta+Shift+z";

async function pressRepeatedly(page, shortcut, count) {
  for (let index = 0; index < count; index++) await page.keyboard.press(shortcut);
}

for (const selector of [NOTE, ITEM]) {
  test(`undo and redo in ${selector} affect only this page's typing, once`, async (t) => {
    const { local, remote, waitForText } = await openBoard(t, "");
    await typeText(local, selector, [0], "Hi ");
    await waitForText(selector, "Hi ");
    await typeText(remote, selector, [3], "OK");
    await waitForText(selector, "Hi OK");
    for (let cycle = 0; cycle < 2; cycle++) {
      await pressRepeatedly(local, UNDO, 3);
      await waitForText(selector, "OK");
      await pressRepeatedly(local, REDO, 3);
      await waitForText(selector, "Hi OK");
    }
  });
}

test("undo restores a replaced text after a remote edit", async (t) => {
  const { local, remote, waitForText } = await openBoard(t, "plan 😀");
  await typeText(local, NOTE, [0, 7], "x");
  await waitForText(NOTE, "x");
  await typeText(remote, NOTE, [1], "!");
  await waitForText(NOTE, "x!");
  await local.keyboard.press(UNDO);
  await waitForText(NOTE, "plan 😀!");
});

test("undo reverts consecutive steps around remote text, and does not restore what another page deleted", async (t) => {
  const { local, remote, waitForText } = await openBoard(t, "[]");
  await typeText(local, NOTE, [1], "abcdef");
  await pressRepeatedly(local, "Backspace", 2);
  await waitForText(NOTE, "[abcd]");
  await typeText(remote, NOTE, [2, 3], "X");
  await waitForText(NOTE, "[aXcd]");
  for (const [shortcut, expected] of [[UNDO, "[aXcdef]"], [UNDO, "[X]"], [REDO, "[aXcdef]"], ["Control+y", "[aXcd]"]]) {
    await local.keyboard.press(shortcut);
    await waitForText(NOTE, expected);
  }
});

test("undo and redo in the chat box do not repeat a sent message", async (t) => {
  const { local } = await openBoard(t, "");
  await typeText(local, CHAT_INPUT, [0], "sent\nnext");
  await pressRepeatedly(local, UNDO, 10);
  assert.equal(await local.inputValue(CHAT_INPUT), "");
  await pressRepeatedly(local, REDO, 10);
  assert.equal(await local.inputValue(CHAT_INPUT), "next");
});

test("undo in a note does not move the focus to the chat box", async (t) => {
  const { local, listChatTexts, waitForText } = await openBoard(t, "");
  await typeText(local, NOTE, [0], "note");
  await typeText(local, CHAT_INPUT, [0], "hello\n");
  await selectRange(local, NOTE, 4);
  await local.keyboard.press(UNDO);
  await local.keyboard.type("private\n");
  assert.equal(await local.inputValue(NOTE), "private\n");
  await waitForText(NOTE, "private\n");
  await waitUntilEqual(listChatTexts, ["hello"]);
});

test("undo after a stroke keeps the unsent text of each form", async (t) => {
  const { local } = await openBoard(t, "");
  for (const selector of [CHAT_INPUT, "#document form input"]) {
    await typeText(local, selector, [0], "unsent");
    await dragPointer(local, [[500, 300], [550, 350]]);
    await local.keyboard.press(UNDO);
    assert.equal(await local.inputValue(selector), "unsent");
  }
});

test("a reconnect does not restore deleted text whose acknowledgment was lost", async (t) => {
  const { local, remote, proxy, readEntry, startOutage, waitForText } = await openBoard(t, "keep");
  proxy.discardOutput();
  await selectRange(local, NOTE, 4);
  await local.keyboard.insertText(" deleted");
  await waitForText(NOTE, "keep deleted");
  await selectRange(remote, NOTE, 4, 12);
  await remote.keyboard.press("Backspace");
  await waitForText(NOTE, "keep", [remote]);
  await startOutage();
  await local.keyboard.type("!");
  proxy.endOutage();
  await local.getByText("Saved", { exact: true }).waitFor();
  assert.equal((await readEntry(NOTE)).text, "keep!");
  await waitForText(NOTE, "keep!");
});

test("typing is saved if a disconnect loses the report of its conflict", async (t) => {
  const { local, remote, proxy, startOutage, waitForText } = await openBoard(t, "");
  await typeText(local, NOTE, [0], "a");
  await waitForText(NOTE, "a");
  await local.getByText("Saved", { exact: true }).waitFor();
  const output = proxy.discardOutput();
  await typeText(remote, NOTE, [0], "b");
  await waitForText(NOTE, "ba", [remote]);
  await local.keyboard.type("c");
  await waitUntil(() => output.join("").includes('"type":"error"'));
  await startOutage();
  proxy.endOutage();
  await waitForText(NOTE, "bac");
});

test("a reconnect restores a deleted entry whose acknowledgment was lost only on request", async (t) => {
  const { local, remote, proxy, startOutage } = await openBoard(t, "");
  proxy.discardOutput();
  await submitText(local, "#document", "new");
  await waitUntilEqual(() => remote.locator(ITEM).count(), 2);
  const key = await remote.locator('.item:not([data-key="k"])').getAttribute("data-key");
  await remote.locator(`[data-key="${key}"] button`).click();
  await remote.getByText("Saved", { exact: true }).waitFor();
  await startOutage();
  proxy.endOutage();
  await local.getByText(/^Saved$|someone may have deleted/).waitFor();
  assert.equal(await local.textContent("#save-status"), "1 unsaved");
  assert.equal(await remote.locator(ITEM).count(), 1);
  await local.getByText("Retry", { exact: true }).click();
  await remote.locator(`[data-key="${key}"]`).waitFor();
});

test("a replay delivers the acknowledgment and the updates that a lost connection missed", async (t) => {
  const { local, remote, proxy, startOutage, waitForText } = await openBoard(t, "");
  proxy.allowsReplay = true;
  await local.getByText("Saved", { exact: true }).waitFor();
  proxy.discardOutput();
  await submitText(local, "#document", "new");
  await waitUntilEqual(() => remote.locator(ITEM).count(), 2);
  await remote.locator('.item:not([data-key="k"]) button').click();
  await typeText(remote, NOTE, [0], "a");
  await remote.getByText("Saved", { exact: true }).waitFor();
  await startOutage();
  proxy.endOutage();
  await local.getByText(/^Saved$|someone may have deleted/).waitFor();
  assert.equal(await local.textContent("#save-status"), "Saved");
  await waitUntilEqual(() => local.locator(ITEM).count(), 1);
  await waitForText(NOTE, "a");
  await typeText(local, NOTE, [1], "b");
  await waitForText(NOTE, "ab");
});

test("a double click on a delete button deletes one item", async (t) => {
  const { local, sendCommand } = await openBoard(t, "first");
  await sendCommand({ op: "put", object: "checklist", key: "l", value: { isDone: false, text: "second" } });
  await waitUntilEqual(() => local.locator(ITEM).count(), 2);
  await local.getByLabel("Delete").first().dblclick();
  assert.deepEqual(await local.locator(ITEM).evaluateAll((inputs) => inputs.map(({ value }) => value)), ["second"]);
});

test("a note grows to show its text, and marks the overflow of a very long one", async (t) => {
  const { remote, sendCommand, waitForText } = await openBoard(t, "");
  const measureNote = async (text) => {
    await sendCommand({ op: "merge", key: "k", value: { width: 160, height: 110, text } });
    await waitForText(NOTE, text);
    return remote.locator(NOTE).evaluate((input) => input.scrollHeight - input.clientHeight);
  };
  const hasOverflowMark = () => remote.locator(NOTE).evaluate((input) => globalThis.getComputedStyle(input).maskImage !== "none");
  assert.equal(await measureNote("some words ".repeat(10)), 0);
  assert.equal(await hasOverflowMark(), false);
  assert.ok((await measureNote("some words ".repeat(100))) > 0);
  await waitUntil(hasOverflowMark);
});

test("a double click dismisses one alert with unsaved text", async (t) => {
  const { local, proxy, sendCommand, startOutage } = await openBoard(t, "");
  await startOutage();
  for (const selector of [NOTE, ITEM]) await typeText(local, selector, [0], "unsaved");
  for (const object of ["", "checklist"]) await sendCommand({ op: "delete", object, key: "k" });
  proxy.endOutage();
  const buttons = local.locator("#alerts .discarded button");
  await buttons.nth(1).waitFor();
  await buttons.first().dblclick();
  assert.equal(await buttons.count(), 1);
});
