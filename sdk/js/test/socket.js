import { RoomSocket } from "@roomd/client";
import { WebSocket } from "ws";

/** Opens a socket for the duration of test `t`. `events` collects its events by type. */
export function openSocket(t, url, options) {
  const socket = new RoomSocket(url, { WebSocket, initialBackoffMs: 10, maxBackoffMs: 500, ...options });
  t.after(() => socket.close());
  const events = { open: [], message: [], epoch: [], reconnecting: [], expire: [], error: [], close: [] };
  for (const type of Object.keys(events)) socket[`on${type}`] = (event) => events[type].push(event);
  return { socket, events };
}
