// The limits of the providers that docs/yjs.md lists, without a server. If one of these tests fails, a new version of
// a provider has changed that limit.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { HocuspocusProvider, HocuspocusProviderWebsocket } from "@hocuspocus/provider";
import WebSocket from "ws";
import { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";

/** Returns a provider for the text "abc" that records what it sends. The test starts its handshake and acknowledges. */
function createProvider(t, options) {
  const doc = new Y.Doc();
  doc.clientID = 1;
  doc.getText().insert(0, "abc");
  const websocketProvider = new HocuspocusProviderWebsocket({ url: "ws://127.0.0.1", autoConnect: false, WebSocketPolyfill: WebSocket });
  const messages = [];
  websocketProvider.send = (message) => messages.push([...message]);
  const provider = new HocuspocusProvider({ websocketProvider, name: "a", document: doc, awareness: null, ...options });
  provider.attach();
  t.after(() => [provider, websocketProvider, doc].forEach((resource) => resource.destroy()));
  const acknowledgeUpdate = () => provider.onMessage({ data: Uint8Array.of(1, "a".charCodeAt(0), 8, 1) });
  return { provider, text: doc.getText(), messages, acknowledgeUpdate };
}

test("forceSync makes the acknowledgment of one edit confirm the next", (t) => {
  const { provider, text, acknowledgeUpdate } = createProvider(t);
  text.insert(0, "first");
  text.insert(0, "second");
  assert.equal(provider.unsyncedChanges, 2);
  provider.forceSync();
  acknowledgeUpdate();
  assert.equal(provider.hasUnsyncedChanges, false);
});

test("authenticate() after a failed token fetch makes the acknowledgment of one edit confirm the next", async (t) => {
  const tokens = [() => Promise.reject(new Error("offline")), () => "token"];
  const { provider, text, acknowledgeUpdate } = createProvider(t, { token: () => tokens.shift()() });
  provider.configuration.websocketProvider.status = "connected";
  provider.authenticatedHandler("read-write");
  text.insert(0, "first");
  text.insert(0, "second");
  await provider.sendToken();
  await provider.authenticate();
  acknowledgeUpdate();
  assert.equal(provider.hasUnsyncedChanges, false);
});

test("a provider takes the acknowledgments of one that it has replaced", (t) => {
  const { provider, text } = createProvider(t);
  const { websocketProvider } = provider.configuration;
  text.insert(0, "first");
  provider.destroy();
  const successor = new HocuspocusProvider({ websocketProvider, name: "a", awareness: null });
  t.after(() => successor.destroy());
  successor.attach();
  successor.startSync();
  websocketProvider.onMessage({ data: Uint8Array.of(1, "a".charCodeAt(0), 8, 1) });
  assert.deepEqual([successor.synced, successor.hasUnsyncedChanges], [true, false]);
});

test("with flushDelay, a handshake's acknowledgment confirms an edit that has not been sent", (t) => {
  const { provider, text, messages, acknowledgeUpdate } = createProvider(t, { flushDelay: 60_000 });
  text.insert(0, "first");
  provider.startSync();
  const messageCount = messages.length;
  text.insert(0, "second");
  acknowledgeUpdate();
  assert.deepEqual([provider.hasUnsyncedChanges, messages.length], [false, messageCount]);
});

test("a deletion sends the same messages before and after the start of a handshake, and is counted only after it", (t) => {
  const [before, after] = [createProvider(t), createProvider(t)];
  before.text.delete(0, 1);
  before.provider.startSync();
  after.provider.startSync();
  after.text.delete(0, 1);
  assert.deepEqual(before.messages.toReversed(), after.messages); // A queued message follows the state vector.
  assert.deepEqual([before.provider.unsyncedChanges, after.provider.unsyncedChanges], [1, 2]);
});

// The room relies on this difference when it acknowledges a Y.Map.set in a second handshake.
test("an uncounted flushDelay batch lacks the map key flag that a counted Y.Map.set has", async (t) => {
  const [batch, single] = [createProvider(t, { flushDelay: 1 }), createProvider(t, { flushDelay: 1 })];
  const [batchMap, singleMap] = [batch, single].map(({ text }) => text.doc.getMap("map"));
  for (const map of [batchMap, singleMap]) map.set("key", 1);
  await sleep(20);
  batchMap.delete("key");
  for (const { provider } of [batch, single]) provider.startSync();
  for (const map of [batchMap, singleMap]) map.set("key", 2);
  await sleep(20);
  const [infoByteIndex, mapKeyFlag] = [9, 0x20];
  const flags = [batch, single].map(({ messages }) => messages.at(-1)[infoByteIndex] & mapKeyFlag);
  assert.deepEqual(flags, [0, mapKeyFlag]);
  assert.deepEqual([batch.provider.unsyncedChanges, single.provider.unsyncedChanges], [1, 2]);
});

for (const disableBc of [false, true]) {
  test(`with disableBc: ${disableBc}, y-websocket ${disableBc ? "passes no" : "passes an offline"} copy to another tab`, (t) => {
    const [name, docs] = [randomUUID(), [new Y.Doc(), new Y.Doc()]];
    docs[0].getText().insert(0, "stale");
    for (const doc of docs) {
      const provider = new WebsocketProvider("ws://127.0.0.1", name, doc, { connect: false, disableBc, WebSocketPolyfill: WebSocket });
      t.after(() => [provider, doc].forEach((resource) => resource.destroy()));
      provider.connectBc();
    }
    assert.equal(docs[1].getText().toString(), disableBc ? "" : "stale");
  });
}
