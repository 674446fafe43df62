import type { WebSocketConstructor } from "./options.js";

interface Dispatcher {
  dispatch(...parameters: unknown[]): boolean;
}

/** Opens a WebSocket without its library's limits on a message, which are below a room's. */
export function openTransport(WebSocket: WebSocketConstructor, url: string, protocols: string[]): WebSocket {
  const dispatcher = findNodeDispatcher(WebSocket);
  if (dispatcher) {
    const unlimited = { dispatch: dispatcher.dispatch.bind(dispatcher), webSocketOptions: { maxPayloadSize: 0, maxFragments: 0 } };
    return Reflect.construct(WebSocket, [url, { protocols, dispatcher: unlimited }]) as WebSocket;
  }
  // The third argument is for the package ws. A browser ignores it.
  return Reflect.construct(WebSocket, [url, protocols, { maxPayload: 0, maxFragments: 0, maxBufferedChunks: 0 }]) as WebSocket;
}

/**
 * Returns the global dispatcher, which may have a proxy, if `WebSocket` is Node's own and takes its limits from there.
 * Being the global class does not show that, because programs assign other classes to it, which accept no dispatcher.
 */
function findNodeDispatcher(WebSocket: WebSocketConstructor): Dispatcher | undefined {
  const undiciVersion = (globalThis as { process?: { versions?: { undici?: string } } }).process?.versions?.undici;
  if (!undiciVersion || WebSocket !== globalThis.WebSocket || !String(WebSocket).includes("webSocketOptions")) return undefined;
  return Reflect.get(globalThis, Symbol.for(`undici.globalDispatcher.${parseInt(undiciVersion) < 8 ? 1 : 2}`)) as Dispatcher | undefined;
}
