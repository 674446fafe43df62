// Inboxes in headless Chromium, against a real cluster. Each test has its own team.
import assert from "node:assert/strict";
import { test } from "node:test";
import { openSocket } from "../../sdk/js/test/socket.js";
import { cluster, openPage, submitText } from "./page-harness.js";

async function openInbox(t, team, name) {
  const page = await openPage({ room: `${team}:board`, name });
  t.after(() => page.close());
  return page;
}

const listMentionTexts = (page) => page.locator("#inbox .mention p").allTextContents();
const waitForMention = (page, text) => page.locator("#inbox .mention", { hasText: text }).waitFor();

test("a double click dismisses one mention", async (t) => {
  const page = await openInbox(t, "dismissal", "Bob");
  for (const text of ["@bob first", "@bob second"]) {
    await submitText(page, "#chat", text);
    await waitForMention(page, text);
  }
  await page.locator("#inbox .mention button").first().dblclick();
  assert.deepEqual(await listMentionTexts(page), ["@bob second"]);
});

test("a mention reaches a name with combining marks, in either normalization form", async (t) => {
  const author = await openInbox(t, "marks", "Ada");
  for (const [name, text] of [
    ["राहुल", "@राहुल"],
    ["สมศักดิ์", "@สมศักดิ์"],
    ["Zoe\u0308", "@Zo\u00eb"],
    ["Chlo\u00e9", "@Chloe\u0301"],
    ["علی\u200cرضا", "@علی\u200cرضا"],
    ["İpek", "@ipek"],
    ["Bob ❤\ufe0f", "❤\ufe0f@bob"],
  ]) {
    await submitText(author, "#chat", text);
    const reader = await openInbox(t, "marks", name);
    await waitForMention(reader, "Ada");
    assert.deepEqual(await listMentionTexts(reader), [text]);
    await reader.close();
  }
});

test("names that differ in their marks share only the mentions that release 0.6.0 stored", async (t) => {
  const { socket } = openSocket(t, cluster.listRoomUrls(`whiteboard/${encodeURIComponent("upgrade:inbox-रन")}`));
  const value = { board: "upgrade:board", name: "Ada", text: "@रन stored" };
  await socket.send(JSON.stringify({ op: "append", id: 1, object: "mentions", value }));
  const author = await openInbox(t, "upgrade", "Ada");
  const names = ["रन", "रीना", "रानी"];
  for (const name of names) {
    await submitText(author, "#chat", `@${name} new, not for ${name}@रन.test`);
    const reader = await openInbox(t, "upgrade", name);
    for (const text of ["stored", "new"]) await waitForMention(reader, text);
    assert.deepEqual(await listMentionTexts(reader), [value.text, `@${name} new, not for ${name}@रन.test`]);
    if (name !== names.at(-1)) continue;
    await reader.getByRole("button", { name: "Dismiss" }).first().click();
    await reader.locator("#inbox .mention", { hasText: "stored" }).waitFor({ state: "detached" });
    assert.equal((await listMentionTexts(reader)).length, 1);
  }
});
