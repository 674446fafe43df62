import type { Handler, RoomObject, RoomTypes } from "@roomd/server";

class Counter implements Handler {
  // onFrame is a transaction: the broadcast is sent only after the write has committed.
  onFrame(room: RoomObject) {
    const count = String(Number(room.storage.getText("count") ?? 0) + 1);
    room.storage.put("count", count);
    room.broadcast(count);
  }
}

export default { counter: Counter } satisfies RoomTypes;
