import type { ServerMessage } from "./protocol.js";

const HEADER_SIZE = 4;
const SIZE_MASK = 0xffffff;
const textDecoder = new TextDecoder("utf-8", { ignoreBOM: true });

/** Names exactly the room's messages that one connection has delivered, so that a later one can continue from there. */
export class Cursor {
  readonly #connection?: string;
  #position?: string;
  #messageCount = 0;

  /** `connection` is that of the welcome. Without one, the socket ends with its connection. */
  constructor(connection?: string) {
    this.#connection = connection;
  }

  recordMessage(message: ServerMessage): void {
    if (message.kind === "data") {
      this.#messageCount++;
    } else if (message.kind === "position") {
      this.#position = message.position;
      this.#messageCount = 0;
    }
  }

  /** Returns the value of the query parameter, unless the connection has had no position. */
  encode(): string | undefined {
    return this.#connection && this.#position ? `${this.#connection}.${this.#position}.${this.#messageCount}` : undefined;
  }
}

/** Splits the message that follows a welcome with `replayed`. Throws if it is malformed. */
export function decodeReplay(replay: string | ArrayBuffer): (string | ArrayBuffer)[] {
  if (typeof replay === "string") throw new TypeError("the replay is a text message; expected a binary one");
  const view = new DataView(replay);
  const messages = [];
  for (let offset = 0; offset < replay.byteLength; ) {
    const end = offset + HEADER_SIZE + (view.getUint32(offset) & SIZE_MASK);
    if (end > replay.byteLength) throw new RangeError("the replay ends within a message");
    const payload = replay.slice(offset + HEADER_SIZE, end);
    messages.push(view.getUint8(offset) ? payload : textDecoder.decode(payload));
    offset = end;
  }
  return messages;
}
