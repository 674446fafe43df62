import type { CloseStatus, PlatformAbortSignal, PlatformEvent, PlatformEventTarget } from "./types.js";

interface EventFields {
  /**
   * The room accepted a connection. With `replayed` it is the same socket to the room, and the messages that it has missed
   * follow. Otherwise the room sends its opening output again.
   */
  open: { resumed: boolean; replayed: boolean };
  /** `data` is a `Blob` instead of an `ArrayBuffer` only if `binaryType` was set to "blob". */
  message: { data: string | ArrayBuffer };
  /** The room changed hosts while the connection stayed open. */
  epoch: { epoch: number };
  /** A connection or an attempt ended, and the next attempt starts in `delayMs`. */
  reconnecting: CloseStatus & { delayMs: number };
  /** The session could not be resumed, so every pending `send` was rejected. An `open` event follows. */
  expire: object;
  /** A provider or the transport failed. A `reconnecting` or `close` event follows. */
  error: { error: unknown };
  /** The socket has ended and will not reconnect. */
  close: CloseStatus;
}

export type RoomSocketEventMap = { [Type in keyof EventFields]: PlatformEvent & Readonly<EventFields[Type]> };

type EventType = keyof EventFields;
type Listener<Type extends EventType> = (event: RoomSocketEventMap[Type]) => void;

interface TypedListeners {
  addEventListener<Type extends EventType>(
    type: Type,
    listener: Listener<Type>,
    options?: boolean | { capture?: boolean; once?: boolean; passive?: boolean; signal?: PlatformAbortSignal },
  ): void;
  removeEventListener<Type extends EventType>(type: Type, listener: Listener<Type>): void;
}

const TypedEventTarget = EventTarget as new () => TypedListeners & PlatformEventTarget;

/** An `EventTarget` with typed events and the handler properties of `WebSocket`. */
export class RoomEventTarget extends TypedEventTarget {
  onopen: Listener<"open"> | null = null;
  onmessage: Listener<"message"> | null = null;
  onepoch: Listener<"epoch"> | null = null;
  onreconnecting: Listener<"reconnecting"> | null = null;
  onexpire: Listener<"expire"> | null = null;
  onerror: Listener<"error"> | null = null;
  onclose: Listener<"close"> | null = null;

  constructor() {
    super();
    for (const type of ["open", "message", "epoch", "reconnecting", "expire", "error", "close"] as const) {
      this.addEventListener(type, (event) => this[`on${type}`]?.(event as never));
    }
  }

  protected emitEvent<Type extends EventType>(type: Type, fields: EventFields[Type]): void {
    this.dispatchEvent(Object.assign(new Event(type), fields));
  }
}
