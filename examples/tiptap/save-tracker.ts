import * as decoding from "lib0/decoding";
import * as encoding from "lib0/encoding";
import { messageYjsSyncStep1, messageYjsSyncStep2, writeSyncStep1 } from "y-protocols/sync";
import { messageSync, type WebsocketProvider } from "y-websocket";
import * as Y from "yjs";
import type { LocalCopy } from "./local-copy.js";

/** The minimum time between two requests. Each makes both sides send the document's deleted ranges. */
const REQUEST_INTERVAL_MS = 1000;

/** Calls `listener` with each update or SyncStep2 from the server, after `provider` has applied it. */
export function addUpdateListener(provider: WebsocketProvider, listener: (update: Uint8Array, isSyncStep2: boolean) => void) {
  provider.on("status", ({ status }) => {
    if (status !== "connected") return;
    const socket = provider.ws!;
    socket.addEventListener("message", ({ data }: MessageEvent<ArrayBuffer>) => {
      const decoder = decoding.createDecoder(new Uint8Array(data));
      if (socket !== provider.ws || decoding.readVarUint(decoder) !== messageSync) return;
      const syncType = decoding.readVarUint(decoder);
      if (syncType !== messageYjsSyncStep1) listener(decoding.readVarUint8Array(decoder), syncType === messageYjsSyncStep2);
    });
  });
}

/**
 * Finds out which edits of this page and of its local copy are committed. y-websocket has no acknowledgments, and an open socket proves
 * nothing. However, a room handles a socket's messages in order and answers only after its commit, so its answer to a
 * state vector (SyncStep1) confirms every edit that was sent before that request.
 */
export class SaveTracker {
  /** The insertions of this page whose clock is below this one are committed. */
  #savedClock = 0;
  #provider: WebsocketProvider;
  #localCopy: LocalCopy;
  /** The unconfirmed edits of earlier pages count as the first edit. */
  #editCount: number;
  #savedEditCount = 0;
  /** What the answer to the outstanding request will confirm. */
  #request?: { editCount: number; clock: number };
  #intervalTimer?: number;
  #hasCompletedHandshake = false;

  /** Calls `onChange` after each edit and each confirmation. */
  constructor(provider: WebsocketProvider, localCopy: LocalCopy, onChange: (event: "edit" | "confirmation") => void) {
    this.#provider = provider;
    this.#localCopy = localCopy;
    this.#editCount = Math.min(localCopy.unsavedClocks.size, 1);
    provider.doc.on("update", (_update, origin) => {
      if (origin === provider || localCopy.isOrigin(origin)) return;
      this.#editCount++;
      this.#updateLocalCopy();
      this.#requestConfirmation();
      onChange("edit");
    });
    provider.on("connection-close", () => {
      this.#request = undefined;
      this.#hasCompletedHandshake = false;
    });
    // The handshake's SyncStep2 answers no request. The provider has sent its offline edits by then.
    addUpdateListener(provider, (_update, isSyncStep2) => {
      if (!isSyncStep2) return;
      this.#hasCompletedHandshake = true;
      if (this.#request) {
        if (this.#savedEditCount === 0) localCopy.unsavedClocks.forEach((_clock, clientId) => localCopy.markSaved(clientId));
        this.#savedEditCount = this.#request.editCount;
        this.#savedClock = this.#request.clock;
        this.#request = undefined;
        this.#updateLocalCopy();
        onChange("confirmation");
      }
      this.#requestConfirmation();
    });
  }

  get hasUnsavedEdits() {
    return this.#savedEditCount < this.#editCount;
  }

  /** Reports whether this page has typed the operation with `id`, or has found it unconfirmed in its local copy. */
  isOwn({ client }: Y.ID) {
    return client === this.#provider.doc.clientID || this.#localCopy.unsavedClocks.has(client);
  }

  isUnconfirmed({ client, clock }: Y.ID) {
    if (client === this.#provider.doc.clientID) return clock >= this.#savedClock;
    return this.#savedEditCount === 0 && clock >= (this.#localCopy.unsavedClocks.get(client) ?? Infinity);
  }

  #updateLocalCopy() {
    const { clientID } = this.#provider.doc;
    if (this.hasUnsavedEdits) this.#localCopy.markUnsaved(clientID, this.#savedClock);
    else this.#localCopy.markSaved(clientID);
  }

  #requestConfirmation() {
    const { doc, ws } = this.#provider;
    if (!this.hasUnsavedEdits || !this.#hasCompletedHandshake || !ws || this.#request || this.#intervalTimer) return;
    this.#request = { editCount: this.#editCount, clock: Y.getState(doc.store, doc.clientID) };
    const encoder = encoding.createEncoder();
    encoding.writeVarUint(encoder, messageSync);
    writeSyncStep1(encoder, doc);
    ws.send(encoding.toUint8Array(encoder));
    this.#intervalTimer = window.setTimeout(() => {
      this.#intervalTimer = undefined;
      this.#requestConfirmation();
    }, REQUEST_INTERVAL_MS);
  }
}
