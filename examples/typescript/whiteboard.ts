// The edits, snapshots and cursors of examples/whiteboard, with the same frames, so that the load generator can measure a script.
// It has no children, no paging and no other operation.

import type { Frame, Handler, RoomObject, RoomTypes, Socket } from "@roomd/server";

const versionKey = "V";
const entryPrefix = "e";

const cursorRelay = { match: ['{"op":"cursor","value":'], jsonPrefix: ['{"type":"cursor","socket":"', '","value":'] };

interface Command {
  op?: unknown;
  id?: unknown;
  object?: unknown;
  key?: unknown;
  value?: unknown;
}

class Board implements Handler {
  static openSendsSnapshot = true;

  version: number;

  constructor(room: RoomObject) {
    this.version = Number(room.storage.getText(versionKey) ?? 0);
  }

  #formatRevision(room: RoomObject) {
    return `"version":${this.version},"epoch":${room.epoch}`;
  }

  #sendSnapshot(room: RoomObject, socket: Socket, fields: string) {
    const entries = Array.from(room.storage.listText({ prefix: entryPrefix }), ({ key, value }) => `${JSON.stringify(key.slice(1))}:${value}`);
    socket.send(`{"type":"snapshot",${fields},"object":"",${this.#formatRevision(room)},"entries":{${entries.join()}}}`);
  }

  onOpen(room: RoomObject, socket: Socket) {
    socket.relayPresence(cursorRelay);
    this.#sendSnapshot(room, socket, `"socket":"${socket.id}"`);
  }

  onFrame(room: RoomObject, socket: Socket, frame: Frame) {
    const { op, id, object, key, value } = JSON.parse(String(frame)) as Command;
    if (op === "cursor") return socket.setPresence(JSON.stringify({ type: "cursor", socket: socket.id, value }));
    if (op === "get" && typeof id === "number" && !object) return this.#sendSnapshot(room, socket, `"id":${id}`);
    if (typeof id !== "number" || typeof key !== "string" || object || (op !== "delete" && (op !== "put" || value === undefined))) {
      return socket.send(JSON.stringify({ type: "error", id, message: "expected a get, a put or a delete on the root" }));
    }
    const text = op === "put" ? JSON.stringify(value) : undefined;
    if (text === undefined) room.storage.delete(entryPrefix + key);
    else room.storage.put(entryPrefix + key, text);
    room.storage.put(versionKey, String(++this.version));

    const revision = this.#formatRevision(room);
    socket.send(`{"type":"ack","id":${id},${revision}}`);
    room.broadcastExcept(socket, `{"type":"update","op":"${op}","object":"","key":${JSON.stringify(key)},${revision}${text ? ',"value":' + text : ""}}`);
  }

  onClose(room: RoomObject, socket: Socket) {
    room.broadcast(`{"type":"leave","socket":"${socket.id}"}`);
  }
}

export default { whiteboard: Board } satisfies RoomTypes;
