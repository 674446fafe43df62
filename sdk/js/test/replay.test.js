// The client's side of a replay, on fake timers and transports.
import assert from "node:assert/strict";
import { test } from "node:test";
import { openFakeSocket } from "./fake-socket.js";

const getCursor = (transport) => new URL(transport.url).searchParams.get("roomd_cursor");
const listMessages = (client) => client.events.message.map((event) => event.data);
const replay = new Uint8Array([..."m\0\0\0\x02hi\x01\0\0\x01\x07\0\0\0\0"].map((character) => character.charCodeAt(0))).buffer;

async function reconnect(client) {
  client.receiveClose(1006);
  await client.advanceTime(800);
  return client.transports.at(-1);
}

async function openSocketWithCursor(t) {
  const client = await openFakeSocket(t);
  client.transports[0].receiveWelcome({ connection: "a-1" });
  client.transports[0].receiveMessages("m1", "c1-5", "m2", "vpresence", "a0", "m3");
  return client;
}

test("the cursor counts the room's messages since the last position, but no presence", async (t) => {
  const client = await openSocketWithCursor(t);
  assert.deepEqual(listMessages(client), ["1", "2", "presence", "3"]);
  assert.equal(getCursor(await reconnect(client)), "a-1.1-5.2");
});

test("a replay delivers the missed messages before their acknowledgments, and resends the rest", async (t) => {
  const client = await openSocketWithCursor(t);
  const messageCountAtAck = client.socket.send("first").then(() => client.events.message.length);
  client.socket.sendVolatile("cursor");
  client.socket.send("second").catch(() => {});
  const next = await reconnect(client);
  next.receiveWelcome({ connection: "b-1", replayed: true, committed: 1 });
  assert.deepEqual([client.events.open.length, next.sent], [1, []]);
  next.receiveMessages(replay, "c1-9");
  assert.deepEqual(listMessages(client).slice(4), ["hi", new Uint8Array([7]).buffer, ""]);
  assert.equal(await messageCountAtAck, 7);
  assert.deepEqual(next.sent, ["vcursor", "msecond"]);
  assert.deepEqual(client.events.open.map((event) => event.replayed), [false, true]);
  assert.equal(getCursor(await reconnect(client)), "b-1.1-9.0");
});

test("the cursor stays if a connection ends before its replay, and ends with a new socket", async (t) => {
  const client = await openSocketWithCursor(t);
  (await reconnect(client)).receiveWelcome({ connection: "b-1", replayed: true });
  const third = await reconnect(client);
  assert.equal(getCursor(third), "a-1.1-5.2");
  third.receiveWelcome({ connection: "c-1" });
  third.receiveMessages("msnapshot");
  assert.equal(getCursor(await reconnect(client)), null);
});

test("a truncated replay ends the socket", async (t) => {
  const client = await openSocketWithCursor(t);
  const next = await reconnect(client);
  next.receiveWelcome({ connection: "b-1", replayed: true });
  next.receiveMessages(replay.slice(0, 6));
  assert.deepEqual([listMessages(client).length, client.events.close.map((event) => event.code)], [4, [1002]]);
});
