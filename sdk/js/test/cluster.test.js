import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { after, before, test } from "node:test";
import { RoomSocket } from "@roomd/client";
import { WebSocket } from "ws";
import { Cluster, pauseProcess, waitUntil } from "./cluster.js";
import { openSocket } from "./socket.js";

const cluster = new Cluster();
before(() => cluster.startNodes({ acceptsTokens: true }));
after(() => cluster.stopNodes());

/** Joins a new recorder room. `editUrl` can change the URL of each attempt. */
async function joinRoom(t, { room = `recorder/${randomUUID()}`, editUrl = (url) => url, ...options } = {}) {
  const client = { room };
  class ObservedWebSocket extends WebSocket {
    constructor(url, protocol) {
      super(editUrl(url), protocol);
      this.once("message", () => (client.transport = this));
    }
  }
  Object.assign(client, openSocket(t, cluster.listRoomUrls(client.room), { WebSocket: ObservedWebSocket, ...options }));
  await once(client.socket, "open");
  return client;
}

function findGateway({ transport }) {
  return cluster.listNodes("gateway").find((gateway) => transport.url.startsWith(`${gateway.url}/`));
}

async function listRecords({ socket, events }) {
  events.message.length = 0;
  // A reply is not replayed if the connection ends first.
  while (events.message.length === 0) await socket.send("list");
  return events.message[0].data.split(",");
}

/** Keeps 50 messages in flight during `injectFaults`, and then checks that each applied once, in order. */
async function verifyUnderLoad(client, injectFaults) {
  const expectedRecords = [];
  let isRunning = true;
  const senders = Array.from({ length: 50 }, async () => {
    while (isRunning) {
      expectedRecords.push(`record ${expectedRecords.length}`);
      await client.socket.send(expectedRecords.at(-1));
    }
  });
  const waitForProgress = () => {
    const targetCount = expectedRecords.length + 200;
    return waitUntil(() => expectedRecords.length >= targetCount);
  };
  try {
    for (let round = 0; round < 3; round++) {
      await waitForProgress();
      await injectFaults();
    }
    await waitForProgress();
  } finally {
    isRunning = false;
  }
  await Promise.all(senders);
  assert.deepEqual(await listRecords(client), expectedRecords);
  assert.equal(client.socket.bufferedAmount, 0);
}

test("text and binary replies arrive before the acknowledgment", async (t) => {
  const { socket, events } = await joinRoom(t);
  const buffer = Buffer.from("..echo\xff", "latin1");
  const sends = [socket.send(""), socket.send("echo é😀"), socket.send(buffer.subarray(2))];
  buffer.fill(0);
  await Promise.all(sends);
  assert.equal(events.message[0].data, "echo é😀");
  assert.equal(Buffer.from(events.message[1].data).toString("latin1"), "echo\xff");
});

test("a move raises the epoch and keeps the connection", async (t) => {
  const client = await joinRoom(t);
  await verifyUnderLoad(client, async () => {
    const { epoch } = await cluster.runAdmin("move", client.room);
    await waitUntil(() => client.events.epoch.at(-1)?.epoch >= epoch);
  });
  assert.equal(client.events.open.length, 1);
});

test("a handler failure rejects only its message", async (t) => {
  const client = await joinRoom(t);
  const messages = ["record 1", "fail", "record 2", "fail", "fail", "record 3"];
  const results = await Promise.allSettled(messages.map((message) => client.socket.send(message)));
  assert.deepEqual(
    results.map((result) => result.reason?.code),
    messages.map((message) => (message === "fail" ? "handler-failed" : undefined)),
  );
  assert.deepEqual(await listRecords(client), ["record 1", "record 2", "record 3"]);
});

test("an oversized message is rejected without a reconnect", async (t) => {
  const { socket, events } = await joinRoom(t);
  const largestMessage = "é😀" + "x".repeat(2 ** 20 + 4096 - 1 - 6);
  await assert.rejects(socket.send(`${largestMessage}x`), { code: "too-large", mayHaveCommitted: false });
  await socket.send(largestMessage);
  assert.equal(events.open.length, 1);
});

test("close code 1009 is terminal", async (t) => {
  const { socket, transport } = await joinRoom(t);
  transport.send("m".repeat(2 ** 20 + 4097));
  assert.equal((await once(socket, "close"))[0].code, 1009);
});

test("an unknown room type is terminal", async (t) => {
  const { socket, events } = openSocket(t, cluster.listRoomUrls("unknown/room"));
  await assert.rejects(socket.send("hello"), { code: "closed", mayHaveCommitted: false });
  assert.equal(events.close[0].code, 1008);
  assert.equal(socket.readyState, RoomSocket.CLOSED);
});

test("an application's close code is terminal unless shouldReconnect accepts it", async (t) => {
  const stopping = await joinRoom(t);
  await stopping.socket.send("close");
  await waitUntil(() => stopping.events.close[0]?.code === 4001);

  const retrying = await joinRoom(t, { shouldReconnect: ({ code }) => code === 4001 });
  await Promise.all([retrying.socket.send("close"), retrying.socket.send("record 1")]);
  assert.deepEqual(await listRecords(retrying), ["record 1"]);
});

/** Disconnects with one message in flight and one unsent, and expects the resume to fail. */
async function verifyExpiry(client) {
  const { socket, events } = client;
  await socket.send("record 1");
  client.transport.terminate();
  const inFlight = assert.rejects(socket.send("record 2"), { code: "session-expired", mayHaveCommitted: true });
  await once(socket, "reconnecting");
  await assert.rejects(socket.send("record 3"), { code: "session-expired", mayHaveCommitted: false });
  await inFlight;
  assert.equal(events.expire.length, 1);
  assert.equal(events.open.at(-1).resumed, false);
  await socket.send("record 4");
  assert.deepEqual(await listRecords(client), ["record 1", "record 4"]);
}

test("expiry rejects the pending messages and starts a new session", async (t) => {
  // A room deletes an expired session, so an unknown ID is equivalent.
  const editUrl = (url) => url.replace(/(?<=roomd_session=)\w+/, "0".repeat(32));
  await verifyExpiry(await joinRoom(t, { editUrl }));
});

test("only the same subject resumes a session, and an invalid token is terminal", async (t) => {
  const room = "recorder/private";
  let token = await cluster.issueToken("owner", room);
  const client = await joinRoom(t, { room, token: () => token });
  client.transport.terminate();
  await client.socket.send("resumed");

  token = await cluster.issueToken("other", room);
  await verifyExpiry(client);

  token = "invalid";
  client.transport.terminate();
  assert.equal((await once(client.socket, "close"))[0].code, 1008);
});

test("refreshToken keeps the connection, unless the subject differs", async (t) => {
  const room = "recorder/refreshed";
  let subject = "owner";
  const { socket, events } = await joinRoom(t, { room, token: () => cluster.issueToken(subject, room) });
  await socket.refreshToken();
  await socket.send("record");
  assert.deepEqual(events.reconnecting, []);

  subject = "other";
  await socket.refreshToken();
  await assert.rejects(socket.send("refused"), { code: "closed", message: /1008.*subject/ });
});

test("close completes the pending sends", async (t) => {
  const { socket } = await joinRoom(t);
  const sends = Array.from({ length: 12 }, () => socket.send(new ArrayBuffer(500_000)));
  socket.close(4000, "done");
  assert.equal(socket.readyState, RoomSocket.CLOSING);
  await assert.rejects(socket.send("late"), { code: "closed" });
  const [[closeEvent]] = await Promise.all([once(socket, "close"), ...sends]);
  assert.equal(closeEvent.code, 4000);
});

test("restarts of its gateway neither close the socket nor miss or repeat a message", async (t) => {
  const room = `recorder/${randomUUID()}`;
  let tokenCount = 0;
  // The first attempt of the first transfer is refused.
  const token = () => (++tokenCount === 2 ? "invalid" : cluster.issueToken("owner", room));
  const client = await joinRoom(t, { room, token });
  await verifyUnderLoad(client, async () => {
    const { transport } = client;
    const echoes = [];
    let isRestarting = true;
    const senders = Array.from({ length: 10 }, async () => {
      while (isRestarting) await client.socket.send(echoes[echoes.push(`echo ${echoes.length}`) - 1]);
    });
    await cluster.restartNode(findGateway(client)).finally(() => (isRestarting = false));
    await Promise.all(senders);
    assert.notEqual(client.transport, transport);
    assert.deepEqual(client.events.message.splice(0).map((event) => event.data), echoes);
  });
  const { open, reconnecting, error } = client.events;
  assert.deepEqual([open.length, reconnecting, error], [1, [], []]);
});

test("a socket that cannot transfer closes with 1012 and resumes", async (t) => {
  const client = await joinRoom(t, { editUrl: (url) => url.replace("&roomd_features=transfer%2Creplay", "") });
  await Promise.all([client.socket.send("record 1"), cluster.restartNode(findGateway(client))]);
  await client.socket.send("record 2");
  assert.deepEqual([client.events.reconnecting[0].code, client.events.open[1].resumed], [1012, true]);
  assert.deepEqual(await listRecords(client), ["record 1", "record 2"]);
});

test("messages apply exactly once across gateway crashes", async (t) => {
  const client = await joinRoom(t);
  await verifyUnderLoad(client, async () => {
    const openCount = client.events.open.length;
    process.kill(findGateway(client).pid, "SIGKILL");
    await waitUntil(() => client.events.open[openCount]?.resumed);
  });
});

test("a paused gateway is abandoned, and its late copy of a message does not apply", async (t) => {
  const client = await joinRoom(t, { livenessTimeoutMs: 1000, connectTimeoutMs: 3000 });
  const { pid } = findGateway(client);
  await pauseProcess(pid);
  await client.socket.send("record 1").finally(() => process.kill(pid, "SIGCONT"));
  assert.ok(client.events.reconnecting.some((event) => event.reason === "liveness timeout"));
  await client.socket.send("record 2");
  assert.deepEqual(await listRecords(client), ["record 1", "record 2"]);
});
