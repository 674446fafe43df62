// Inboxes in headless Chromium, against a real cluster. Each test has its own team.
import assert from "node:assert/strict";
import { test } from "node:test";
import { openPage, submitText } from "./page-harness.js";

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
