// Duplicates a board and sends mentions in headless Chromium, against a real cluster.
import assert from "node:assert/strict";
import { test } from "node:test";
import { dragPointer, openPage, selectTools, submitText } from "./page-harness.js";

const waitUntilSaved = (page) => page.locator("#save-status", { hasText: "Saved" }).waitFor();

test("a duplicate has the board's shapes, checklist and chat, and is then independent", async () => {
  const page = await openPage({ room: "team:plan", name: "Ada" });
  await selectTools(page, "Pen");
  await dragPointer(page, [[300, 300], [350, 340], [400, 300]]);
  await submitText(page, "#document", "Book a room");
  await submitText(page, "#chat", "Hello");
  await page.locator("#chat .message small").waitFor({ state: "hidden" });
  await waitUntilSaved(page);

  await page.getByRole("button", { name: "Duplicate board" }).click();
  await page.getByRole("link", { name: "Open the duplicate" }).click();
  await page.waitForURL(/room=team%3Aplan-copy-[a-z2-7]{10}&name=Ada$/);
  await page.locator("#shapes .pen").waitFor();
  await page.locator("#chat .message", { hasText: "Hello" }).waitFor();
  assert.equal(await page.locator(".item textarea").inputValue(), "Book a room");

  await submitText(page, "#chat", "Only in the duplicate");
  await page.locator("#chat .message").nth(1).waitFor();
  await waitUntilSaved(page);
  await openPage({ room: "team:plan", name: "Ada" }, page);
  await page.locator("#chat .message").first().waitFor();
  assert.deepEqual(await page.locator("#chat .message p").allTextContents(), ["Hello"]);
  await page.close();
});

test("mentions reach the inbox of a user who is absent or on another board of the team", async () => {
  const author = await openPage({ room: "team:design", name: "Ada" });
  await submitText(author, "#chat", "<b>First</b> for @BobLee, and again @boblee");
  await submitText(author, "#chat", "Write to ada@boblee.test");
  await waitUntilSaved(author);

  const reader = await openPage({ room: "team:other", name: "Bob Lee" });
  const mentions = reader.locator("#inbox .mention");
  await mentions.first().waitFor();
  await submitText(author, "#chat", "@boblee second");
  await mentions.filter({ hasText: "second" }).waitFor();
  assert.deepEqual(await mentions.locator("p").allTextContents(), ["<b>First</b> for @BobLee, and again @boblee", "@boblee second"]);
  assert.deepEqual(await mentions.locator("strong").allTextContents(), ["Ada", "Ada"]);
  assert.equal(await author.locator("#inbox .mention").count(), 0);

  await mentions.first().getByRole("button", { name: "Dismiss" }).click();
  await mentions.filter({ hasText: "First" }).waitFor({ state: "detached" });
  await mentions.getByRole("link", { name: "team:design" }).click();
  await reader.locator("#chat .message", { hasText: "second" }).waitFor();
  await Promise.all([author.close(), reader.close()]);
});
