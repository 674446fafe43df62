import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { WebSocketServer } from "ws";
import { openSocket } from "./socket.js";

async function checkLargeMessage(t, size, options) {
  const fragmentSize = 4 << 10;
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  t.after(() => server.close());
  server.on("connection", (connection) => {
    connection.send(`w${JSON.stringify({ session: "s", resumed: false, committed: 0 })}`);
    connection.send("m", { fin: false });
    for (let sentSize = fragmentSize; sentSize <= size; sentSize += fragmentSize) {
      connection.send("x".repeat(fragmentSize), { fin: sentSize === size });
    }
  });
  await once(server, "listening");
  const { socket } = openSocket(t, `ws://127.0.0.1:${server.address().port}/rooms/board/large`, options);
  const event = await new Promise((resolve, reject) => {
    socket.onmessage = resolve;
    socket.onerror = ({ error }) => reject(error);
  });
  assert.equal(event.data.length, size);
}

test("the package ws receives a message above its default limit of 100 MiB", (t) => checkLargeMessage(t, 101 << 20));

test("Node's own WebSocket receives a message above its default limit of 128 MiB", { skip: !globalThis.WebSocket }, (t) =>
  checkLargeMessage(t, 129 << 20, { WebSocket: globalThis.WebSocket }));
