import type { Storage } from "@roomd/server";
import type { SerializedSchema } from "@tldraw/store";
import { DEFAULT_INITIAL_SNAPSHOT, type TLSyncStorage, type TLSyncStorageTransaction, type TLSyncStorageTransactionCallback } from "@tldraw/sync-core";
import type { TLRecord } from "@tldraw/tlschema";

// The keys. Each value is JSON.
const clocksKey = "clocks";
const schemaKey = "schema";
const recordPrefix = "record/"; // + ID: a StoredRecord
const tombstonePrefix = "tombstone/"; // + ID: the clock of the deletion

/** Above this, all tombstones are dropped, and a client that was offline meanwhile gets the whole document. */
const maxTombstoneCount = 5000;

type StoredRecord = [clock: number, record: TLRecord];

interface Clocks {
  document: number;
  /** The tombstones have every deletion after this clock. */
  historyStart: number;
  tombstoneCount: number;
}

/** One of tldraw's transactions. It can fail while the turn continues, so it can undo its writes. */
class Transaction implements TLSyncStorageTransaction<TLRecord> {
  readonly clocks: Clocks;
  didChange = false;
  readonly #previousValues = new Map<string, string | undefined>();

  constructor(private readonly storage: Storage) {
    this.clocks = this.#readValue<Clocks>(clocksKey) ?? { document: 0, historyStart: 0, tombstoneCount: 0 };
  }

  #readValue<Value>(key: string) {
    const text = this.storage.getText(key);
    return text === undefined ? undefined : (JSON.parse(text) as Value);
  }

  /** Deletes the key if value is undefined, and reports whether it existed. */
  #writeValue(key: string, value: unknown) {
    const previous = this.storage.getText(key);
    if (!this.#previousValues.has(key)) this.#previousValues.set(key, previous);
    if (value !== undefined) this.storage.put(key, JSON.stringify(value));
    else if (previous !== undefined) this.storage.delete(key);
    return previous !== undefined;
  }

  #advanceClock() {
    if (!this.didChange) this.clocks.document++;
    this.didChange = true;
    return this.clocks.document;
  }

  *#listValues<Value>(prefix: string): Generator<[string, Value]> {
    for (const { key, value } of this.storage.listText({ prefix })) yield [key.slice(prefix.length), JSON.parse(value) as Value];
  }

  commit() {
    if (this.clocks.tombstoneCount > maxTombstoneCount) {
      this.storage.deleteRange({ prefix: tombstonePrefix });
      Object.assign(this.clocks, { historyStart: this.clocks.document, tombstoneCount: 0 });
    }
    if (this.didChange) this.storage.put(clocksKey, JSON.stringify(this.clocks));
  }

  rollBack() {
    for (const [key, value] of this.#previousValues) {
      if (value === undefined) this.storage.delete(key);
      else this.storage.put(key, value);
    }
  }

  getClock() {
    return this.clocks.document;
  }

  get(id: string) {
    return this.#readValue<StoredRecord>(recordPrefix + id)?.[1];
  }

  set(id: string, record: TLRecord) {
    this.#writeValue(recordPrefix + id, [this.#advanceClock(), record]);
    if (this.#writeValue(tombstonePrefix + id, undefined)) this.clocks.tombstoneCount--;
  }

  delete(id: string) {
    if (!this.#writeValue(recordPrefix + id, undefined)) return;
    this.#writeValue(tombstonePrefix + id, this.#advanceClock());
    this.clocks.tombstoneCount++;
  }

  *entries(): Generator<[string, TLRecord]> {
    for (const [id, [, record]] of this.#listValues<StoredRecord>(recordPrefix)) yield [id, record];
  }

  *keys() {
    for (const [id] of this.entries()) yield id;
  }

  *values() {
    for (const [, record] of this.entries()) yield record;
  }

  getSchema() {
    return this.#readValue<SerializedSchema>(schemaKey)!;
  }

  setSchema(schema: SerializedSchema) {
    this.#writeValue(schemaKey, schema);
  }

  getChangesSince(sinceClock: number) {
    if (sinceClock === this.clocks.document) return undefined;
    // A client is ahead of a room that was restored from a backup.
    const wipeAll = sinceClock < this.clocks.historyStart || sinceClock > this.clocks.document;
    const puts: Record<string, TLRecord> = {};
    for (const [id, [clock, record]] of this.#listValues<StoredRecord>(recordPrefix)) {
      if (wipeAll || clock > sinceClock) puts[id] = record;
    }
    const tombstones = wipeAll ? [] : [...this.#listValues<number>(tombstonePrefix)];
    return { diff: { puts, deletes: tombstones.filter(([, clock]) => clock > sinceClock).map(([id]) => id) }, wipeAll };
  }
}

/** Keeps a tldraw document in a room's storage, and nothing in memory. */
export class DocumentStorage implements TLSyncStorage<TLRecord> {
  /** @param getStorage returns the handle of the current turn. */
  constructor(private readonly getStorage: () => Storage) {
    if (getStorage().getText(schemaKey) !== undefined) return;
    this.transaction((transaction) => {
      transaction.setSchema(DEFAULT_INITIAL_SNAPSHOT.schema);
      for (const { state } of DEFAULT_INITIAL_SNAPSHOT.documents) transaction.set(state.id, state);
    });
  }

  transaction<Result>(callback: TLSyncStorageTransactionCallback<TLRecord, Result>) {
    const transaction = new Transaction(this.getStorage());
    try {
      const result = callback(transaction) as Result;
      transaction.commit();
      return { documentClock: transaction.getClock(), didChange: transaction.didChange, result };
    } catch (error) {
      transaction.rollBack();
      throw error;
    }
  }

  getClock() {
    return new Transaction(this.getStorage()).getClock();
  }

  /** Only the sync room changes the document, and it broadcasts its own changes. */
  onChange() {
    return () => {};
  }
}
