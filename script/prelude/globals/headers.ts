import type { Pair } from "../native.js";
import { listPairs, PairList, type PairsInit } from "./pairs.js";

export class Headers extends PairList {
  constructor(init: PairsInit = []) {
    super();
    for (const [name, value] of listPairs(init)) this.append(name, value);
  }

  protected override normalizeName(name: string) {
    if (!/^[\w!#$%&'*+.^`|~-]+$/.test(name)) throw new TypeError(`"${name}" is not a valid header name`);
    return String(name).toLowerCase();
  }

  /** The error omits the value, which may be a secret. */
  protected override normalizeValue(value: string) {
    const trimmed = String(value).replace(/^[\t\n\r ]+|(?<![\t\n\r ])[\t\n\r ]+$/g, "");
    if (/[\0\n\r]/.test(trimmed)) throw new TypeError("a header value must not contain a line break or U+0000");
    return trimmed;
  }

  get(name: string) {
    return this.has(name) ? this.listValues(name).join(", ") : null;
  }

  getSetCookie() {
    return this.listValues("set-cookie");
  }

  override *entries(): Generator<Pair, void> {
    const valuesByName = new Map<string, string[]>();
    for (const [name, value] of this.pairs) valuesByName.set(name, [...(valuesByName.get(name) ?? []), value]);
    for (const name of [...valuesByName.keys()].sort()) {
      const values = valuesByName.get(name)!;
      for (const value of name === "set-cookie" ? values : [values.join(", ")]) yield [name, value];
    }
  }
}
