// The gateway's side of RFC 6455, as Node's `ws` sees it without the client library.
import assert from "node:assert/strict";
import { randomBytes, randomUUID } from "node:crypto";
import { once } from "node:events";
import { after, before, test } from "node:test";
import { WebSocket } from "ws";
import { Cluster } from "./cluster.js";

const cluster = new Cluster();
before(() => cluster.startNodes({ gatewayFlags: ["--compression"] }));
after(() => cluster.stopNodes());

async function openPlainSocket(t, options) {
  const socket = new WebSocket(cluster.listRoomUrls(`recorder/${randomUUID()}`)[0], options);
  t.after(() => socket.terminate());
  await once(socket, "open");
  return socket;
}

test("binary messages of each length encoding return unchanged", async (t) => {
  for (const perMessageDeflate of [false, true]) {
    const socket = await openPlainSocket(t, { perMessageDeflate });
    assert.equal(socket.extensions, perMessageDeflate ? "permessage-deflate" : "");
    for (const size of [125, 126, 65_535, 65_536, 65_537, 1 << 20]) {
      const payload = randomBytes(size).fill("echo", 0, 4);
      socket.send(payload);
      assert.deepEqual(await once(socket, "message"), [payload, true]);
    }
  }
});

test("a ping is answered between two fragments that split a character", async (t) => {
  const socket = await openPlainSocket(t);
  const payload = Buffer.from("echo €");
  socket.send(payload.subarray(0, -1), { binary: false, fin: false });
  socket.ping("between");
  assert.equal(String(await once(socket, "pong")), "between");
  socket.send(payload.subarray(-1), { fin: true });
  assert.deepEqual(await once(socket, "message"), [payload, false]);
});

for (const [cause, causeClose, expectedCode] of [
  ["the client", (socket) => socket.close(4000, "done"), 4000],
  ["the client, without a code", (socket) => socket.close(), 1005],
  ["the room", (socket) => socket.send("close"), 4001],
  ["invalid UTF-8", (socket) => socket.send(Buffer.of(0xff), { binary: false }), 1007],
  ["an unmasked frame", (socket) => socket.send("echo", { mask: false }), 1002],
  ["an oversized message", (socket) => socket.send(Buffer.alloc(2 << 20)), 1009],
]) {
  test(`a close caused by ${cause} has code ${expectedCode}`, async (t) => {
    const socket = await openPlainSocket(t);
    causeClose(socket);
    assert.equal((await once(socket, "close"))[0], expectedCode);
  });
}
