import { CloseCode, CloseError, type Frame, type Handler, type RoomObject, type RoomTypes, type Socket } from "@roomd/server";
import { TLSocketRoom, type SessionStateSnapshot } from "@tldraw/sync-core";
import { createTLSchema, type TLRecord } from "@tldraw/tlschema";
import { PushLimits } from "./limits.js";
import { DocumentStorage } from "./storage.js";

const schema = createTLSchema();
const documentTypeNames = Object.values(schema.types).flatMap(({ scope, typeName }) => (scope === "document" ? [typeName] : []));
const schemaText = JSON.stringify(schema.serialize());

/** The fields of a client's message that this file reads. */
interface Message {
  type: string;
  schema?: unknown;
  diff?: Record<string, [operation: string]>;
  presence?: unknown;
}

/** Omits the fields of a presence record that change with each movement, and that the next one corrects. */
const describeSession = ({ presenceRecord }: SessionStateSnapshot) =>
  JSON.stringify(presenceRecord && { ...presenceRecord, cursor: null, camera: null, screenBounds: null, lastActivityTimestamp: null });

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
  readonly #storage: DocumentStorage;
  /** The result of describeSession for each session's attachment. */
  readonly #savedSessions = new Map<string, string>();
  #pushLimits: PushLimits | undefined;
  /** Completes the reply to a connect message. */
  #insertRecords: ((reply: string) => string) | undefined;

  constructor(room: RoomObject) {
    this.#room = room;
    this.#storage = new DocumentStorage(() => this.#room.storage);
    const admitRecord = ({ prev, next }: { prev: TLRecord | null; next: TLRecord | null }) =>
      next === null || this.#pushLimits!.admitRecord(prev, next) ? (next ?? prev) : null;
    const authorizeRecord = Object.fromEntries(documentTypeNames.map((name) => [name, admitRecord]));
    this.#sync = new TLSocketRoom({ schema, storage: this.#storage, clientTimeout: Infinity, authorizeRecord });
    this.#internal = this.#sync["room"] as InternalRoom;
    for (const socket of room.listSockets()) this.#addSession(socket);
  }

  #addSession(socket: Socket) {
    const sessionId = socket.id;
    const connection = {
      readyState: 1,
      send: (data: string) => this.#room.getSocket(sessionId)?.send(this.#insertRecords?.(data) ?? data),
      close: (code?: number, reason?: string) => this.#room.getSocket(sessionId)?.close(code, reason),
    };
    const attachment = socket.getAttachmentText();
    if (!attachment) return this.#sync.handleSocketConnect({ sessionId, socket: connection });
    const snapshot = JSON.parse(attachment) as SessionStateSnapshot;
    this.#sync.handleSocketResume({ sessionId, socket: connection, snapshot });
    this.#savedSessions.set(sessionId, describeSession(snapshot));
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
    const text = joinChunks(room, socket, frame);
    if (text === undefined) return;
    const message = JSON.parse(text) as Message;
    await (message.type === "connect" ? this.#handleConnect(socket, message) : this.#handlePush(socket, message, text));
    this.#flushSessions();
    if (message.type === "connect" || message.presence) this.#saveSession(socket);
  }

  /** A client with the same schema needs no migration, so its reply gets the stored text in place of one placeholder record. */
  async #handleConnect(socket: Socket, message: Message) {
    if (JSON.stringify(message.schema) === schemaText) {
      this.#storage.encodeRecords = (members) => {
        const id = crypto.randomUUID();
        this.#insertRecords = (reply) => reply.replace(`"${id}":["put",null]`, () => members);
        return { [id]: null as unknown as TLRecord };
      };
    }
    await this.#internal.handleMessage(socket.id, message);
    this.#storage.encodeRecords = this.#insertRecords = undefined;
  }

  /** tldraw makes the page undo what the room has refused. The custom message tells its user. */
  async #handlePush(socket: Socket, message: Message, text: string) {
    const limits = (this.#pushLimits = message.diff && new PushLimits(this.#room, text));
    if (limits && !limits.admitPush(message.diff!)) message.diff = {};
    await this.#internal.handleMessage(socket.id, message);
    if (limits?.refusal) this.#sync.sendCustomMessage(socket.id, { refusal: limits.refusal });
  }

  /** A client sends only the changes of its presence, so a resumed session needs the record that they apply to. */
  #saveSession(socket: Socket) {
    const snapshot = this.#sync.getSessionSnapshot(socket.id);
    if (!snapshot || describeSession(snapshot) === this.#savedSessions.get(socket.id)) return;
    socket.setAttachment(JSON.stringify(snapshot));
    this.#savedSessions.set(socket.id, describeSession(snapshot));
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
