import type { Step } from "../server/src/index.js";

// These are half of what Step.ConvertValues uses in Go, because JavaScript has a shorter time limit.
const stepSize = 1 << 20;
const entryOverhead = 256;

export function createStep(fromSchema: number, toSchema: number, cursor: string, end: string): Step {
  return {
    fromSchema,
    toSchema,
    cursor,
    end,
    convertValues(storage, prefix, convert) {
      let size = 0;
      for (const entry of storage.list({ prefix, start: cursor, end })) {
        if (size >= stepSize) return entry.key;
        const value = convert(entry);
        storage.put(entry.key, value);
        size += entryOverhead + entry.key.length + Math.max(entry.value.length, typeof value === "string" ? value.length : value.byteLength);
      }
      return "";
    },
  };
}
