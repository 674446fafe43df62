import assert from "node:assert/strict";
import { test } from "node:test";
import { RoomSocket } from "@roomd/client";
import { ROOM_URL, openFakeSocket } from "./fake-socket.js";
import { openSocket } from "./socket.js";

test("backoff grows with jitter, and resets only after a stable connection", async (t) => {
  const client = await openFakeSocket(t);
  const steps = [[0, 100], [0, 200], [9900, 400], [0, 800], [0, 800], [10_000, 100]];
  for (const [openDurationMs, upperBoundMs] of steps) {
    client.receiveWelcome();
    await client.advanceTime(openDurationMs);
    client.receiveClose(1013);
    const { delayMs } = client.events.reconnecting.at(-1);
    assert.ok(delayMs >= upperBoundMs / 2 && delayMs <= upperBoundMs, `${delayMs} for the bound ${upperBoundMs}`);
    await client.advanceTime(upperBoundMs);
  }
  assert.equal(new Set(client.events.reconnecting.map((event) => event.delayMs)).size, steps.length);
});

test("the latest epoch message is echoed once, before the next data of its connection", async (t) => {
  const client = await openFakeSocket(t);
  client.receiveWelcome();
  client.receiveMessage("e2");
  client.receiveMessage("e3");
  assert.deepEqual(client.transports[0].sent, []);
  client.socket.sendVolatile("first");
  client.socket.sendVolatile("second");
  assert.deepEqual(client.transports[0].sent, ["pe3", "vfirst", "vsecond"]);

  client.receiveMessage("e4");
  client.receiveClose(1013);
  await client.advanceTime(100);
  client.receiveWelcome();
  client.socket.sendVolatile("third");
  assert.deepEqual(client.transports[1].sent, ["vthird"]);
});

for (const code of [1000, 1002, 1003, 1007, 1008, 1009]) {
  test(`close code ${code} ends the socket`, async (t) => {
    const client = await openFakeSocket(t, { shouldReconnect: () => true });
    client.receiveWelcome();
    const send = client.socket.send("hello");
    client.receiveClose(code);
    await assert.rejects(send, { code: "closed", mayHaveCommitted: true });
    await client.advanceTime(60_000);
    assert.equal(client.transports.length, 1);
    assert.deepEqual(client.events.close.map((event) => event.code), [code]);
  });
}

test("providers run for each attempt, and one that throws or hangs is retried", async (t) => {
  const tokens = [() => Promise.reject(new Error("offline")), () => new Promise(() => {}), () => "a&b"];
  const client = await openFakeSocket(t, { url: (index) => `${ROOM_URL}?attempt=${index}`, token: () => tokens.shift()() });
  assert.equal(client.events.error[0].error.message, "offline");
  await client.advanceTime(100);
  await client.advanceTime(25_300);
  const expectedUrl = `${ROOM_URL}?attempt=2&token=a%26b&roomd_attempt=3&roomd_features=transfer%2Creplay%2Crefresh`;
  assert.deepEqual(client.transports.map((transport) => transport.url), [expectedUrl]);
});

test("close during a provider call opens no connection", async (t) => {
  let resolveToken;
  const client = await openFakeSocket(t, { token: () => new Promise((resolve) => (resolveToken = resolve)) });
  const send = client.socket.send("hello");
  client.socket.close();
  resolveToken("token");
  await assert.rejects(send, { code: "closed", mayHaveCommitted: false });
  await client.advanceTime(60_000);
  assert.deepEqual([client.transports.length, client.events.close.length], [0, 1]);
});

test("a pong keeps the connection, and a timeout doubles the next one", async (t) => {
  const client = await openFakeSocket(t);
  client.receiveWelcome();
  await client.advanceTime(25_000);
  assert.deepEqual(client.transports[0].sent, ["p"]);
  client.receiveMessage("q");
  for (const [index, timeoutMs] of [30_000, 60_000].entries()) {
    await client.advanceTime(timeoutMs - 100);
    assert.equal(client.events.reconnecting.length, index);
    await client.advanceTime(1000);
    assert.equal(client.events.reconnecting[index].reason, "liveness timeout");
    client.receiveWelcome();
  }
});

test("the send buffer is bounded, also for empty messages", async (t) => {
  const client = await openFakeSocket(t, { maxBufferedBytes: 256 });
  const sends = [client.socket.send(""), client.socket.send("")];
  await assert.rejects(client.socket.send(""), { code: "buffer-full" });
  await assert.rejects(client.socket.send("x".repeat(129)), { code: "too-large" });
  client.receiveWelcome();
  client.receiveMessage("a2");
  sends.push(client.socket.send("x".repeat(128)));
  client.receiveMessage("a3");
  await Promise.all(sends);
});

test("unknown kinds are ignored, and an impossible acknowledgment ends the socket", async (t) => {
  const client = await openFakeSocket(t);
  client.receiveWelcome();
  const send = client.socket.send("hello");
  client.receiveMessage("z");
  assert.equal(client.socket.readyState, RoomSocket.OPEN);
  client.receiveMessage("a2");
  await assert.rejects(send, { code: "closed", message: /1002.*named message 2/ });
});

test("invalid arguments are named", async (t) => {
  const { socket } = await openFakeSocket(t);
  assert.throws(() => openSocket(t, []), /url is an empty array/);
  assert.throws(() => openSocket(t, "ftp://gateway.invalid"), /scheme "ftp:"/);
  assert.throws(() => openSocket(t, ROOM_URL, { maxBackoffMs: Infinity }), /maxBackoffMs is Infinity/);
  assert.throws(() => socket.close(1006), /code is 1006/);
  assert.throws(() => new RoomSocket(ROOM_URL, ["a b"]), /protocols contains "a b"/);
});

test("an unreadable Blob fails alone", async (t) => {
  const client = await openFakeSocket(t);
  client.receiveWelcome();
  const blob = Object.assign(new Blob(["x"]), { arrayBuffer: () => Promise.reject(new Error("file removed")) });
  const [blobSend, textSend] = [client.socket.send(blob), client.socket.send("next")];
  await assert.rejects(blobSend, { code: "unreadable", message: /file removed/, mayHaveCommitted: false });
  client.receiveMessage("a1");
  await textSend;
  assert.deepEqual([client.transports[0].sent, client.socket.bufferedAmount], [["mnext"], 0]);
});

test("a volatile message keeps its order, has no number, and is dropped while disconnected", async (t) => {
  const client = await openFakeSocket(t);
  assert.equal(client.socket.sendVolatile("early"), false);
  client.receiveWelcome();
  const firstSend = client.socket.send("first");
  assert.equal(client.socket.sendVolatile("cursor"), true);
  const secondSend = client.socket.send("second");
  client.receiveMessage("a2");
  await Promise.all([firstSend, secondSend]);
  assert.deepEqual([client.transports[0].sent, client.socket.bufferedAmount], [["mfirst", "vcursor", "msecond"], 0]);
});

test("a failed upgrade that fires only an error, as in Node 22, is retried after the backoff", async (t) => {
  const client = await openFakeSocket(t);
  client.transports[0].readyState = 0;
  client.transports[0].onerror({});
  await client.advanceTime(100);
  assert.deepEqual([client.events.reconnecting.map((event) => event.code), client.transports.length], [[1006], 2]);
});
