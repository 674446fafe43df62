function cloneValue(value: unknown, copies: Map<unknown, unknown>): unknown {
  if (typeof value === "function" || typeof value === "symbol") throw new TypeError(`a ${typeof value} cannot be cloned`);
  if (typeof value !== "object" || value === null) return value;
  if (copies.has(value)) return copies.get(value);
  const addCopy = <Copy>(copy: Copy) => (copies.set(value, copy), copy);

  if (value instanceof Date) return addCopy(new Date(value));
  if (value instanceof RegExp) return addCopy(new RegExp(value));
  if (value instanceof ArrayBuffer) return addCopy(value.slice(0));
  if (value instanceof Error) return addCopy(Object.assign(new Error(value.message), { name: value.name, stack: value.stack }));
  if (ArrayBuffer.isView(value)) {
    const View = value.constructor as new (buffer: unknown, offset: number, length: number) => unknown;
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
  // A spread defines the properties, so a key "__proto__" stays data.
  const copy = addCopy(Array.isArray(value) ? value.slice() : { ...value }) as Record<string, unknown>;
  for (const key of Object.keys(copy)) copy[key] = cloneValue(copy[key], copies);
  return copy;
}

export const structuredClone = <Value>(value: Value) => cloneValue(value, new Map()) as Value;
