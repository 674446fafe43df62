import assert from "node:assert/strict";
import { createHmac, randomBytes, randomUUID } from "node:crypto";
import { once } from "node:events";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { HocuspocusProvider } from "@hocuspocus/provider";
import NodeWebSocket from "ws";
import { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";
import { Cluster, waitUntil } from "../../sdk/js/test/cluster.js";

const clusterOptions = { mainPackage: "./yjs/test/server", acceptsTokens: true, gatewayFlags: ["--compression"] };
const cluster = new Cluster();
before(() => cluster.startNodes(clusterOptions));
after(() => cluster.stopNodes());

/** Ignores unhandled error events, as a browser does. Hocuspocus removes its listeners before it aborts a handshake. */
class WebSocket extends NodeWebSocket {
  constructor(...args) {
    super(...args);
    this.on("error", () => undefined);
  }
}

const providers = {
  "y-websocket": (url, name, doc, token) =>
    new WebsocketProvider(url, name, doc, { WebSocketPolyfill: WebSocket, disableBc: true, params: token && { token } }),
  Hocuspocus: (url, name, document, token, options) =>
    new HocuspocusProvider({ url: url.endsWith("/yjs/") ? url : url + name, name, document, token, WebSocketPolyfill: WebSocket, delay: 100, minDelay: 100, ...options }),
};

function openClient(t, kind, name, { targetCluster = cluster, gatewayIndex = 0, doc = new Y.Doc(), token, parent = "yjs", ...options } = {}) {
  const provider = providers[kind](targetCluster.listRoomUrls(`${parent}/`)[gatewayIndex], name, doc, token, options);
  const client = { doc, provider, text: doc.getText(), closeCodes: [] };
  provider.on("connection-close", (event) => client.closeCodes.push(event?.code));
  provider.on("close", ({ event }) => client.closeCodes.push(event.code));
  t.after(() => [provider, doc].forEach((resource) => resource.destroy()));
  return client;
}

async function openPair(t, kind, name, targetCluster) {
  const clients = [0, 1].map((gatewayIndex) => openClient(t, kind, name, { targetCluster, gatewayIndex }));
  await waitUntil(() => clients.every(({ provider }) => provider.synced));
  return clients;
}

const getSocket = ({ provider }) => provider.ws ?? provider.configuration.websocketProvider.webSocket;
const getHttpUrl = (name, targetCluster = cluster) => targetCluster.listRoomUrls(`yjs/${name}`)[1].replace("ws", "http");

async function fetchText(name, targetCluster) {
  const doc = new Y.Doc();
  Y.applyUpdate(doc, new Uint8Array(await (await fetch(getHttpUrl(name, targetCluster))).arrayBuffer()));
  return doc.getText().toString();
}

function signToken(claims) {
  const parts = [{ alg: "HS256" }, { exp: Math.floor(Date.now() / 1000) + 600, ...claims }];
  const content = parts.map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
  const secret = readFileSync(join(cluster.directory, "jwt-secret"));
  return `${content}.${createHmac("sha256", secret).update(content).digest("base64url")}`;
}

async function countTurns(targetCluster) {
  let turnCount = 0;
  for (const host of targetCluster.listNodes("host")) {
    const metrics = await (await fetch(`http://${host.monitoring_address}/metrics`)).text();
    turnCount += Number(metrics.match(/^roomd_host_turns_total\S* (.+)/m)[1]);
  }
  return turnCount;
}

async function killNode(role, id) {
  const findNode = () => cluster.listNodes(role).find((node) => node.id === id);
  const { pid } = findNode();
  process.kill(pid, "SIGKILL");
  await waitUntil(() => findNode().pid && findNode().pid !== pid);
}

for (const kind of Object.keys(providers)) {
  test(`${kind} uploads and downloads a document with permessage-deflate`, async (t) => {
    const name = randomUUID();
    const text = Array.from({ length: 100_000 }, (_, index) => `paragraph ${index}`).join("\n");
    const doc = new Y.Doc();
    doc.getText().insert(0, text);
    const alice = openClient(t, kind, name, { doc });
    const bob = openClient(t, kind, name, { gatewayIndex: 1 });
    await waitUntil(() => bob.text.length === text.length);
    const carol = openClient(t, kind, name);
    await waitUntil(() => carol.text.length === text.length);
    assert.ok(bob.text.toString() === text && carol.text.toString() === text);
    const byteCounts = [getSocket(alice)._socket.bytesWritten, ...[bob, carol].map((client) => getSocket(client)._socket.bytesRead)];
    assert.ok(Math.max(...byteCounts) < text.length / 3, `${byteCounts} bytes for ${text.length} characters`);
  });

  test(`${kind} loses no edit in moves and crashes`, async (t) => {
    const name = randomUUID();
    const [alice, bob] = await openPair(t, kind, name);
    let editCount = 0;
    const timer = setInterval(() => {
      alice.text.insert(alice.text.length >> 1, "a");
      bob.text.insert(bob.text.length >> 1, "b?");
      bob.text.delete(bob.text.toString().indexOf("?"), 1);
      editCount++;
    }, 5);
    t.after(() => clearInterval(timer));
    const waitForEdits = (count = editCount + 50) => waitUntil(() => bob.text.toString().split("a").length > count);

    await waitForEdits();
    const { target } = await cluster.runAdmin("move", `yjs/${name}`);
    await waitForEdits();
    await killNode("host", target);
    await waitForEdits();
    await killNode("store", cluster.listNodes("store")[0].id);
    await waitForEdits();
    assert.deepEqual([alice.closeCodes, bob.closeCodes], [[], []]);
    await killNode("gateway", cluster.listNodes("gateway")[0].id);
    await waitForEdits();

    clearInterval(timer);
    await waitUntil(() => alice.text.length === 2 * editCount && alice.text.toString() === bob.text.toString());
    assert.equal(await fetchText(name), alice.text.toString());
    await waitUntil(() => !bob.provider.hasUnsyncedChanges);
  });

  test(`${kind} shares awareness without turns, through a move, until a client leaves`, async (t) => {
    // Hosts count the turns of all rooms, and the documents of earlier tests still have alarms and closes to handle.
    const targetCluster = new Cluster();
    t.after(() => targetCluster.stopNodes());
    await targetCluster.startNodes(clusterOptions);
    const name = randomUUID();
    const [alice, bob] = await openPair(t, kind, name, targetCluster);
    const getCursor = ({ provider }) => provider.awareness.getStates().get(alice.doc.clientID)?.cursor;
    await targetCluster.runAdmin("move", `yjs/${name}`);
    await fetchText(name, targetCluster); // follows the last frames of both handshakes
    const turnCount = await countTurns(targetCluster);
    for (let cursor = 1; cursor <= 10; cursor++) {
      alice.provider.awareness.setLocalStateField("cursor", cursor);
      await Promise.all([once(getSocket(alice), "message"), waitUntil(() => getCursor(bob) === cursor)]);
    }
    assert.equal(await countTurns(targetCluster), turnCount);

    const carol = openClient(t, kind, name, { targetCluster });
    await waitUntil(() => getCursor(carol) === 10);
    const departure = new Promise((resolve) => bob.provider.awareness.on("change", (_, origin) => getCursor(bob) ?? resolve(origin)));
    getSocket(alice).terminate();
    alice.provider.disconnect();
    assert.notEqual(await departure, "timeout");
  });

  test(`${kind} replaces and repeats the content of a nearly full document`, async (t) => {
    const length = 3 << 20;
    const [author, reader] = [0, 1].map((gatewayIndex) => openClient(t, kind, kind, { parent: "small", gatewayIndex }));
    await waitUntil(() => author.provider.synced);
    const replaceText = (letter) => {
      author.text.delete(0, author.text.length);
      author.text.insert(0, letter.repeat(length));
    };
    replaceText("a");
    author.doc.transact(() => replaceText("b"));
    replaceText("c");
    await waitUntil(() => reader.text.toString() === "c".repeat(length) || author.closeCodes.length > 0);
    const latecomer = openClient(t, kind, kind, { parent: "small" });
    await new Promise((resolve) => latecomer.provider.on("status", ({ status }) => status === "connected" && resolve()));
    Y.applyUpdate(latecomer.doc, Y.encodeStateAsUpdate(author.doc)); // as from IndexedDB, during the handshake
    latecomer.text.insert(0, "!");
    await waitUntil(() => reader.text.length > length || latecomer.closeCodes.includes(4413));
    assert.deepEqual([author.closeCodes, reader.text.length], [[], length + 1]);

    author.text.insert(0, "d".repeat(length));
    await waitUntil(() => author.closeCodes.includes(4413));
  });

  test(`${kind} edits the children of a room through a move`, async (t) => {
    const parent = `project/${kind}`;
    const clients = ["first", "first", "second"].map((name, index) => openClient(t, kind, name, { parent, gatewayIndex: index % 2 }));
    const [author, reader, other] = clients;
    const seesAuthor = ({ provider }) => provider.awareness.getStates().has(author.doc.clientID);
    await waitUntil(() => clients.every(({ provider }) => provider.synced));
    author.provider.awareness.setLocalStateField("cursor", 1);
    await waitUntil(() => seesAuthor(reader));
    await cluster.runAdmin("move", parent);
    author.text.insert(0, "text");
    await waitUntil(() => reader.text.length > 0);
    assert.deepEqual([other.text.length, seesAuthor(other), clients.flatMap(({ closeCodes }) => closeCodes)], [0, false, []]);
  });

  test(`${kind} gets the access of its token`, async (t) => {
    const name = randomUUID();
    const viewer = openClient(t, kind, name, { token: signToken({ rooms: [`yjs/${name}`], role: "viewer" }) });
    const editor = openClient(t, kind, name, { token: signToken({ rooms: [`yjs/${name}`] }) });
    const outsider = openClient(t, kind, name, { token: signToken({ rooms: ["yjs/other"] }) });
    for (const [text, client] of Object.entries({ viewer, editor, outsider })) client.text.insert(0, text);
    await waitUntil(() => viewer.text.toString().includes("editor") && outsider.closeCodes.includes(4403));
    assert.deepEqual([await fetchText(name), outsider.text.toString()], ["editor", "outsider"]);
  });

  test(`${kind} cannot revive a deleted or restored document`, async (t) => {
    const name = randomUUID();
    const backupArguments = [`yjs/${name}`, join(cluster.directory, name)];
    async function expectRefusalAfter(replaceDocument) {
      const client = openClient(t, kind, name);
      client.text.insert(0, "stale");
      await waitUntil(async () => (await fetchText(name)).includes("stale"));
      await replaceDocument();
      await waitUntil(() => client.closeCodes.includes(4410));
    }
    const initial = new Y.Doc();
    initial.getText().insert(0, "backup");
    await fetch(getHttpUrl(name), { method: "POST", body: Y.encodeStateAsUpdate(initial) });
    await cluster.runAdmin("export", ...backupArguments);

    await expectRefusalAfter(() => cluster.runAdmin("import", ...backupArguments, "--overwrite"));
    assert.equal(await fetchText(name), "backup");
    await expectRefusalAfter(() => fetch(getHttpUrl(name), { method: "DELETE" }));
    await expectRefusalAfter(() => cluster.runAdmin("delete", `yjs/${name}`));
    assert.equal(await fetchText(name), "");
  });
}

test("different providers share edits and awareness, through a move, until they leave", async (t) => {
  const clients = [];
  const listCursors = ({ provider }) => [...provider.awareness.getStates().values()].flatMap(({ cursor }) => cursor ?? []).sort();
  const waitForCursors = (expected) => waitUntil(() => clients.every((client) => listCursors(client).join("") === expected));
  const settings = [["y-websocket"], ["y-websocket"], ["Hocuspocus"], ["Hocuspocus", true], ["Hocuspocus", true]];
  for (const [index, [kind, sessionAwareness]] of settings.entries()) {
    const client = openClient(t, kind, "mixed", { gatewayIndex: index % 2, sessionAwareness });
    clients.push(client);
    await waitUntil(() => client.provider.synced);
    client.provider.awareness.setLocalStateField("cursor", index);
    await waitForCursors("01234".slice(0, index + 1));
  }
  await cluster.runAdmin("move", "yjs/mixed");
  for (const [index, { provider, text }] of clients.entries()) {
    provider.awareness.setLocalStateField("cursor", 5 + index);
    provider.awareness.on("change", (_, origin) => assert.notEqual(origin, "timeout"));
    text.insert(0, "x");
  }
  await waitUntil(() => clients.every(({ text, closeCodes }) => text.length === clients.length && closeCodes.length === 0));
  while (clients.length > 0) {
    await waitForCursors("56789".slice(0, clients.length));
    const client = clients.pop();
    getSocket(client).terminate();
    client.provider.disconnect();
  }
});

test("stateless messages reach only Hocuspocus clients", async (t) => {
  const payloads = [[], []];
  const clients = payloads.map((received, index) =>
    openClient(t, "Hocuspocus", "stateless", { sessionAwareness: index > 0, onStateless: ({ payload }) => received.push(payload) }),
  );
  const other = openClient(t, "y-websocket", "stateless");
  other.provider.messageHandlers[5] = () => assert.fail("y-websocket got a stateless message");
  await waitUntil(() => [other, ...clients].every(({ provider }) => provider.synced));
  clients[0].provider.sendStateless("é");
  clients[0].text.insert(0, "x");
  await waitUntil(() => other.text.length > 0 && payloads.flat().length === 3);
  assert.deepEqual(payloads, [["é", "sent"], ["é"]]);
});

test("a paste of 20 MB survives a move", async (t) => {
  const [author, reader] = await openPair(t, "y-websocket", "paste");
  const text = randomBytes(10_000_000).toString("hex");
  author.text.insert(0, text);
  await cluster.runAdmin("move", "yjs/paste");
  await waitUntil(() => reader.text.length > 0);
  assert.ok(reader.text.toString() === text && (await fetchText("paste")) === text);
  assert.deepEqual([author.closeCodes, reader.closeCodes], [[], []]);
});

test("a copy of one document can start another", async (t) => {
  const [author, reader] = await openPair(t, "y-websocket", "template");
  author.text.insert(0, "template");
  await waitUntil(() => reader.text.length > 0);
  const doc = new Y.Doc();
  Y.applyUpdate(doc, Y.encodeStateAsUpdate(reader.doc));
  openClient(t, "Hocuspocus", "copy", { doc });
  await waitUntil(async () => (await fetchText("copy")) === "template");
});

test("a snapshot applies to a GET result, a copy and a restored backup, whose stale copies stay refused", async (t) => {
  const backupPath = join(cluster.directory, "snapshot-backup");
  async function fetchUpdate(name) {
    const response = await fetch(getHttpUrl(name));
    assert.equal(response.status, 200);
    return new Uint8Array(await response.arrayBuffer());
  }
  const [author, reader] = await openPair(t, "y-websocket", "snapshot");
  author.text.insert(0, "first");
  await waitUntil(() => reader.text.length === 5);
  const snapshot = Y.snapshot(reader.doc);
  async function expectSnapshot(name) {
    const doc = new Y.Doc({ gc: false });
    Y.applyUpdate(doc, await fetchUpdate(name));
    assert.equal(Y.createDocFromSnapshot(doc, snapshot).getText().toString(), "first", name);
    const edit = randomUUID();
    doc.getText().insert(0, edit);
    const client = openClient(t, "y-websocket", name, { doc });
    await waitUntil(async () => (await fetchText(name)).includes(edit));
    return client;
  }
  await expectSnapshot("snapshot");
  const copy = await fetchUpdate("snapshot");
  await fetch(getHttpUrl("snapshot-copy"), { method: "POST", body: copy });
  await expectSnapshot("snapshot-copy");

  await cluster.runAdmin("export", "yjs/snapshot", backupPath);
  await cluster.runAdmin("import", "yjs/snapshot-import", backupPath);
  await expectSnapshot("snapshot-import");
  author.text.insert(0, "stale");
  await waitUntil(() => reader.text.toString().includes("stale"));
  const staleCopy = await fetchUpdate("snapshot");
  await cluster.runAdmin("import", "yjs/snapshot", backupPath, "--overwrite");
  await waitUntil(() => reader.closeCodes.includes(4410));
  const client = await expectSnapshot("snapshot");
  Y.applyUpdate(client.doc, staleCopy); // as if IndexedDB loaded after the handshake
  await waitUntil(() => client.closeCodes.includes(4410));
  const reconnected = openClient(t, "y-websocket", "snapshot", { doc: client.doc });
  await waitUntil(() => reconnected.closeCodes.includes(4410));
  assert.ok(!(await fetchText("snapshot")).includes("stale"));

  await fetch(getHttpUrl("snapshot"), { method: "DELETE" });
  await fetch(getHttpUrl("snapshot"), { method: "POST", body: copy });
  await expectSnapshot("snapshot");
});

test("y-websocket does not reconnect after a malformed update", async (t) => {
  const [client] = await openPair(t, "y-websocket", "malformed");
  getSocket(client).send(Uint8Array.of(0, 2, 2, 1, 1));
  const [code] = await once(getSocket(client), "close");
  assert.deepEqual([code, client.provider.shouldConnect], [4400, false]);
});

test("Hocuspocus authenticates after awareness with a signed URL, and fails to renew with an expired token", async (t) => {
  const claims = { rooms: ["yjs/renewal"], role: "viewer" };
  let failure;
  const token = async () => {
    provider.setAwarenessField("avatar", `a.png?token=${signToken({})}`);
    return signToken(claims);
  };
  const { provider } = openClient(t, "Hocuspocus", "renewal", { token, onAuthenticationFailed: ({ reason }) => (failure = reason) });
  await waitUntil(() => provider.synced && provider.authorizedScope === "readonly");
  claims.exp = 1000;
  await provider.sendToken();
  await waitUntil(() => failure?.includes("expired"));
});

test("every refusal of a Hocuspocus token triggers onAuthenticationFailed", async (t) => {
  const rooms = ["yjs/refusal"];
  const headers = { Authorization: `Bearer ${signToken({ rooms, role: "admin" })}` };
  assert.equal((await fetch(`${getHttpUrl("refusal")}?revoke=bob`, { method: "POST", headers })).status, 204);
  const [baseUrl] = cluster.listRoomUrls("yjs");
  for (const [expected, claims] of Object.entries({ revoked: { sub: "bob" }, role: { role: "commenter" }, expired: { exp: 1000 } })) {
    const token = signToken({ rooms, ...claims });
    for (const options of [{ token }, { token, sessionAwareness: true }, { token, url: `${baseUrl}/refusal` }, { url: `${baseUrl}?token=${token}` }]) {
      let failure;
      const { provider } = openClient(t, "Hocuspocus", "refusal", { ...options, onAuthenticationFailed: ({ reason }) => (failure = reason) });
      await waitUntil(() => failure?.includes(expected));
      provider.destroy();
    }
  }
});

test("Hocuspocus can edit while it awaits its token", async (t) => {
  for (const size of [10, 100_000, 4_500_000]) {
    const name = randomUUID();
    const token = async () => {
      await waitUntil(() => client);
      client.text.insert(0, "x".repeat(size));
      return signToken({ rooms: [`yjs/${name}`] });
    };
    const client = openClient(t, "Hocuspocus", name, { token });
    await waitUntil(() => client.provider.synced && !client.provider.hasUnsyncedChanges);
    assert.deepEqual([(await fetchText(name)).length, client.closeCodes], [size, []]);
  }
});

test("a SyncStep2 that Hocuspocus queued on an earlier socket does not confirm offline deletions", async (t) => {
  const name = randomUUID();
  const [{ provider, text }] = await openPair(t, "Hocuspocus", name);
  text.insert(0, "abc");
  await waitUntil(() => !provider.hasUnsyncedChanges);
  const { websocketProvider } = provider.configuration;
  // The first message confirms the token, and the room's state vector follows it.
  const disconnect = () => (provider.off("authenticated", disconnect), provider.disconnect());
  provider.on("authenticated", disconnect);
  getSocket({ provider }).terminate();
  await waitUntil(() => !websocketProvider.shouldConnect && websocketProvider.status === "disconnected");

  const acknowledgedTexts = [];
  let sentText = text.toString();
  text.delete(0, 1);
  // This uplink delays everything that follows the first SyncStep2.
  websocketProvider.configuration.WebSocketPolyfill = class extends WebSocket {
    #delayMs = 0;
    send(data) {
      const delayMs = this.#delayMs;
      const [messageType, syncType] = data.subarray(1 + name.length);
      if (messageType === 0 && syncType === 1) this.#delayMs = 300;
      if (delayMs === 0) return super.send(data);
      setTimeout(() => ((sentText = text.toString()), super.send(data)), delayMs);
    }
  };
  provider.on("unsyncedChanges", ({ number }) => number === 0 && acknowledgedTexts.push(sentText));
  provider.connect();
  await waitUntil(() => acknowledgedTexts.length > 0);
  assert.deepEqual([acknowledgedTexts[0], await fetchText(name)], ["bc", "bc"]);
});

test("an edit that precedes the handshake of y-websocket is stored, unless the client is stale", async (t) => {
  const [client] = await openPair(t, "y-websocket", "early");
  client.provider.on("status", ({ status }) => status === "connected" && client.text.insert(0, "x"));
  getSocket(client).terminate();
  await waitUntil(async () => client.provider.synced && (await fetchText("early")) === "x");
  const before = await (await fetch(getHttpUrl("early"))).arrayBuffer();
  const stale = new Y.Doc();
  Y.applyUpdate(stale, new Uint8Array(before));
  await fetch(getHttpUrl("early"), { method: "DELETE" });
  const { provider, closeCodes } = openClient(t, "y-websocket", "early", { doc: stale });
  provider.on("status", ({ status }) => status === "connected" && stale.getMap("map").set("key", "value"));
  await waitUntil(() => closeCodes.includes(4410));
  assert.deepEqual(Y.decodeUpdate(new Uint8Array(await (await fetch(getHttpUrl("early"))).arrayBuffer())).structs, []);
});

test("a Close frame is echoed only if the update that waits for a state vector is stored", async () => {
  const doc = new Y.Doc();
  const updates = [];
  doc.on("update", (update) => updates.push(update));
  for (const text of "ab") doc.getText().insert(0, text);
  for (const [update, expectedCode, expectedText] of [[updates[1], 1013, ""], [updates[0], 1000, "a"]]) {
    const socket = new WebSocket(cluster.listRoomUrls("yjs/deferred")[1]);
    await once(socket, "open");
    socket.send(Uint8Array.of(0, 2, update.length, ...update));
    await fetchText("deferred"); // lets the frame commit before the Close frame arrives
    socket.close(1000);
    const [code] = await once(socket, "close");
    assert.deepEqual([code, await fetchText("deferred")], [expectedCode, expectedText]);
  }
});

test("a page can read the refusal of an expired query token", async () => {
  const url = `${getHttpUrl("page")}?token=${signToken({ exp: 1000 })}`;
  const headers = { Origin: "http://localhost", "Access-Control-Request-Method": "POST", "Access-Control-Request-Headers": "content-type" };
  assert.equal((await fetch(url, { method: "OPTIONS", headers })).status, 204);
  assert.equal((await fetch(url, { method: "POST", headers })).status, 403);
});

test("a revoked token stays refused after an import, a DELETE and the delete command", async (t) => {
  const name = randomUUID();
  const [room, exportPath] = [`yjs/${name}`, join(cluster.directory, `${name}.export`)];
  const token = signToken({ rooms: [room], sub: "bob" });
  const author = openClient(t, "Hocuspocus", name, { token });
  author.text.insert(0, "confidential");
  await waitUntil(async () => (await fetchText(name)) === "confidential");
  author.provider.destroy();
  await cluster.runAdmin("export", room, exportPath);
  const adminToken = signToken({ rooms: [room], role: "admin" });
  assert.equal((await fetch(`${getHttpUrl(name)}?revoke=bob&token=${adminToken}`, { method: "POST" })).status, 204);
  for (const replaceDocument of [
    () => cluster.runAdmin("import", room, exportPath, "--overwrite"),
    () => fetch(getHttpUrl(name), { method: "DELETE" }),
    () => cluster.runAdmin("delete", room),
    () => cluster.runAdmin("import", room, exportPath, "--overwrite"),
  ]) {
    await replaceDocument();
    const bob = openClient(t, "y-websocket", name, { token });
    await waitUntil(() => bob.closeCodes.includes(4403) || bob.provider.synced);
    assert.equal(bob.provider.synced, false);
  }
  assert.equal(await fetchText(name), "confidential");
});

test("a viewer's token gets a synced provider after concurrent writes to one key", async (t) => {
  for (const doc of [new Y.Doc(), new Y.Doc()]) {
    doc.getMap("map").set("key", doc.clientID);
    await fetch(getHttpUrl("concurrent"), { method: "POST", body: Y.encodeStateAsUpdate(doc) });
  }
  const { provider } = openClient(t, "Hocuspocus", "concurrent", { token: signToken({ rooms: ["yjs/concurrent"], role: "viewer" }) });
  await waitUntil(() => provider.synced && !provider.hasUnsyncedChanges);
  provider.forceSync(); // repeats the handshake, as a reconnection does
  await waitUntil(() => !provider.hasUnsyncedChanges);
});

test("a Hocuspocus viewer's offline deletion stays an unsynced change", async (t) => {
  const name = randomUUID();
  const author = openClient(t, "y-websocket", name);
  author.text.insert(0, "retained");
  const token = signToken({ rooms: [`yjs/${name}`], role: "viewer" });
  const { doc, text, provider: firstProvider } = openClient(t, "Hocuspocus", name, { token });
  await waitUntil(() => text.toString() === "retained");
  firstProvider.destroy();
  text.delete(0, 2);
  const { provider } = openClient(t, "Hocuspocus", name, { token, doc });
  await waitUntil(() => provider.synced);
  const payloads = [];
  provider.on("stateless", ({ payload }) => payloads.push(payload));
  provider.sendStateless("ping"); // Its answer follows that of the handshake.
  await waitUntil(() => payloads.length > 0);
  assert.equal(provider.hasUnsyncedChanges, true);
  assert.equal(await fetchText(name), "retained");
});

test("erase waits for the removal of a value that lost to a concurrent one", async () => {
  const values = [randomBytes(64), randomBytes(64)];
  for (const [index, value] of values.entries()) {
    const doc = new Y.Doc();
    doc.clientID = index;
    doc.getMap("map").set("key", new Uint8Array(value));
    await fetch(getHttpUrl("erased"), { method: "POST", body: Y.encodeStateAsUpdate(doc) });
  }
  await cluster.runAdmin("erase", "yjs/erased");
  const contents = readdirSync(cluster.directory, { recursive: true }).filter((path) => path.includes("store-")).flatMap((path) => {
    try {
      return [readFileSync(join(cluster.directory, path))];
    } catch (error) {
      if (["EISDIR", "ENOENT"].includes(error.code)) return [];
      throw error;
    }
  });
  assert.deepEqual(values.map((value) => contents.some((content) => content.includes(value.subarray(24, 40)))), [false, true]);
});
