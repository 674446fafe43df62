import { CloseCode, type Frame, type Handler, type RoomObject, type RoomTypes, type Socket } from "@roomd/server";

// The padding makes keys sort in numeric order.
const formatKey = (messageNumber: number) => String(messageNumber).padStart(12, "0");

class Chat implements Handler {
  messageCount: number;

  // The constructor rebuilds the instance from storage, whenever the room wakes or moves.
  constructor(room: RoomObject) {
    const [last] = room.storage.list({ reverse: true, limit: 1 });
    this.messageCount = Number(last?.key ?? 0);
  }

  onOpen(room: RoomObject, socket: Socket) {
    const start = formatKey(Math.max(1, this.messageCount - 49));
    for (const { value } of room.storage.listText({ start })) socket.send(value);
  }

  onFrame(room: RoomObject, socket: Socket, frame: Frame) {
    if (typeof frame !== "string") return socket.close(CloseCode.PolicyViolation, "messages must be text");
    room.storage.put(formatKey(++this.messageCount), frame);
    room.broadcast(frame);
  }
}

export default { chat: Chat } satisfies RoomTypes;
