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

/** Applies the specifiers of a first string, such as %s. */
function formatValues([first, ...values]: unknown[]) {
  const replaceSpecifier = (specifier: string) => {
    if (specifier === "%%" || values.length === 0) return specifier === "%%" ? "%" : specifier;
    const text = formatValue(values.shift());
    return specifier === "%c" ? "" : text;
  };
  const text = typeof first === "string" && values.length > 0 ? first.replace(/%[%sdifoOjc]/g, replaceSpecifier) : formatValue(first);
  return [text, ...values.map(formatValue)].join(" ");
}

/** level is that of Go's log/slog. */
const createMethod =
  (level: number) =>
  (...values: unknown[]) =>
    native.writeLog(level, values.length === 0 ? "" : formatValues(values));

const log = createMethod(0);
const logLabel = (...values: unknown[]) => (values.length > 0 ? log(...values) : undefined);

// Like module variables, these are shared by the rooms of a runtime.
const counts = new Map<string, number>();
const startTimes = new Map<string, number>();

export const console = {
  trace: createMethod(-4),
  debug: createMethod(-4),
  log,
  info: log,
  dir: (value: unknown) => log(value),
  dirxml: log,
  table: (value: unknown) => log(value),
  group: logLabel,
  groupCollapsed: logLabel,
  groupEnd() {},
  clear() {},
  warn: createMethod(4),
  error: createMethod(8),
  assert(condition: unknown, ...values: unknown[]) {
    if (!condition) console.error("Assertion failed:", ...values);
  },
  count(label = "default") {
    counts.set(label, (counts.get(label) ?? 0) + 1);
    log("%s:", label, counts.get(label));
  },
  countReset: (label = "default") => void counts.delete(label),
  time: (label = "default") => void startTimes.set(label, native.readClock()),
  timeLog(label = "default", ...values: unknown[]) {
    const startTime = startTimes.get(label);
    if (startTime === undefined) console.warn("no timer has the label", label);
    else log("%s: %s ms", label, (native.readClock() - startTime).toFixed(3), ...values);
  },
  timeEnd(label = "default") {
    console.timeLog(label);
    startTimes.delete(label);
  },
};
