import { native } from "../native.js";
import { createNamedError } from "./errors.js";

export function viewBytes(data: ArrayBuffer | ArrayBufferView): Uint8Array {
  if (ArrayBuffer.isView(data)) return new Uint8Array(data.buffer, data.byteOffset, data.byteLength);
  if (data instanceof ArrayBuffer) return new Uint8Array(data);
  throw new TypeError("expected an ArrayBuffer or a view of one");
}

export function joinBytes(chunks: Uint8Array[]): Uint8Array {
  const joined = new Uint8Array(chunks.reduce((size, chunk) => size + chunk.length, 0));
  chunks.reduce((offset, chunk) => (joined.set(chunk, offset), offset + chunk.length), 0);
  return joined;
}

const isContinuationByte = (byte: number) => (byte & 0xc0) === 0x80;

/** Returns the length of the prefix that ends with a whole character. */
function findCharacterBoundary(bytes: Uint8Array) {
  for (let size = 1; size <= Math.min(3, bytes.length); size++) {
    const byte = bytes[bytes.length - size]!;
    if (!isContinuationByte(byte)) return size < (byte >= 0xf0 ? 4 : byte >= 0xe0 ? 3 : byte >= 0xc0 ? 2 : 1) ? bytes.length - size : bytes.length;
  }
  return bytes.length;
}

export class TextEncoder {
  readonly encoding = "utf-8";

  encode(text = "") {
    return native.encodeText(String(text));
  }

  encodeInto(text: string, destination: Uint8Array) {
    const prefix = this.encode(text).subarray(0, destination.length);
    const bytes = prefix.subarray(0, findCharacterBoundary(prefix));
    destination.set(bytes);
    return { read: native.decodeText(bytes).length, written: bytes.length };
  }
}

export class TextDecoder {
  readonly encoding = "utf-8";
  readonly fatal: boolean;
  readonly ignoreBOM: boolean;
  #remainder: Uint8Array | undefined;
  #isAtStart = true;

  constructor(label = "utf-8", { fatal = false, ignoreBOM = false } = {}) {
    if (!/^utf-?8$/i.test(label.trim())) throw new RangeError(`the encoding "${label}" is not supported; expected utf-8`);
    this.fatal = fatal;
    this.ignoreBOM = ignoreBOM;
  }

  decode(data: ArrayBuffer | ArrayBufferView = new Uint8Array(), { stream = false } = {}) {
    const bytes = this.#remainder ? joinBytes([this.#remainder, viewBytes(data)]) : viewBytes(data);
    const length = stream ? findCharacterBoundary(bytes) : bytes.length;
    this.#remainder = length < bytes.length ? bytes.slice(length) : undefined;
    const text = this.fatal ? native.decodeValidText(bytes.subarray(0, length)) : native.decodeText(bytes.subarray(0, length));
    if (text === undefined) throw new TypeError("the data is not valid UTF-8");
    const hasMark = this.#isAtStart && !this.ignoreBOM && text.startsWith("\ufeff");
    this.#isAtStart = !stream || (this.#isAtStart && text === "");
    return hasMark ? text.slice(1) : text;
  }
}

export function btoa(text: string) {
  const encoded = native.encodeBase64(String(text));
  if (encoded === undefined) throw createNamedError("InvalidCharacterError", "btoa accepts only the characters U+0000 to U+00FF");
  return encoded;
}

export function atob(text: string) {
  const decoded = native.decodeBase64(String(text));
  if (decoded === undefined) throw createNamedError("InvalidCharacterError", "the text is not valid base64");
  return decoded;
}
