// permessage-deflate with the package ws, whose zlib is independent of the gateway's codec.
import assert from "node:assert/strict";
import { randomBytes, randomUUID } from "node:crypto";
import { once } from "node:events";
import { after, before, test } from "node:test";
import WebSocket from "ws";
import { Cluster } from "./cluster.js";

const cluster = new Cluster();
before(() => cluster.startNodes({ gatewayFlags: ["--compression"] }));
after(() => cluster.stopNodes());

const generateJson = (count) => JSON.stringify(Array.from({ length: count }, (_, index) => ({ type: "note", text: "é€", index })));

const offers = [
  {},
  { serverNoContextTakeover: true, clientNoContextTakeover: true, threshold: 0 },
  { clientMaxWindowBits: false, zlibDeflateOptions: { level: 0 } },
  ...[9, 11, 14, 15].map((bits) => ({ serverMaxWindowBits: bits, clientMaxWindowBits: bits })),
];

for (const perMessageDeflate of offers) {
  test(`messages return unchanged and compressed with ${JSON.stringify(perMessageDeflate)}`, async (t) => {
    const socket = new WebSocket(cluster.listRoomUrls(`recorder/${randomUUID()}`)[0], { perMessageDeflate });
    t.after(() => socket.terminate());
    await once(socket, "open");
    assert.equal(socket.extensions, "permessage-deflate");
    let size = 0;
    for (const text of ["", randomBytes(3000).toString("base64"), ...[1, 30, 2000, 20_000].map(generateJson)]) {
      socket.send("echo", { fin: false });
      socket.send(text);
      const [reply] = await once(socket, "message");
      assert.ok(reply.toString() === `echo${text}`, `the reply to ${text.length} characters differs`);
      size += reply.length;
    }
    assert.ok(socket._socket.bytesRead < size / 3);
  });
}
