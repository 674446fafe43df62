import { CloseCode, CloseError, type Frame, type Handler, type RoomObject, type RoomTypes, type Socket } from "@roomd/server";
import { TLSocketRoom, type SessionStateSnapshot } from "@tldraw/sync-core";
import { createTLSchema, type TLRecord } from "@tldraw/tlschema";
import { DocumentStorage } from "./storage.js";

const schema = createTLSchema();

/** The part of tldraw's internal room with which a turn finishes all its work, instead of leaving some to timers. */
interface InternalRoom {
  sessions: Map<string, { debounceTimer?: number | null }>;
  handleMessage(sessionId: string, message: unknown): Promise<void>;
  rejectSession(sessionId: string): void;
  _flushDataMessages(sessionId: string): void;
}

/** A tldraw document. Each socket is a session, whose state is the socket's attachment, so the room can move at any time. */
class Drawing implements Handler {
  static autoResponses = { '{"type":"ping"}': '{"type":"pong"}' };

  /** The handle of the current turn. */
  #room: RoomObject;
  readonly #sync: TLSocketRoom<TLRecord>;
  readonly #internal: InternalRoom;
  /** The sessions whose attachment has their presence record. Without one, a resumed session would ignore its cursor. */
  readonly #savedSessions = new Set<string>();

  constructor(room: RoomObject) {
    this.#room = room;
    this.#sync = new TLSocketRoom({ schema, storage: new DocumentStorage(() => this.#room.storage), clientTimeout: Infinity });
    this.#internal = this.#sync["room"] as InternalRoom;
    for (const socket of room.listSockets()) this.#addSession(socket);
  }

  #addSession(socket: Socket) {
    const sessionId = socket.id;
    const connection = {
      readyState: 1,
      send: (data: string) => this.#room.getSocket(sessionId)?.send(data),
      close: (code?: number, reason?: string) => this.#room.getSocket(sessionId)?.close(code, reason),
    };
    const attachment = socket.getAttachmentText();
    if (!attachment) return this.#sync.handleSocketConnect({ sessionId, socket: connection });
    const snapshot = JSON.parse(attachment) as SessionStateSnapshot;
    this.#sync.handleSocketResume({ sessionId, socket: connection, snapshot });
    if (snapshot.presenceRecord) this.#savedSessions.add(sessionId);
  }

  /** Sends what tldraw would delay, so that it commits with the edit. */
  #flushSessions() {
    for (const [sessionId, session] of this.#internal.sessions) {
      clearTimeout(session.debounceTimer ?? undefined);
      this.#internal._flushDataMessages(sessionId);
    }
  }

  onOpen(room: RoomObject, socket: Socket) {
    this.#room = room;
    this.#addSession(socket);
  }

  async onFrame(room: RoomObject, socket: Socket, frame: Frame) {
    this.#room = room;
    const message = joinChunks(room, socket, frame);
    if (message === undefined) return;
    await this.#internal.handleMessage(socket.id, JSON.parse(message));
    this.#flushSessions();
    const snapshot = this.#savedSessions.has(socket.id) ? null : this.#sync.getSessionSnapshot(socket.id);
    if (snapshot) socket.setAttachment(JSON.stringify(snapshot));
    if (snapshot?.presenceRecord) this.#savedSessions.add(socket.id);
  }

  onClose(room: RoomObject, socket: Socket) {
    this.#room = room;
    if (!this.#internal.sessions.has(socket.id)) this.#addSession(socket); // The constructor lists only open sockets.
    this.#internal.rejectSession(socket.id);
    this.#savedSessions.delete(socket.id);
    this.#flushSessions();
    room.storage.deleteRange({ prefix: getChunkPrefix(socket) });
  }
}

const getChunkPrefix = (socket: Socket) => `chunk/${socket.id}/`;

/** A client splits a large message into frames that start with "N_", where N counts down to 0. They wait in storage. */
function joinChunks(room: RoomObject, socket: Socket, frame: Frame) {
  if (typeof frame === "string" && frame.startsWith("{")) return frame;
  const [header, remainingCount] = /^(\d{1,2})_/.exec(typeof frame === "string" ? frame : "") ?? [];
  if (header === undefined || remainingCount === undefined) throw new CloseError(CloseCode.PolicyViolation, "expected a tldraw message");
  const prefix = getChunkPrefix(socket);
  room.storage.put(prefix + remainingCount.padStart(2, "0"), frame.slice(header.length));
  if (remainingCount !== "0") return undefined;
  const chunks = [...room.storage.listText({ prefix, reverse: true })];
  room.storage.deleteRange({ prefix });
  return chunks.map((chunk) => chunk.value).join("");
}

export default { tldraw: Drawing } satisfies RoomTypes;
