import { createUrlProvider, parseRoomUrl } from "./handshake.js";
import type { Settings, UrlProvider, UrlSource } from "./options.js";
import * as protocol from "./protocol.js";
import type { Token, TokenSource } from "./tokens.js";
import { openTransport } from "./transport.js";
import type { CloseStatus } from "./types.js";

const CONNECTING = 0;

export type ConnectionEvent =
  | { kind: "upgrade-start" | "upgrade-end" }
  | { kind: "message"; data: string | ArrayBuffer }
  | { kind: "error"; error: unknown }
  | { kind: "close"; status: CloseStatus };

/** One connection attempt, and the connection that results from it. */
export class Connection {
  /** The URL without the parameters that the client adds. Set once its provider has returned. */
  url?: string;
  /** Set once the providers have returned. */
  transport?: WebSocket & { terminate?: () => void };
  /** Set once the room has accepted the connection. */
  accepted?: { time: number; maxFrameSize: number; refreshesToken?: boolean; clockOffsetMs: number };
  /** The last result of the token function that its URL or a message has presented. */
  token?: Token;
  /** `Date.now()` at its first message. A replay or a transfer's old output can delay the acceptance. */
  welcomeTime?: number;
  /** Set from a welcome with `replayed` until the replay, before which the connection does not count as accepted. */
  replayWelcome?: protocol.Welcome;
  /** Set from an epoch message until the next data is sent. */
  epochEcho?: string;
  /** Unset once the connection is released. */
  listener?: (event: ConnectionEvent) => void;

  /** `time` is when the socket opened. `clockOffsetMs` is NaN if the welcome lacks the gateway's time. */
  markAccepted(welcome: protocol.Welcome, time: number): void {
    const clockOffsetMs = (welcome.time_ms ?? NaN) - (this.welcomeTime ?? NaN);
    this.accepted = { time, maxFrameSize: welcome.max_frame_size, refreshesToken: welcome.refreshes_token, clockOffsetMs };
  }

  /** Ends the connection or the attempt, which then reports no event. Without `status`, it may be aborted. */
  release(status?: CloseStatus): void {
    if (!this.listener) return;
    this.listener = undefined;
    if (status) this.transport?.close(status.code, status.reason);
    // With "ws", close would keep the process alive for 30 seconds if the peer is silent.
    else if (this.transport?.terminate) this.transport.terminate();
    else this.transport?.close();
  }
}

/** What an attempt continues: nothing, a session, or with `ticket` or `cursor` also that session's socket. */
export interface DialTarget {
  sessionId?: string;
  ticket?: string;
  cursor?: string;
}

/** Opens a socket's connections. It numbers every attempt, so that a room can refuse one that arrives late. */
export class Dialer {
  readonly #provideUrl: UrlProvider;
  readonly #protocols: string[];
  readonly #settings: Settings;
  readonly #tokens?: TokenSource;
  #attemptCount = 0;

  constructor(url: UrlSource, protocols: string[], settings: Settings, tokens?: TokenSource) {
    this.#protocols = protocols;
    this.#provideUrl = createUrlProvider(url);
    this.#settings = settings;
    this.#tokens = tokens;
  }

  /** Calls `listener` only after returning. A failed provider is reported as an error and a close. */
  openConnection(target: DialTarget, listener: (event: ConnectionEvent) => void): Connection {
    const connection = Object.assign(new Connection(), { listener });
    this.#openTransport(connection, target).catch((error: unknown) => {
      connection.listener?.({ kind: "error", error });
      connection.listener?.({ kind: "close", status: { code: protocol.CLOSE_ABNORMAL, reason: String(error) } });
    });
    return connection;
  }

  async #buildUrl(connection: Connection, { sessionId, ticket, cursor }: DialTarget): Promise<string> {
    const attemptIndex = this.#attemptCount++;
    const source = this.#provideUrl(attemptIndex);
    const url = parseRoomUrl(source instanceof URL ? source : await source);
    connection.url = url.href;
    if (this.#tokens) connection.token = await this.#tokens.fetchToken();
    const { token } = this.#settings;
    if (token) setParameter(url, protocol.TOKEN_PARAMETER, typeof token === "string" ? token : (connection.token as Token).text);
    setParameter(url, protocol.ATTEMPT_PARAMETER, String(attemptIndex + 1));
    const features = this.#tokens ? `${protocol.FEATURES},${protocol.REFRESH_FEATURE}` : protocol.FEATURES;
    setParameter(url, protocol.FEATURES_PARAMETER, features);
    if (sessionId) setParameter(url, protocol.SESSION_PARAMETER, sessionId);
    if (ticket) setParameter(url, protocol.TRANSFER_PARAMETER, ticket);
    if (cursor) setParameter(url, protocol.CURSOR_PARAMETER, cursor);
    return url.href;
  }

  async #openTransport(connection: Connection, target: DialTarget): Promise<void> {
    const url = await this.#buildUrl(connection, target);
    if (!connection.listener) return;
    const transport = (connection.transport = openTransport(this.#settings.WebSocket, url, this.#protocols));
    transport.binaryType = "arraybuffer";
    transport.onopen = () => connection.listener?.({ kind: "upgrade-end" });
    transport.onmessage = ({ data }: MessageEvent<string | ArrayBuffer>) => {
      connection.welcomeTime ??= Date.now();
      connection.listener?.({ kind: "message", data });
    };
    transport.onerror = (event) => {
      const error = "error" in event ? event.error : new Error("the WebSocket connection failed");
      connection.listener?.({ kind: "error", error });
      // After a failed upgrade, the WebSocket of Node 22 stays CONNECTING and never fires "close".
      if (transport.readyState === CONNECTING) connection.listener?.({ kind: "close", status: { code: protocol.CLOSE_ABNORMAL, reason: "" } });
    };
    transport.onclose = ({ code, reason }) => connection.listener?.({ kind: "close", status: { code, reason } });
    connection.listener({ kind: "upgrade-start" });
  }
}

/** Unlike `searchParams.set`, this keeps the encoding of the application's parameters, which the room can read. */
function setParameter(url: URL, name: string, value: string): void {
  if (url.searchParams.has(name)) url.searchParams.delete(name);
  url.search += `${url.search ? "&" : ""}${name}=${encodeURIComponent(value)}`;
}
