import { native, type Pair } from "../native.js";
import { joinBytes, TextDecoder, viewBytes } from "./encoding.js";
import { Headers } from "./headers.js";
import type { PairsInit } from "./pairs.js";
import { URLSearchParams } from "./url.js";

export type BodyInit = string | URLSearchParams | ArrayBuffer | ArrayBufferView | null | undefined;

interface ResponseInit {
  status?: number;
  statusText?: string;
  headers?: PairsInit;
}

/** Also gives headers the body's standard type, unless they have one. */
export function encodeBody(body: BodyInit, headers: Headers): string | Uint8Array {
  if (body === null || body === undefined) return "";
  if (typeof body !== "string" && !(body instanceof URLSearchParams)) return viewBytes(body).slice();
  const type = typeof body === "string" ? "text/plain" : "application/x-www-form-urlencoded";
  if (!headers.has("content-type")) headers.set("content-type", `${type};charset=UTF-8`);
  return body.toString();
}

/** The part of ReadableStream that reading a response needs. */
export class BodyStream {
  isUsed = false;

  /** @param readChunk resolves to undefined at the end. */
  constructor(
    private readonly readChunk: () => Promise<Uint8Array | undefined>,
    readonly cancel: () => Promise<void>,
  ) {}

  getReader() {
    this.isUsed = true;
    const read = async () => {
      const value = await this.readChunk();
      return { value, done: value === undefined };
    };
    return { read, cancel: this.cancel, releaseLock() {} };
  }

  async *[Symbol.asyncIterator]() {
    this.isUsed = true;
    try {
      for (let chunk; (chunk = await this.readChunk()); ) yield chunk;
    } finally {
      await this.cancel();
    }
  }
}

export class Response {
  readonly status: number;
  readonly statusText: string;
  readonly headers: Headers;
  url = "";
  redirected = false;
  #content: string | Uint8Array | BodyStream;

  constructor(body?: BodyInit | BodyStream, { status = 200, statusText = "", headers }: ResponseInit = {}) {
    this.status = status;
    this.statusText = statusText;
    this.headers = new Headers(headers);
    this.#content = body instanceof BodyStream ? body : encodeBody(body, this.headers);
  }

  static json(value: unknown, init: ResponseInit = {}) {
    const headers = new Headers(init.headers);
    if (!headers.has("content-type")) headers.set("content-type", "application/json");
    const text = JSON.stringify(value) as string | undefined;
    if (text === undefined) throw new TypeError(`a value of type ${typeof value} has no JSON form`);
    return new Response(text, { ...init, headers });
  }

  static redirect(url: string, status = 302) {
    return new Response(null, { status, headers: { location: String(url) } });
  }

  static getFields(response: Response): [status: number, headers: Pair[], body: unknown] {
    return [response.status, [...response.headers], response.#content];
  }

  get ok() {
    return this.status >= 200 && this.status < 300;
  }

  get bodyUsed() {
    return this.#content instanceof BodyStream && this.#content.isUsed;
  }

  get body() {
    if (this.#content instanceof BodyStream) return this.#content;
    const chunks = [native.encodeText(this.#content)];
    return (this.#content = new BodyStream(
      () => Promise.resolve(chunks.pop()),
      () => Promise.resolve(),
    ));
  }

  async bytes() {
    if (this.bodyUsed) throw new TypeError("the body has already been read");
    const chunks = [];
    for await (const chunk of this.body) chunks.push(chunk);
    return joinBytes(chunks);
  }

  async arrayBuffer() {
    return (await this.bytes()).buffer;
  }

  async text() {
    return new TextDecoder().decode(await this.bytes());
  }

  async json(): Promise<unknown> {
    return JSON.parse(await this.text());
  }
}
