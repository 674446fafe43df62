// A gateway with tokens and an origin list, as Chromium's own WebSocket and fetch see it.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { Cluster, runCommand } from "../cluster.js";
import { launchChromium } from "./chromium.js";

const cluster = new Cluster();
const pageServer = createServer((_, response) => response.end("<!doctype html>"));
const secretPath = join(tmpdir(), `roomd-secret-${randomUUID()}`);
let browser, allowedPage, foreignPage, token;

before(async () => {
  await once(pageServer.listen(0, "127.0.0.1"), "listening");
  writeFileSync(secretPath, randomUUID());
  const gatewayFlags = [`--jwt-secret-file=${secretPath}`, "--allowed-origins=http://127.0.0.1:*", "--max-room-sockets=1"];
  await cluster.startNodes({ gatewayFlags: [...gatewayFlags, "--compression"] });
  const [binary] = cluster.listNodes("gateway")[0].args;
  token = (await runCommand(binary, ["token", "--jwt-secret-file", secretPath, "--room-prefix=recorder/"])).stdout.trim();
  browser = await launchChromium();
  [allowedPage, foreignPage] = await Promise.all(["127.0.0.1", "localhost"].map(openPage));
});

after(async () => {
  await browser?.close();
  await cluster.stopNodes();
  pageServer.close();
  rmSync(secretPath);
});

async function openPage(host) {
  const page = await browser.newPage();
  await page.goto(`http://${host}:${pageServer.address().port}`);
  return page;
}

function createRoomUrl(roomToken = token) {
  return `${cluster.listRoomUrls(`recorder/${randomUUID()}`)[0]}?token=${roomToken}`;
}

/** Sends `messages`, closes the socket after as many replies, and returns what the page observed. */
function exchangeMessages(page, url, messages) {
  const runInPage = ([url, messages]) =>
    new Promise((resolve) => {
      const socket = new WebSocket(url);
      const replies = [];
      socket.onopen = () => messages.forEach((message) => socket.send(message));
      socket.onmessage = ({ data }) => replies.push(data) === messages.length && socket.close(1000);
      socket.onclose = ({ code, reason, wasClean }) => resolve({ replies, code, reason, wasClean });
    });
  return page.evaluate(runInPage, [url, messages]);
}

test("fragmented text returns unchanged, and the close is clean", async () => {
  const messages = [0, 41, 22_000, 349_000].map((characterCount) => "echo" + "€".repeat(characterCount));
  const result = await exchangeMessages(allowedPage, createRoomUrl(), messages);
  assert.deepEqual(result, { replies: messages, code: 1000, reason: "", wasClean: true });
});

test("Chromium negotiates permessage-deflate, and a small frame that inflates above the limit closes with 1009", async () => {
  const runInPage = (url) =>
    new Promise((resolve) => {
      const socket = new WebSocket(url);
      socket.onopen = () => socket.send(new Uint8Array(50 << 20));
      socket.onclose = ({ code }) => resolve([socket.extensions, code]);
    });
  const [extensions, code] = await allowedPage.evaluate(runInPage, createRoomUrl());
  assert.match(extensions, /^permessage-deflate/);
  assert.equal(code, 1009);
});

test("an oversized message closes with 1009", async () => {
  assert.equal((await exchangeMessages(allowedPage, createRoomUrl(), ["x".repeat(2 << 20)])).code, 1009);
});

test("an invalid token and a foreign origin close with 1008 and a reason", async () => {
  for (const [page, url, expectedReason] of [
    [allowedPage, createRoomUrl("invalid"), /^not authorized: token is malformed/],
    [foreignPage, createRoomUrl(), /^not authorized: origin "http:\/\/localhost/],
  ]) {
    const { code, reason } = await exchangeMessages(page, url, ["echo"]);
    assert.equal(code, 1008);
    assert.match(reason, expectedReason);
  }
});

test("a temporary refusal closes with 1006", async () => {
  const url = createRoomUrl();
  await allowedPage.evaluate((url) => new Promise((resolve) => ((globalThis.held = new WebSocket(url)).onopen = resolve)), url);
  assert.equal((await exchangeMessages(allowedPage, url, ["echo"])).code, 1006);
});

test("fetch sees the status of a refused request", async () => {
  const url = createRoomUrl("invalid").replace("ws:", "http:");
  assert.equal(await allowedPage.evaluate(async (url) => (await fetch(url)).status, url), 403);
});
