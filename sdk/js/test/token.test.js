// The client's side of a token's refresh, on fake timers and transports.
import assert from "node:assert/strict";
import { test } from "node:test";
import { openFakeSocket } from "./fake-socket.js";

test("each request of the gateway gets a new token, and a failed provider keeps the connection", async (t) => {
  let callCount = 0;
  const token = () => (++callCount === 2 ? Promise.reject(new Error("unavailable")) : `token-${callCount}`);
  const client = await openFakeSocket(t, { token });
  const [transport] = client.transports;
  transport.receiveWelcome({ refreshes_token: true });
  transport.receiveMessages("r", "r");
  await client.advanceTime(1);
  assert.deepEqual([transport.sent, client.events.error.length, client.transports.length], [["rtoken-3"], 1, 1]);
});

test("a gateway that has not offered a refresh gets no token", async (t) => {
  const client = await openFakeSocket(t, { token: () => "token" });
  client.transports[0].receiveWelcome({});
  await client.socket.refreshToken();
  assert.deepEqual(client.transports[0].sent, []);
});

/** Opens a socket whose token function stays pending in each call, until the test resolves that. */
async function openWithPendingTokens(t) {
  const resolvers = [];
  const client = await openFakeSocket(t, { token: () => new Promise((resolve) => resolvers.push(resolve)) });
  const resolveCall = async (callNumber) => {
    resolvers[callNumber - 1](`token-${callNumber}`);
    await client.advanceTime(0);
  };
  await resolveCall(1);
  client.transports[0].receiveWelcome({ refreshes_token: true });
  return { ...client, resolveCall };
}

const listTokens = ({ url, sent }) => [new URL(url).searchParams.get("token"), ...sent.filter((text) => text[0] === "r").map((text) => text.slice(1))];

for (const [name, startCall] of Object.entries({
  refresh: (client) => client.socket.refreshToken(),
  reconnect: (client) => client.receiveClose(1006),
  transfer: (client) => client.receiveMessage(`t${JSON.stringify({ ticket: "1", timeout_ms: 10_000 })}`),
})) {
  test(`a late token does not replace that of a later ${name}`, async (t) => {
    const client = await openWithPendingTokens(t);
    client.receiveMessage("r");
    void startCall(client);
    await client.advanceTime(100);
    await client.resolveCall(3);
    if (name !== "refresh") client.transports[1].receiveWelcome({ refreshes_token: true, transferred: name === "transfer" });
    if (name === "transfer") client.transports[0].receiveMessages("x");
    await client.resolveCall(2);
    assert.deepEqual(client.transports.flatMap(listTokens), ["token-1", "token-3"]);
  });
}

test("an attempt whose token is late presents that of a later refresh", async (t) => {
  const client = await openWithPendingTokens(t);
  client.receiveClose(1006);
  await client.advanceTime(100);
  void client.socket.refreshToken();
  await client.resolveCall(3);
  await client.resolveCall(2);
  client.transports[1].receiveWelcome({ refreshes_token: true });
  assert.deepEqual(listTokens(client.transports[1]), ["token-3"]);
});

test("a client that has not been asked sends a token at its expiry by the gateway's clock, and retries a failure", async (t) => {
  const clockOffsetMs = 3_600_000;
  let callCount = 0;
  const token = () => {
    if (++callCount === 2) throw new Error("unavailable");
    return `header.${Buffer.from(JSON.stringify({ name: "???>>>", exp: (Date.now() + clockOffsetMs) / 1000 + 60 })).toString("base64url")}.signature`;
  };
  const client = await openFakeSocket(t, { token, livenessTimeoutMs: 1e9 });
  client.transports[0].receiveWelcome({ refreshes_token: true, time_ms: Date.now() + clockOffsetMs });
  for (const [durationMs, expectedCount] of [[59_900, 0], [100, 0], [5000, 1], [59_900, 1], [100, 2]]) {
    await client.advanceTime(durationMs);
    assert.equal(client.transports[0].sent.length, expectedCount);
  }
  client.receiveClose(1008);
  await client.advanceTime(100_000);
  assert.equal(callCount, 4);
});
