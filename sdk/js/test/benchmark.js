// Times queues of messages from the first send to the last acknowledgment: on a transport that acknowledges
// immediately, which isolates the client's cost, and with --cluster on a real cluster.
import { once } from "node:events";
import { RoomSocket } from "@roomd/client";
import { WebSocket } from "ws";
import { Cluster } from "./cluster.js";

class AcknowledgingWebSocket {
  #messageCount = 0;
  #isAckScheduled = false;

  constructor() {
    setImmediate(() => this.onmessage({ data: 'w{"session":"id","committed":0,"max_frame_size":2000000}' }));
  }

  send() {
    this.#messageCount++;
    if (this.#isAckScheduled) return;
    this.#isAckScheduled = true;
    setImmediate(() => {
      this.#isAckScheduled = false;
      this.onmessage({ data: `a${this.#messageCount}` });
    });
  }

  close(code) {
    this.onclose({ code });
  }
}

async function measureQueue(socket, payload, queueDepth) {
  const startTime = performance.now();
  await Promise.all(Array.from({ length: queueDepth }, () => socket.send(payload)));
  return ((performance.now() - startTime) * 1000) / queueDepth;
}

const cluster = process.argv.includes("--cluster") ? new Cluster() : undefined;
await cluster?.startNodes();
const socket = new RoomSocket(cluster?.listRoomUrls("recorder/benchmark") ?? "ws://gateway.invalid", {
  WebSocket: cluster ? WebSocket : AcknowledgingWebSocket,
  maxBufferedBytes: 1 << 30,
});
await once(socket, "open");
const queues = [[64, 1], [64, 1000], [64, 10_000], [64, 100_000], [100 << 10, 15], [1 << 20, 15]];
for (const [size, queueDepth] of queues) {
  for (const [type, payload] of Object.entries({ text: "x".repeat(size), binary: new Uint8Array(size) })) {
    const durations = [];
    for (let run = 0; run < 3; run++) durations.push((await measureQueue(socket, payload, queueDepth)).toFixed(1));
    console.log(`${queueDepth} x ${size} B ${type}: ${durations.join(", ")} us/message`);
  }
}
socket.close();
await cluster?.stopNodes();
