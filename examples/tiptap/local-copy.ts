import { uuidv4 } from "lib0/random";
import { fetchUpdates, IndexeddbPersistence } from "y-indexeddb";
import type * as Y from "yjs";

/**
 * Keeps a document in IndexedDB, so that a reload loses no edit. The tabs of a browser share the copy.
 *
 * A database holds only one lifetime of the document: after a deletion or a restore, the next copy gets another name.
 * A tab that is still offline with the old content therefore cannot make the new copy stale, or discard it.
 */
export class LocalCopy {
  /** Resolves once the document has the stored content. */
  readonly loaded: Promise<unknown>;
  /** For each earlier page whose edits in this copy were not confirmed: its client ID, and its first unconfirmed clock. */
  readonly unsavedClocks = new Map<number, number>();
  #nameKey: string;
  #persistence: IndexeddbPersistence;

  constructor(documentUrl: string, doc: Y.Doc) {
    this.#nameKey = `copy of ${documentUrl}`;
    const name = localStorage.getItem(this.#nameKey) ?? uuidv4();
    localStorage.setItem(this.#nameKey, name);
    this.#persistence = new IndexeddbPersistence(name, doc);
    for (const clientId of this.#listUnsavedClients()) {
      this.unsavedClocks.set(clientId, Number(localStorage.getItem(this.#getUnsavedKey(clientId))));
    }
    this.loaded = this.#persistence.whenSynced.then(({ db }) => {
      db!.addEventListener("versionchange", () => void this.#persistence.destroy()); // Another tab has discarded the copy.
    });
  }

  /** Reports whether `origin` is that of the update which loads the copy. */
  isOrigin(origin: unknown) {
    return origin === this.#persistence;
  }

  /** Tells later pages that the edits of `clientId` from `clock` on are not confirmed. */
  markUnsaved(clientId: number, clock: number) {
    if (!this.#persistence._destroyed) localStorage.setItem(this.#getUnsavedKey(clientId), String(clock));
  }

  markSaved(clientId: number) {
    localStorage.removeItem(this.#getUnsavedKey(clientId));
  }

  /** Adds to the document what other tabs have stored since it was loaded, and reports whether any tab has unconfirmed edits there. */
  async reload() {
    try {
      await fetchUpdates(this.#persistence);
    } catch {
      return false; // The database is gone, as when another tab has loaded and discarded it.
    }
    return this.#listUnsavedClients().length > 0;
  }

  discard() {
    if (localStorage.getItem(this.#nameKey) === this.#persistence.name) localStorage.removeItem(this.#nameKey);
    for (const clientId of this.#listUnsavedClients()) this.markSaved(clientId);
    void this.#persistence.clearData();
  }

  #getUnsavedKey(clientId: number | "") {
    return `${this.#persistence.name} has unsaved edits of ${clientId}`;
  }

  #listUnsavedClients() {
    const prefix = this.#getUnsavedKey("");
    return Object.keys(localStorage).flatMap((key) => (key.startsWith(prefix) ? [Number(key.slice(prefix.length))] : []));
  }
}
