import { native, type Pair } from "../native.js";
import { runOperation } from "../operations.js";
import type { AbortSignal } from "./abort.js";
import { Headers } from "./headers.js";
import type { PairsInit } from "./pairs.js";
import { BodyStream, encodeBody, Response, type BodyInit } from "./response.js";
import { URL } from "./url.js";

interface RequestInit {
  method?: string;
  headers?: PairsInit;
  body?: BodyInit;
  redirect?: "follow" | "manual" | "error";
  signal?: AbortSignal | null;
}

export async function fetch(input: string | URL, { method = "GET", headers: headersInit, body, redirect = "follow", signal }: RequestInit = {}) {
  signal?.throwIfAborted();
  if (!["follow", "manual", "error"].includes(redirect)) throw new TypeError(`redirect is "${redirect}"; expected follow, manual or error`);
  const headers = new Headers(headersInit);
  const content = encodeBody(body, headers);
  let responseId = 0;
  let isFinished = false;
  const closeResponse = () => {
    signal?.removeEventListener("abort", closeResponse);
    native.closeResponse(responseId);
  };
  const throwFailure = (error: Error): never => {
    signal?.throwIfAborted();
    throw new TypeError(`fetch failed: ${error.message}`);
  };
  const readNextChunk = async () => {
    if (isFinished) return undefined;
    const chunk = await runOperation<Uint8Array | undefined>((id) => native.readResponse(id, responseId)).catch(throwFailure);
    if (chunk === undefined) await cancel();
    return chunk;
  };
  // Reads run one after another, so that several unfinished ones get the chunks in order.
  let lastRead: Promise<Uint8Array | undefined> = Promise.resolve(undefined);
  const readChunk = () => (lastRead = lastRead.then(readNextChunk));
  const cancel = () => {
    isFinished = true;
    return Promise.resolve(closeResponse());
  };

  const [status, statusText, pairs, url, redirected] = await runOperation<[number, string, Pair[], string, boolean]>((id) => {
    responseId = id;
    native.startFetch(id, new URL(input).href, method.toUpperCase(), [...headers], content, redirect);
    signal?.addEventListener("abort", closeResponse);
  }).catch(throwFailure);
  return Object.assign(new Response(new BodyStream(readChunk, cancel), { status, statusText, headers: pairs }), { url, redirected });
}
