import type { Storage } from "@roomd/server";
import type { SerializedSchema } from "@tldraw/store";
import { DEFAULT_INITIAL_SNAPSHOT, type TLSyncStorage, type TLSyncStorageTransaction, type TLSyncStorageTransactionCallback } from "@tldraw/sync-core";
import type { TLRecord } from "@tldraw/tlschema";

// The keys. Each value is JSON.
const clocksKey = "clocks";
const schemaKey = "schema";
const recordPrefix = "record/"; // + ID: a StoredRecord
const tombstonePrefix = "tombstone/"; // + ID: the clock of the deletion
const rangePrefix = "range/"; // + the first clock of an earlier range: its last clock

/** Above this many tombstones and ranges, all are dropped, and a client that was offline meanwhile gets the whole document. */
const maxTombstoneCount = 5000;

type StoredRecord = [clock: number, record: TLRecord];

const maxClockJump = 2 ** 28;
const getRangeKey = (clock: number) => rangePrefix + String(clock).padStart(16, "0");

/**
 * Each instance that edits the document starts a range of clocks, a random distance after the previous one.
 * A clock outside those ranges is from a history that a restore or a deletion has replaced, so its client gets the whole document.
 *
 * For example, a page saw clock 12, and the room is restored to clock 10. Its next edits get clocks from 70,001 on, and not 11 and 12.
 */
interface Clocks {
  document: number;
  /** The first clock of the range that ends at document. Without it, that is historyStart. */
  rangeStart?: number;
  /** The tombstones have every deletion after this clock. */
  historyStart: number;
  tombstoneCount: number;
}

/** Gets the JSON of a network diff's members, and returns the records that stand for them. */
type RecordEncoder = (members: string) => Record<string, TLRecord>;

/** One of tldraw's transactions. It can fail while the turn continues, so it can undo its writes. */
class Transaction implements TLSyncStorageTransaction<TLRecord> {
  readonly clocks: Clocks;
  didChange = false;
  readonly #previousValues = new Map<string, string | undefined>();

  constructor(
    private readonly storage: Storage,
    private readonly startsRange = false,
    private readonly encodeRecords?: RecordEncoder,
  ) {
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
    if (!this.didChange && this.startsRange) this.#startRange();
    else if (!this.didChange) this.clocks.document++;
    this.didChange = true;
    return this.clocks.document;
  }

  #startRange() {
    const { clocks } = this;
    this.#writeValue(getRangeKey(clocks.rangeStart ?? clocks.historyStart), clocks.document);
    clocks.tombstoneCount++;
    clocks.rangeStart = clocks.document += 1 + (crypto.getRandomValues(new Uint32Array(1))[0] % maxClockJump);
  }

  #isInHistory(clock: number) {
    if (clock < this.clocks.historyStart) return false;
    if (clock >= (this.clocks.rangeStart ?? 0)) return clock <= this.clocks.document;
    const [range] = this.storage.listText({ prefix: rangePrefix, end: getRangeKey(clock + 1), reverse: true, limit: 1 });
    return range !== undefined && clock <= Number(range.value);
  }

  *#listValues<Value>(prefix: string): Generator<[string, Value]> {
    for (const { key, value } of this.storage.listText({ prefix })) yield [key.slice(prefix.length), JSON.parse(value) as Value];
  }

  commit() {
    if (this.clocks.tombstoneCount > maxTombstoneCount) {
      this.storage.deleteRange({ prefix: tombstonePrefix });
      this.storage.deleteRange({ prefix: rangePrefix });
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

  #listRecordTexts(sinceClock: number) {
    const records: [id: string, text: string][] = [];
    for (const { key, value } of this.storage.listText({ prefix: recordPrefix })) {
      const commaIndex = value.indexOf(",");
      if (Number(value.slice(1, commaIndex)) > sinceClock) records.push([key.slice(recordPrefix.length), value.slice(commaIndex + 1, -1)]);
    }
    return records;
  }

  getChangesSince(sinceClock: number) {
    if (sinceClock === this.clocks.document) return undefined;
    const wipeAll = !this.#isInHistory(sinceClock);
    const records = this.#listRecordTexts(wipeAll ? -1 : sinceClock);
    const puts =
      this.encodeRecords && records.length > 0
        ? this.encodeRecords(records.map(([id, text]) => `${JSON.stringify(id)}:["put",${text}]`).join())
        : Object.fromEntries(records.map(([id, text]) => [id, JSON.parse(text) as TLRecord]));
    const tombstones = wipeAll ? [] : [...this.#listValues<number>(tombstonePrefix)];
    return { diff: { puts, deletes: tombstones.filter(([, clock]) => clock > sinceClock).map(([id]) => id) }, wipeAll };
  }
}

/** Keeps a tldraw document in a room's storage, and nothing in memory. */
export class DocumentStorage implements TLSyncStorage<TLRecord> {
  /** While this is set, a list of changes is not parsed. That would take too long for a large drawing. */
  encodeRecords: RecordEncoder | undefined;
  #hasStartedRange = false;

  /** @param getStorage returns the handle of the current turn. */
  constructor(private readonly getStorage: () => Storage) {
    if (getStorage().getText(schemaKey) !== undefined) return;
    this.transaction((transaction) => {
      transaction.setSchema(DEFAULT_INITIAL_SNAPSHOT.schema);
      for (const { state } of DEFAULT_INITIAL_SNAPSHOT.documents) transaction.set(state.id, state);
    });
  }

  transaction<Result>(callback: TLSyncStorageTransactionCallback<TLRecord, Result>) {
    const transaction = new Transaction(this.getStorage(), !this.#hasStartedRange, this.encodeRecords);
    try {
      const result = callback(transaction) as Result;
      transaction.commit();
      this.#hasStartedRange ||= transaction.didChange;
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
