import assert from "node:assert/strict";
import { createHmac, randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { HocuspocusProvider, HocuspocusProviderWebsocket } from "@hocuspocus/provider";
import NodeWebSocket from "ws";
import * as Y from "yjs";
import { Cluster, waitUntil } from "../../sdk/js/test/cluster.js";

const cluster = new Cluster();
before(() => cluster.startNodes({ mainPackage: "./yjs/test/server", acceptsTokens: true, gatewayFlags: ["--loops=2"] }));
after(() => cluster.stopNodes());

/** Ignores unhandled error events, as a browser does. */
class WebSocket extends NodeWebSocket {
  constructor(...args) {
    super(...args);
    this.on("error", () => undefined);
  }
}

const getSeconds = () => Math.floor(Date.now() / 1000);

function signToken(claims) {
  const parts = [{ alg: "HS256" }, { sub: "ada", room_prefixes: ["yjs/"], exp: getSeconds() + 600, ...claims }];
  const content = parts.map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
  const secret = readFileSync(join(cluster.directory, "jwt-secret"));
  return `${content}.${createHmac("sha256", secret).update(content).digest("base64url")}`;
}

function openConnection(t, gatewayIndex = 0) {
  const closeCodes = [];
  const url = cluster.listRoomUrls("yjs")[gatewayIndex];
  const onClose = ({ event }) => closeCodes.push(event.code);
  const websocketProvider = new HocuspocusProviderWebsocket({ url, WebSocketPolyfill: WebSocket, delay: 100, minDelay: 100, onClose });
  t.after(() => websocketProvider.destroy());
  function openDocument(name = randomUUID(), token = signToken({}), options = {}) {
    const client = { name, closeReasons: [], failures: [] };
    client.provider = new HocuspocusProvider({ websocketProvider, name, token, ...options });
    client.provider.on("close", ({ event }) => client.closeReasons.push(event.reason));
    client.provider.on("authenticationFailed", ({ reason }) => client.failures.push(reason));
    client.text = client.provider.document.getText();
    client.provider.attach();
    t.after(() => client.provider.destroy());
    return client;
  }
  return { closeCodes, openDocument };
}

const isSaved = ({ provider }) => provider.synced && !provider.hasUnsyncedChanges;
const getHttpUrl = (name) => cluster.listRoomUrls(`yjs/${name}`)[1].replace("ws", "http");

async function fetchText(name) {
  const doc = new Y.Doc();
  Y.applyUpdate(doc, new Uint8Array(await (await fetch(getHttpUrl(name))).arrayBuffer()));
  return doc.getText().toString();
}

async function saveText(client, text) {
  client.text.insert(client.text.length, text);
  await waitUntil(() => isSaved(client));
  assert.equal(await fetchText(client.name), client.text.toString());
}

test("100 documents share one connection through moves and a host's crash", async (t) => {
  const connections = [openConnection(t, 0), openConnection(t, 1)];
  const authors = Array.from({ length: 100 }, () => connections[0].openDocument());
  const readers = authors.map(({ name }) => connections[1].openDocument(name));
  await waitUntil(() => [...authors, ...readers].every(isSaved));
  async function editAllDuring(runFault) {
    const fault = runFault();
    authors.forEach(({ text }, index) => text.insert(text.length, `${index},`));
    await fault;
    authors.forEach(({ text }, index) => text.insert(text.length, `${index};`));
    await waitUntil(() => authors.every(isSaved) && readers.every(({ text }, index) => text.length === authors[index].text.length));
  }

  let hostId;
  for (const { name } of authors.slice(0, 3)) await editAllDuring(async () => (hostId = (await cluster.runAdmin("move", `yjs/${name}`)).target));
  await editAllDuring(() => process.kill(cluster.listNodes("host").find(({ id }) => id === hostId).pid, "SIGKILL"));

  for (const [index, { name }] of authors.entries()) {
    const expected = `${index},${index};`.repeat(4);
    assert.deepEqual([await fetchText(name), readers[index].text.toString()], [expected, expected]);
  }
  assert.deepEqual([...authors, ...readers].flatMap(({ closeReasons }) => closeReasons), []);
});

test("large documents are uploaded and downloaded together", async (t) => {
  const [upload, download] = [openConnection(t, 0), openConnection(t, 1)];
  const authors = Array.from({ length: 4 }, () => upload.openDocument());
  await waitUntil(() => authors.every(isSaved));
  for (const { text } of authors) text.insert(0, Array.from({ length: 20_000 }, () => randomUUID()).join());
  await waitUntil(() => authors.every(isSaved));
  const readers = authors.map(({ name }) => download.openDocument(name));
  await waitUntil(() => readers.every(isSaved));
  assert.ok(readers.every(({ text }, index) => text.toString() === authors[index].text.toString()));
  assert.deepEqual([upload.closeCodes, download.closeCodes], [[], []]);
});

test("refused, deleted and detached documents leave the others working", async (t) => {
  const { closeCodes, openDocument } = openConnection(t);
  const refused = [{ room_prefixes: [] }, { role: "commenter" }].map((claims) => openDocument(randomUUID(), signToken(claims)));
  const [invalid, deleted, detached, other] = ["a/b", undefined, undefined, undefined].map((name) => openDocument(name));
  await waitUntil(() => [...refused, invalid].every(({ closeReasons }) => closeReasons.length > 0));
  assert.deepEqual(refused.map(({ failures, closeReasons }) => [failures.length, closeReasons[0].slice(0, 5)]), [[1, "4403:"], [1, "4403:"]]);

  await saveText(deleted, "deleted");
  await fetch(getHttpUrl(deleted.name), { method: "DELETE" });
  await waitUntil(() => deleted.closeReasons.length > 0);
  await saveText(detached, "first");
  detached.provider.destroy();
  await saveText(openDocument(detached.name), "second");
  await saveText(openDocument(refused[0].name), "retried");
  await saveText(other, "other");
  assert.deepEqual([closeCodes, other.closeReasons], [[], []]);
});

test("a refused provider authenticates again on the same connection", async (t) => {
  for (const claims of [{ exp: 1000 }, { role: "commenter" }]) {
    const { closeCodes, openDocument } = openConnection(t);
    const other = openDocument();
    const tokens = [signToken(claims), signToken({})];
    const client = openDocument(undefined, () => tokens.shift(), { onAuthenticationFailed: () => client.provider.authenticate() });
    await waitUntil(() => isSaved(client) && isSaved(other));
    assert.deepEqual([client.failures.length, closeCodes], [1, []]);
  }
});

test("two providers of one document share a connection with sessionAwareness", async (t) => {
  const { openDocument } = openConnection(t);
  const name = randomUUID();
  const [author, reader] = [0, 1].map(() => openDocument(name, signToken({}), { sessionAwareness: true }));
  await saveText(author, "text");
  await waitUntil(() => reader.text.toString() === "text");
});

test("the role of a new token applies between two edits", async (t) => {
  const { closeCodes, openDocument } = openConnection(t);
  let role = "viewer";
  const client = openDocument(undefined, () => signToken({ role }));
  await waitUntil(() => isSaved(client));
  role = "editor";
  await client.provider.sendToken();
  client.text.insert(0, "stored");
  role = "viewer";
  await client.provider.sendToken();
  client.text.insert(0, "ignored");
  client.provider.sendStateless("");
  await new Promise((resolve) => client.provider.on("stateless", resolve));
  const { authorizedScope, unsyncedChanges } = client.provider;
  assert.deepEqual([await fetchText(client.name), authorizedScope, unsyncedChanges, closeCodes], ["stored", "readonly", 1, []]);

  role = "editor"; // Only a new handshake stores the ignored edit.
  await client.provider.sendToken();
  await waitUntil(() => isSaved(client));
  assert.equal(await fetchText(client.name), "ignoredstored");
});

test("a new token with another subject or from before a revocation ends access", async (t) => {
  const { closeCodes, openDocument } = openConnection(t);
  const headers = { Authorization: `Bearer ${signToken({ sub: "root", role: "admin" })}` };
  const other = openDocument();
  for (const [expected, newClaims] of Object.entries({ subject: { sub: "bob" }, revoked: { iat: 1000 } })) {
    const name = randomUUID();
    assert.equal((await fetch(`${getHttpUrl(name)}?revoke=ada`, { method: "POST", headers })).status, 204);
    let claims = { iat: getSeconds() + 5 };
    const client = openDocument(name, () => signToken(claims));
    await saveText(client, "stored");
    claims = newClaims;
    await client.provider.sendToken();
    client.text.insert(0, "refused");
    await waitUntil(() => client.closeReasons.length > 0);
    assert.match(client.failures[0], new RegExp(expected));
    assert.equal(await fetchText(name), "stored");
  }
  await saveText(other, "other");
  assert.deepEqual(closeCodes, []);
});

test("the gateway asks a provider for a new token before the last expires", async (t) => {
  const { closeCodes, openDocument } = openConnection(t);
  const tokens = [signToken({ role: "viewer", exp: getSeconds() })]; // The gateway allows 30 s of clock skew.
  const client = openDocument(undefined, () => tokens.shift() ?? signToken({}));
  await waitUntil(() => client.provider.authorizedScope === "read-write");
  await saveText(client, "stored");
  assert.deepEqual(closeCodes, []);
});

test("a provider with an invalid name leaves the others working, in any position", async (t) => {
  for (const invalidName of ["", "x".repeat(2000)]) {
    for (const invalidIndex of [0, 1, 2]) {
      const { closeCodes, openDocument } = openConnection(t);
      const clients = [0, 1, 2].map((index) => openDocument(index === invalidIndex ? invalidName : undefined));
      const [invalidClient] = clients.splice(invalidIndex, 1);
      invalidClient.text.insert(0, "discarded");
      for (const client of clients) await saveText(client, "saved");
      assert.deepEqual([closeCodes, ...clients.map(({ closeReasons }) => closeReasons)], [[], [], []]);
      assert.ok(!isSaved(invalidClient));
    }
  }
});
