import { native } from "../native.js";

function replaceValue(_key: string, value: unknown) {
  if (typeof value === "bigint" || value instanceof Error) return String(value);
  return value instanceof Map || value instanceof Set || value instanceof Uint8Array ? [...value] : value;
}

function formatValue(value: unknown): string {
  if (value instanceof Error) return `${String(value)}\n${value.stack ?? ""}`;
  if (typeof value !== "object") return String(value); // eslint-disable-line @typescript-eslint/no-base-to-string -- It is no object.
  try {
    return JSON.stringify(value, replaceValue);
  } catch {
    return "[an object with a cycle]";
  }
}

/** level is that of Go's log/slog. */
const createMethod =
  (level: number) =>
  (...values: unknown[]) =>
    native.writeLog(level, values.map(formatValue).join(" "));

export const console = {
  trace: createMethod(-4),
  debug: createMethod(-4),
  log: createMethod(0),
  info: createMethod(0),
  warn: createMethod(4),
  error: createMethod(8),
  assert(condition: unknown, ...values: unknown[]) {
    if (!condition) console.error("Assertion failed:", ...values);
  },
};
