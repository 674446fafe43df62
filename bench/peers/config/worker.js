/* global Response, URL, WebSocketPair */

// A Durable Object per room. The output gate holds each broadcast until its write is synced.
export class Room {
  constructor(state) {
    this.state = state;
    this.sockets = state.getWebSockets();
    state.storage.sql.exec("CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value TEXT) WITHOUT ROWID");
  }

  fetch() {
    const [client, server] = Object.values(new WebSocketPair());
    this.state.acceptWebSocket(server);
    this.sockets.push(server);
    return new Response(null, { status: 101, webSocket: client });
  }

  webSocketMessage(_sender, message) {
    const keySize = message.indexOf('"');
    this.state.storage.sql.exec("INSERT OR REPLACE INTO entries VALUES (?, ?)", message.slice(0, keySize), message.slice(keySize));
    for (const socket of this.sockets) socket.send(message);
  }

  webSocketClose(closed) {
    this.sockets = this.sockets.filter((socket) => socket !== closed);
  }
}

export default {
  fetch: (request, env) => env.rooms.getByName(new URL(request.url).pathname).fetch(request),
};
