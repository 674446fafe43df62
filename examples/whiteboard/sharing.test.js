// Duplicates a board and sends mentions in headless Chromium, against a real cluster.
import assert from "node:assert/strict";
import { test } from "node:test";
import { openSocket } from "../../sdk/js/test/socket.js";
import { GatewayProxy, cluster, createPage, dragPointer, openPage, selectTools, submitText } from "./page-harness.js";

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

test("a duplicate that is requested during an outage has the unsaved changes", async (t) => {
  const [page, proxy] = [await createPage(), new GatewayProxy()];
  t.after(() => page.close());
  await proxy.attachPage(page);
  await openPage({ room: "team:outage" }, page);
  proxy.startOutage();
  await page.getByText("Reconnecting").waitFor();
  await selectTools(page, "Pen");
  for (const y of [300, 400]) await dragPointer(page, [[300, y], [350, y + 40], [400, y]]);
  await submitText(page, "#document", "Book a room");
  await submitText(page, "#chat", "Hello");
  await page.getByRole("button", { name: "Duplicate board" }).click();
  proxy.endOutage();

  await page.getByRole("link", { name: "Open the duplicate" }).waitFor();
  const duplicateId = new URLSearchParams(await page.getAttribute("#duplicate-link", "href")).get("room");
  const { socket, events } = openSocket(t, cluster.listRoomUrls(`whiteboard/${duplicateId}`));
  for (const object of ["checklist", "chat"]) await socket.send(JSON.stringify({ op: "get", id: 1, object }));
  assert.deepEqual(events.message.map(({ data }) => Object.keys(JSON.parse(data).entries).length), [2, 1, 1]);
});

test("a board with a change that cannot be saved is not duplicated", async (t) => {
  const page = await openPage({ room: "team:unsaved" });
  t.after(() => page.close());
  await submitText(page, "#document", "Book a room");
  await waitUntilSaved(page);
  await page.fill(".item textarea", "a ".repeat(25_001));
  await page.getByRole("button", { name: "Duplicate board" }).click();
  const notice = page.locator("#notice", { hasText: "duplicate" });
  assert.equal(await notice.textContent(), "The board was not duplicated, because some changes are not saved.");

  await page.fill(".item textarea", "Short");
  await page.getByRole("button", { name: "Duplicate board" }).click();
  await page.getByRole("link", { name: "Open the duplicate" }).click();
  await page.waitForURL(/-copy-/);
  assert.equal(await page.inputValue(".item textarea"), "Short");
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
