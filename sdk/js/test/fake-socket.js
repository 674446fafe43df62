import { setImmediate as runMicrotasks } from "node:timers/promises";
import { openSocket } from "./socket.js";

export const ROOM_URL = "ws://gateway.invalid/rooms/recorder/room";

/** Opens a socket on fake timers and a fake transport, whose server side the test controls. */
export async function openFakeSocket(t, { url = ROOM_URL, ...options } = {}) {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const transports = [];
  class FakeWebSocket {
    sent = [];
    bufferedAmount = 0;
    /** The arguments of the first call of `close`. */
    closeArguments;
    constructor(url) {
      this.url = url;
      transports.push(this);
    }
    send(message) {
      this.sent.push(message);
    }
    close(...closeArguments) {
      this.closeArguments ??= closeArguments;
    }
    receiveMessages(...messages) {
      for (const data of messages) this.onmessage({ data });
    }
    receiveWelcome(fields) {
      const welcome = { session: "id", resumed: transports.length > 1, committed: 0, epoch: 1, max_frame_size: 1e6, ...fields };
      this.onopen();
      this.receiveMessages(`w${JSON.stringify(welcome)}`);
    }
    receiveClose(code) {
      this.onclose({ code, reason: "" });
    }
  }
  const client = {
    ...openSocket(t, url, { WebSocket: FakeWebSocket, initialBackoffMs: 100, maxBackoffMs: 800, ...options }),
    transports,
    receiveMessage: (data) => transports.at(-1).receiveMessages(data),
    receiveWelcome: () => transports.at(-1).receiveWelcome(),
    receiveClose: (code) => transports.at(-1).receiveClose(code),
    async advanceTime(durationMs) {
      for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) t.mock.timers.tick(100);
      await runMicrotasks();
    },
  };
  await runMicrotasks();
  return client;
}
