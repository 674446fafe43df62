import type { Pair } from "../native.js";

export type PairsInit = Record<string, string> | Iterable<readonly [string, string]>;

export function listPairs(init: PairsInit): (readonly [string, string])[] {
  if (!(Symbol.iterator in init)) return Object.entries(init);
  return Array.from(init, (element) => {
    const pair = typeof element === "object" ? [...element] : [];
    if (pair.length !== 2) throw new TypeError("expected pairs of a name and a value");
    return pair as Pair;
  });
}

/** What Headers and URLSearchParams share. */
export abstract class PairList implements Iterable<Pair> {
  protected pairs: Pair[] = [];

  protected abstract normalizeName(name: string): string;
  protected abstract normalizeValue(value: string): string;

  protected replacePairs(pairs: Pair[]) {
    this.pairs = pairs;
  }

  protected listValues(name: string) {
    const normalized = this.normalizeName(name);
    return this.pairs.filter((pair) => pair[0] === normalized).map((pair) => pair[1]);
  }

  append(name: string, value: string) {
    this.pairs.push([this.normalizeName(name), this.normalizeValue(value)]);
    this.replacePairs(this.pairs);
  }

  has(name: string) {
    return this.listValues(name).length > 0;
  }

  delete(name: string) {
    const normalized = this.normalizeName(name);
    this.replacePairs(this.pairs.filter((pair) => pair[0] !== normalized));
  }

  set(name: string, value: string) {
    const normalized = this.normalizeName(name);
    const first = this.pairs.find((pair) => pair[0] === normalized);
    if (!first) return this.append(name, value);
    first[1] = this.normalizeValue(value);
    this.replacePairs(this.pairs.filter((pair) => pair === first || pair[0] !== normalized));
  }

  *entries(): Generator<Pair, void> {
    for (let index = 0; index < this.pairs.length; index++) yield [...this.pairs[index]!]; // The caller may replace pairs.
  }

  *keys() {
    for (const [name] of this.entries()) yield name;
  }

  *values() {
    for (const [, value] of this.entries()) yield value;
  }

  forEach(callback: (value: string, name: string, list: this) => void, receiver?: unknown) {
    for (const [name, value] of this.entries()) callback.call(receiver, value, name, this);
  }

  [Symbol.iterator]() {
    return this.entries();
  }
}
