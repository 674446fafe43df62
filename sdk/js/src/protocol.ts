// The envelope and close codes of roomd.v1, as docs/protocol.md specifies them.

import type { CloseStatus, Payload } from "./types.js";

export const SUBPROTOCOL = "roomd.v1";
export const SESSION_PARAMETER = "roomd_session";
export const ATTEMPT_PARAMETER = "roomd_attempt";
export const FEATURES_PARAMETER = "roomd_features";
export const TRANSFER_PARAMETER = "roomd_transfer";
export const CURSOR_PARAMETER = "roomd_cursor";
export const FEATURES = "transfer,replay";
export const REFRESH_FEATURE = "refresh";
export const TOKEN_PARAMETER = "token";
export const PING = "p";

export const CLOSE_NORMAL = 1000;
export const CLOSE_PROTOCOL_ERROR = 1002;
export const CLOSE_ABNORMAL = 1006;
const CLOSE_HANDLER_FAILED = 1011;
const RETRYABLE_CLOSE_CODES = [1001, 1005, CLOSE_ABNORMAL, CLOSE_HANDLER_FAILED, 1012, 1013, 1014, 1015];
const MAX_CLOSE_REASON_SIZE = 123;

const DATA = "m";
const VOLATILE = "v";
const TOKEN = "r";
const textEncoder = new TextEncoder();
const scratchBuffer = new Uint8Array(64 << 10);

export interface Welcome {
  session: string;
  resumed: boolean;
  committed: number;
  epoch: number;
  max_frame_size: number;
  transferred?: boolean;
  connection?: string;
  replayed?: boolean;
  refreshes_token?: boolean;
  time_ms?: number;
}

export interface TransferRequest {
  ticket: string;
  timeout_ms: number;
}

export type ServerMessage =
  | { kind: "data" | "presence"; data: string | ArrayBuffer }
  | { kind: "position"; position: string }
  | { kind: "welcome"; welcome: Welcome }
  | { kind: "ack"; committedCount: number }
  | { kind: "epoch"; epoch: number }
  | { kind: "transfer"; request: TransferRequest }
  | { kind: "end"; payload: string }
  | { kind: "pong" }
  | { kind: "token-request" }
  | { kind: "unknown" };

export interface DataFrame {
  encoded: string | Uint8Array<ArrayBuffer>;
  payloadSize: number;
  isVolatile: boolean;
}

/** Encodes into a reused buffer, because allocating one per message would dominate the cost of `send`. */
function measureUtf8Size(text: string): number {
  let size = 0;
  for (let offset = 0; offset < text.length; ) {
    const { read, written } = textEncoder.encodeInto(text.slice(offset), scratchBuffer);
    offset += read;
    size += written;
  }
  return size;
}

/** Unlike `instanceof`, this also recognizes an object of another realm, such as an iframe. */
function hasClass(value: unknown, name: string): boolean {
  return (value as { [Symbol.toStringTag]?: string } | undefined)?.[Symbol.toStringTag] === name;
}

export function isBlob(value: unknown): value is Blob {
  return hasClass(value, "Blob") || hasClass(value, "File");
}

function isBuffer(value: unknown): value is ArrayBufferLike {
  return hasClass(value, "ArrayBuffer") || hasClass(value, "SharedArrayBuffer");
}

/** Wraps a copy of `payload`, so the caller may reuse its buffer. As on `WebSocket`, any other value becomes a string. */
export function encodeData(payload: Exclude<Payload, Blob>, isVolatile = false): DataFrame {
  const kind = isVolatile ? VOLATILE : DATA;
  const view = isBuffer(payload) ? new DataView(payload) : payload;
  if (!ArrayBuffer.isView(view)) {
    const text = String(view);
    return { encoded: kind + text, payloadSize: measureUtf8Size(text), isVolatile };
  }
  const encoded = new Uint8Array(1 + view.byteLength);
  encoded[0] = kind.charCodeAt(0);
  encoded.set(new Uint8Array(view.buffer, view.byteOffset, view.byteLength), 1);
  return { encoded, payloadSize: view.byteLength, isVolatile };
}

/** Returns the ping that shows the gateway that the handoff to `epoch` did not delay the data behind it. */
export function encodeEpochEcho(epoch: number): string {
  return `${PING}e${epoch}`;
}

export function encodeToken(token: string): string {
  return TOKEN + token;
}

/** Returns the first message after a transfer. It omits an `endPayload` that the gateway would refuse. */
export function encodeSwitch(endPayload: string, maxFrameSize: number): string {
  return `s${endPayload.length > maxFrameSize ? "" : endPayload}`;
}

/** Throws if `message` is malformed. */
export function decodeMessage(message: string | ArrayBuffer): ServerMessage {
  if (typeof message !== "string") {
    const kind = String.fromCharCode(new Uint8Array(message)[0] ?? 0);
    if (kind !== DATA && kind !== VOLATILE) return { kind: "unknown" };
    return { kind: kind === DATA ? "data" : "presence", data: message.slice(1) };
  }
  const body = message.slice(1);
  switch (message[0]) {
    case DATA:
      return { kind: "data", data: body };
    case VOLATILE:
      return { kind: "presence", data: body };
    case "c":
      return { kind: "position", position: body };
    case "w":
      return { kind: "welcome", welcome: JSON.parse(body) as Welcome };
    case "a":
      return { kind: "ack", committedCount: Number(body) };
    case "e":
      return { kind: "epoch", epoch: Number(body) };
    case "t":
      return { kind: "transfer", request: JSON.parse(body) as TransferRequest };
    case "x":
      return { kind: "end", payload: body };
    case TOKEN:
      return { kind: "token-request" };
    case "q":
      return { kind: "pong" };
    default:
      return { kind: "unknown" };
  }
}

/** Returns the number of the message whose handler failed, if `status` names one. */
export function parseFailedNumber({ code, reason }: CloseStatus): number | undefined {
  const match = code === CLOSE_HANDLER_FAILED ? /^frame (\d+):/.exec(reason) : null;
  return match ? Number(match[1]) : undefined;
}

export function isApplicationCode(code: number): boolean {
  return Number.isInteger(code) && code >= 3000 && code <= 4999;
}

export function isRetryableCode(code: number): boolean {
  return RETRYABLE_CLOSE_CODES.includes(code);
}

/** Throws unless a browser can send the status. */
export function validateCloseStatus({ code, reason }: CloseStatus): void {
  if (code !== CLOSE_NORMAL && !isApplicationCode(code)) {
    throw new RangeError(`code is ${code}; expected 1000, or 3000 to 4999`);
  }
  const reasonSize = measureUtf8Size(reason);
  if (reasonSize > MAX_CLOSE_REASON_SIZE) {
    throw new RangeError(`reason has ${reasonSize} bytes; the maximum is ${MAX_CLOSE_REASON_SIZE}`);
  }
}

/** Whether `status` ends a connection whose socket has moved to another. */
export function isTransferredClose({ code, reason }: CloseStatus): boolean {
  return code === 1013 && reason === "session transferred";
}
