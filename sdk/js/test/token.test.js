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
