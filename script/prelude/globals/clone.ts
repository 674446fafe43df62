import { createNamedError } from "./errors.js";

const errorTypes: Record<string, ErrorConstructor> = { EvalError, RangeError, ReferenceError, SyntaxError, TypeError, URIError };
const boxedTypes = [Boolean, Number, String, BigInt];
/** The classes whose state is not in properties. Object.prototype.toString names them. */
const opaquePattern = /^\[object (Weak\w+|Promise|Symbol|\w*Generator|\w+ Iterator|FinalizationRegistry|URL\w*|Headers|Response|Abort\w+|Text..coder)]$/;

const refuseValue = (description: string) => createNamedError("DataCloneError", `${description} cannot be cloned`);
const defineField = (target: object, key: string, value: unknown, enumerable = true) =>
  Object.defineProperty(target, key, { value, enumerable, writable: true, configurable: true });

interface ResizableBuffer extends ArrayBuffer {
  resizable: boolean;
  maxByteLength: number;
  transfer(): ArrayBuffer;
}

function cloneBuffer(buffer: ResizableBuffer) {
  const copy = Reflect.construct(ArrayBuffer, [buffer.byteLength, buffer.resizable ? buffer : undefined]) as ArrayBuffer;
  new Uint8Array(copy).set(new Uint8Array(buffer));
  return copy;
}

function cloneValue(value: unknown, copies: Map<unknown, unknown>): unknown {
  if (typeof value === "function" || typeof value === "symbol") throw refuseValue(`a ${typeof value}`);
  if (typeof value !== "object" || value === null) return value;
  if (copies.has(value)) return copies.get(value);
  const addCopy = <Copy>(copy: Copy) => (copies.set(value, copy), copy);
  const cloneFields = (copy: object) => {
    // An assignment to the key "__proto__" would set the prototype.
    for (const [key, field] of Object.entries(value)) {
      if (key === "__proto__") defineField(copy, key, cloneValue(field, copies));
      else (copy as Record<string, unknown>)[key] = cloneValue(field, copies);
    }
    return copy;
  };

  if (Array.isArray(value)) return cloneFields(addCopy(Object.assign([], { length: value.length })));
  if (Reflect.getPrototypeOf(value) === Object.prototype) return cloneFields(addCopy({}));
  if (value instanceof Date) return addCopy(new Date(value));
  if (value instanceof RegExp) return addCopy(new RegExp(value.source, value.flags));
  if (value instanceof ArrayBuffer) return addCopy(cloneBuffer(value as ResizableBuffer));
  if (value instanceof SharedArrayBuffer) return value;
  if (boxedTypes.some((type) => value instanceof type)) return addCopy(Object(value.valueOf()) as unknown);
  if (value instanceof Error) {
    const copy = addCopy(new (Object.hasOwn(errorTypes, value.name) ? errorTypes[value.name]! : Error)(value.message));
    if (Object.hasOwn(value, "cause")) defineField(copy, "cause", cloneValue(value.cause, copies), false);
    return defineField(copy, "stack", value.stack, false);
  }
  const tag = Object.prototype.toString.call(value);
  if (ArrayBuffer.isView(value)) {
    const View = Reflect.get(globalThis, tag.slice("[object ".length, -1)) as new (buffer: unknown, offset: number, length: number) => unknown;
    return addCopy(new View(cloneValue(value.buffer, copies), value.byteOffset, "length" in value ? Number(value.length) : value.byteLength));
  }
  if (value instanceof Map) {
    const copy = addCopy(new Map());
    for (const [key, element] of value) copy.set(cloneValue(key, copies), cloneValue(element, copies));
    return copy;
  }
  if (value instanceof Set) {
    const copy = addCopy(new Set());
    for (const element of value) copy.add(cloneValue(element, copies));
    return copy;
  }
  if (opaquePattern.test(tag)) throw refuseValue(tag);
  return cloneFields(addCopy({}));
}

export function structuredClone<Value>(value: Value, options?: { transfer?: Iterable<unknown> }) {
  const buffers = [...(options?.transfer ?? [])];
  if (!buffers.every((buffer) => buffer instanceof ArrayBuffer)) throw createNamedError("DataCloneError", "only an ArrayBuffer can be transferred");
  const copy = cloneValue(value, new Map()) as Value;
  for (const buffer of buffers) (buffer as ResizableBuffer).transfer();
  return copy;
}
