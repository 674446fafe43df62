// The limits of Tiptap's Yjs binding that docs/yjs.md lists. No server and no code of the example is involved: the
// test passes updates between two pages. If one of these fails, a new version of the binding has changed that limit.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { build } from "esbuild";
import { launchChromium } from "../../sdk/js/test/browser/chromium.js";
import { expectFailure } from "../../sdk/js/test/known-issue.js";
import { readText } from "./page-harness.js";

const PAGE_SCRIPT = `
  import { Editor } from "@tiptap/core";
  import Collaboration from "@tiptap/extension-collaboration";
  import StarterKit from "@tiptap/starter-kit";
  import * as Y from "yjs";
  const doc = new Y.Doc();
  doc.clientID = globalThis.clientId;
  const extensions = [StarterKit.configure({ undoRedo: false, trailingNode: false }), Collaboration.configure({ document: doc })];
  new Editor({ element: document.body, extensions });
  globalThis.encodeState = () => [...Y.encodeStateAsUpdate(doc)];
  globalThis.applyState = (state) => Y.applyUpdate(doc, Uint8Array.from(state));
`;

let browser, bundle;

before(async () => {
  const { outputFiles } = await build({ stdin: { contents: PAGE_SCRIPT, resolveDir: import.meta.dirname }, bundle: true, write: false });
  bundle = outputFiles[0].text;
  browser = await launchChromium();
});

after(() => browser?.close());

async function exchangeUpdates(pages) {
  for (let round = 0; round < 2; round++) { // The binding can answer an update with a change of its own.
    const states = await Promise.all(pages.map((page) => page.evaluate(() => globalThis.encodeState())));
    await Promise.all(pages.map((page, index) => page.evaluate((state) => globalThis.applyState(state), states[1 - index])));
  }
}

/** Opens two pages that both have `text`, which the first has typed. */
async function openPages(t, text) {
  const pages = await Promise.all([1, 2].map(async (clientId) => {
    const page = await browser.newPage();
    t.after(() => page.close());
    await page.addScriptTag({ content: `globalThis.clientId = ${clientId}; ${bundle}` });
    return page;
  }));
  await selectRange(pages[0], 1).then(({ keyboard }) => keyboard.type(text));
  await exchangeUpdates(pages);
  return pages;
}

async function selectRange(page, from, to = from) {
  await page.locator(".tiptap").evaluate(({ editor }, range) => {
    editor.commands.setTextSelection(range);
    editor.view.focus();
  }, { from, to });
  return page;
}

const typeAt = (text, from, to) => async (page) => (await selectRange(page, from, to)).keyboard.type(text);
const pressAt = (key, position) => async (page) => (await selectRange(page, position)).keyboard.press(key);
const [joinParagraphs, makeHeading] = [pressAt("Backspace", 6), pressAt("ControlOrMeta+Alt+1", 6)];

for (const [name, text, firstEdit, secondEdit, result] of [
  ["a split misplaces a concurrent edit", "Agenda. We pay 500 euros.", pressAt("Enter", 9), typeAt("75", 16, 19), "Agenda. 75\nWe pay 500 euros."],
  ["a join drops concurrent text", "one\ntwo", joinParagraphs, typeAt(" more", 9), "onetwo"],
  ["a change of type drops concurrent text", "one\ntwo", makeHeading, typeAt(" more", 9), "one\ntwo"],
  ["a line break at the start drops concurrent text", "one", pressAt("Shift+Enter", 1), typeAt(" more", 4), "\none"],
  ["an undo of a paragraph drops concurrent text", "one", pressAt("ControlOrMeta+z", 4), typeAt(" more", 4), ""],
  ["concurrent joins double the text", "one\ntwo", joinParagraphs, joinParagraphs, "onetwotwo"],
  ["concurrent changes of type double the text", "one\ntwo", makeHeading, makeHeading, "one\ntwo\ntwo"],
]) {
  test(`without a server, ${name}`, async (t) => {
    const pages = await openPages(t, text);
    await firstEdit(pages[0]);
    await secondEdit(pages[1]);
    await exchangeUpdates(pages);
    for (const page of pages) assert.equal(await readText(page), result);
  });
}

test("without a server, two users who start to type on one empty line mix their texts", async (t) => {
  const pages = await openPages(t, "one\n");
  await Promise.all([typeAt("abc", 6)(pages[0]), typeAt("123", 6)(pages[1])]);
  for (const letters of ["d4", "e5"]) {
    await exchangeUpdates(pages);
    await Promise.all(pages.map(({ keyboard }, index) => keyboard.type(letters[index])));
  }
  await exchangeUpdates(pages);
  const text = await readText(pages[0]);
  t.diagnostic(text);
  assert.equal(await readText(pages[1]), text);
  assert.ok(!["one\nabcde12345", "one\n12345abcde"].includes(text), text);
});

test("without a server, two users who type the same letters at one position keep their texts", expectFailure(/got "Hi: abc21cba"/, async (t) => {
  const pages = await openPages(t, "Hi: ");
  await selectRange(pages[1], 5);
  for (const letters of ["aa", "bb", "cc", "12"]) {
    for (const [index, { keyboard }] of pages.entries()) {
      await keyboard.type(letters[index]);
      await exchangeUpdates(pages);
    }
  }
  const text = await readText(pages[0]);
  assert.ok(["Hi: abc1abc2", "Hi: abc2abc1"].includes(text), `expected both texts whole, got "${text}"`);
}));
