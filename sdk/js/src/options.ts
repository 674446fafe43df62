import type { CloseStatus, Url } from "./types.js";

/**
 * The room's URL, its URLs on several gateways, or a function that returns the URL for a connection attempt.
 * All must name the same room.
 */
export type UrlSource = Url | readonly Url[] | UrlProvider;
export type UrlProvider = (attemptIndex: number) => Url | Promise<Url>;

/** The standard `WebSocket` class, or a compatible one such as that of the package `ws`. */
export type WebSocketConstructor = new (url: string, protocols: string[]) => unknown;

export interface RoomSocketOptions {
  /** Default: the global `WebSocket`, which Node 20 lacks. */
  WebSocket?: WebSocketConstructor;
  /** The query parameter `token`. A function is called for each attempt, also for those of a transfer, and before a token expires. */
  token?: string | (() => string | Promise<string>);
  /** Decides whether to reconnect after an application's close code, 3000 to 4999. Default: never. */
  shouldReconnect?: (status: CloseStatus) => boolean;
  /** The limit on unacknowledged bytes. Each message counts 128 more than its size. Default: 16 MiB. */
  maxBufferedBytes?: number;
  /** The upper bound of the first reconnect delay. It doubles with each attempt. Default: 250. */
  initialBackoffMs?: number;
  /** The upper bound of any reconnect delay. Default: 15,000. */
  maxBackoffMs?: number;
  /** How long a connection must stay open to reset the backoff. Default: 10,000. */
  stableDurationMs?: number;
  /** The time limit of an attempt, from calling the providers to the room's welcome. Default: 25,000. */
  connectTimeoutMs?: number;
  /** The silence that ends a connection. A ping is sent after half of it. Default: 30,000. */
  livenessTimeoutMs?: number;
}

const DEFAULT_LIMITS = {
  maxBufferedBytes: 16 << 20,
  initialBackoffMs: 250,
  maxBackoffMs: 15_000,
  stableDurationMs: 10_000,
  connectTimeoutMs: 25_000,
  livenessTimeoutMs: 30_000,
};

/** Timers with a longer delay fire immediately. */
const MAX_LIMIT = 2 ** 31 - 1;

export type Settings = RoomSocketOptions & typeof DEFAULT_LIMITS & { WebSocket: WebSocketConstructor };

export function resolveOptions(options: RoomSocketOptions): Settings {
  const limits = { ...DEFAULT_LIMITS };
  for (const name of Object.keys(limits) as (keyof typeof limits)[]) {
    const value = options[name] ?? limits[name];
    if (!(value > 0 && value <= MAX_LIMIT)) {
      throw new RangeError(`options.${name} is ${value}; expected a number above 0, up to ${MAX_LIMIT}`);
    }
    limits[name] = value;
  }
  const WebSocket = options.WebSocket ?? globalThis.WebSocket;
  if (!WebSocket) {
    throw new TypeError('options.WebSocket is required without a global WebSocket; pass that of the package "ws"');
  }
  return { ...options, ...limits, WebSocket };
}
