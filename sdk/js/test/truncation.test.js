// A connection that ends within a message, with the real WebSocket libraries.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { constants, deflateRawSync } from "node:zlib";
import { WebSocket } from "ws";
import { openSocket } from "./socket.js";

const PAYLOAD = "The quick brown fox jumps over the lazy dog. ".repeat(2);

/** Returns the server's frames of one text message. Each must have less than 126 bytes. */
function encodeFrames(text, fragmentCount, isCompressed) {
  const payload = isCompressed ? deflateRawSync(text, { finishFlush: constants.Z_SYNC_FLUSH }).subarray(0, -4) : Buffer.from(text);
  const getOffset = (index) => Math.floor((index * payload.length) / fragmentCount);
  return Buffer.concat(Array.from({ length: fragmentCount }, (_, index) => {
    const fragment = payload.subarray(getOffset(index), getOffset(index + 1));
    const firstByte = (index === fragmentCount - 1 ? 0x80 : 0) | (index > 0 ? 0 : isCompressed ? 0x41 : 0x01);
    return Buffer.from([firstByte, fragment.length, ...fragment]);
  }));
}

/** Returns the URL of a server that sends a welcome and the first `offset` bytes of `frames`, and then ends the connection. */
async function startServer(t, frames, isCompressed) {
  const welcome = encodeFrames(`w${JSON.stringify({ session: "id", committed: 0, epoch: 1, max_frame_size: 100 })}`, 1, false);
  const server = createServer().on("upgrade", ({ url, headers }, connection) => {
    const accept = createHash("sha1").update(`${headers["sec-websocket-key"]}258EAFA5-E914-47DA-95CA-C5AB0DC85B11`).digest("base64");
    const lines = ["HTTP/1.1 101 Switching Protocols", "Upgrade: websocket", "Connection: Upgrade", `Sec-WebSocket-Accept: ${accept}`];
    lines.push("Sec-WebSocket-Protocol: roomd.v1");
    if (isCompressed) lines.push("Sec-WebSocket-Extensions: permessage-deflate; server_no_context_takeover; client_no_context_takeover");
    const offset = Number(new URL(url, "ws://localhost").searchParams.get("offset"));
    connection.on("error", () => {}).resume();
    connection.end(Buffer.concat([Buffer.from(`${lines.join("\r\n")}\r\n\r\n`), welcome, frames.subarray(0, offset)]));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  return `ws://127.0.0.1:${server.address().port}/rooms/recorder/room`;
}

// Gateways never compress for Node's own WebSocket.
for (const [name, library, isCompressed] of [["ws", WebSocket, false], ["ws", WebSocket, true], ["Node", globalThis.WebSocket, false]]) {
  for (const fragmentCount of [1, 3]) {
    const title = `${name} delivers no part of a message that ends at any offset (compressed=${isCompressed}, fragments=${fragmentCount})`;
    test(title, { skip: !library }, async (t) => {
      const frames = encodeFrames(`m${PAYLOAD}`, fragmentCount, isCompressed);
      const url = await startServer(t, frames, isCompressed);
      for (let offset = 0; offset <= frames.length; offset++) {
        const { socket, events } = openSocket(t, `${url}?offset=${offset}`, { WebSocket: library });
        const { type } = await Promise.race([once(socket, "reconnecting"), once(socket, "close")]).then(([event]) => event);
        socket.close();
        const actual = [type, events.open.length, events.message.map(({ data }) => data)];
        assert.deepEqual(actual, ["reconnecting", 1, offset === frames.length ? [PAYLOAD] : []], `offset ${offset} of ${frames.length}`);
      }
    });
  }
}
