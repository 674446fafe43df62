import type { Handler, RoomRequest, RoomResponse } from "../server/src/index.js";
import { Headers } from "./globals/headers.js";
import { Response } from "./globals/response.js";
import { URLSearchParams } from "./globals/url.js";
import { native, type Pair } from "./native.js";

export type RequestFields = [
  method: string,
  path: string,
  query: string,
  headers: Pair[],
  remoteAddress: string,
  subject: string,
  claims: string,
  body: Uint8Array,
  subprotocol: string,
];

/** Most handlers read few fields, so the costly ones are getters. */
export function createRequest([method, path, query, headers, remoteAddress, subject, claims, body, subprotocol]: RequestFields): RoomRequest {
  let parsedQuery: URLSearchParams | undefined;
  let parsedHeaders: Headers | undefined;
  return {
    method,
    path,
    remoteAddress,
    subject,
    subprotocol,
    body,
    get query() {
      return (parsedQuery ??= new URLSearchParams(query));
    },
    get headers() {
      return (parsedHeaders ??= new Headers(headers));
    },
    get claims() {
      return claims ? (JSON.parse(claims) as Record<string, unknown>) : undefined;
    },
    get text() {
      return native.decodeText(body);
    },
  };
}

const responseKeys = ["status", "headers", "body"];

export function getResponseFields(result: ReturnType<NonNullable<Handler["onRequest"]>>) {
  if (result === undefined) return undefined;
  if (result instanceof Response) return Response.getFields(result);
  if (typeof result !== "object" || Object.keys(result).some((key) => !responseKeys.includes(key))) {
    throw new TypeError(`onRequest must return a Response, or an object with some of the fields ${responseKeys.join(", ")}`);
  }
  const { body, ...init } = result as RoomResponse;
  return Response.getFields(new Response(body, init));
}
