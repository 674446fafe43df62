import type { Data, Entry, Frame, Range, Storage } from "../server/src/index.js";
import { native, type Batch, type Handle, type RangeFields } from "./native.js";

const firstBatchSize = 16;
const maxBatchSize = 1024;

/** Counts the calls that may change a listing, so that a loop does not continue with a batch from before its own write. */
let writeCount = 0;
export const recordWrite = () => void writeCount++;

const rangeKeys = ["prefix", "start", "end", "reverse", "limit"];

/** A misspelled field would select every key, and deleteRange would then delete them all. */
function getFields(range: Range): RangeFields {
  if (typeof range !== "object" || Object.keys(range).some((key) => !rangeKeys.includes(key))) {
    throw new TypeError(`expected a range, which is an object with some of the fields ${rangeKeys.join(", ")}`);
  }
  return [range.prefix ?? "", range.start ?? "", range.end ?? "", range.reverse ?? false];
}

/** Yields an element for each width fields of the batches. The first of those is the key. */
export function* iterateRange<Field, Element>(
  range: Range,
  width: number,
  readBatch: (range: RangeFields, maxCount: number) => Batch<Field>,
  createElement: (fields: Field[], index: number) => Element,
): Generator<Element, void> {
  const bounds = getFields(range);
  let remainingCount = range.limit ?? Infinity;
  let batchSize = firstBatchSize;
  while (remainingCount > 0) {
    const batchWriteCount = writeCount;
    const [fields, mayContinue] = readBatch(bounds, Math.min(batchSize, remainingCount));
    let index = 0;
    for (; index < fields.length && writeCount === batchWriteCount; index += width) {
      yield createElement(fields, index);
    }
    const isCurrent = writeCount === batchWriteCount;
    if (index === 0 || (isCurrent && !mayContinue)) return;
    const lastKey = fields[index - width] as string;
    if (!range.reverse) bounds[1] = lastKey + "\0";
    else if (lastKey === "") return;
    else bounds[2] = lastKey;
    remainingCount -= index / width;
    batchSize = isCurrent ? Math.min(2 * batchSize, maxBatchSize) : 1;
  }
}

export class StorageHandle implements Storage {
  readonly #object: Handle;

  constructor(object: Handle) {
    this.#object = object;
  }

  get(key: string) {
    return native.get(this.#object, key, false) as Uint8Array | undefined;
  }

  getText(key: string) {
    return native.get(this.#object, key, true) as string | undefined;
  }

  put(key: string, value: Data) {
    writeCount++;
    native.put(this.#object, key, value);
  }

  delete(key: string) {
    writeCount++;
    native.deleteKey(this.#object, key);
  }

  deleteRange(range: Range) {
    if (range.limit !== undefined) throw new TypeError("deleteRange expects a range without a limit");
    writeCount++;
    native.deleteRange(this.#object, ...getFields(range));
  }

  list(range: Range = {}) {
    return this.#listEntries<Uint8Array>(range, false);
  }

  listText(range: Range = {}) {
    return this.#listEntries<string>(range, true);
  }

  #listEntries<Value extends Frame>(range: Range, isText: boolean) {
    return iterateRange(
      range,
      2,
      (bounds, maxCount) => native.listEntries(this.#object, ...bounds, maxCount, isText),
      (fields, index): Entry<Value> => ({ key: fields[index] as string, value: fields[index + 1] as Value }),
    );
  }
}
