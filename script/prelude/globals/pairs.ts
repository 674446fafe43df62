import type { Pair } from "../native.js";

export type PairsInit = Record<string, string> | Iterable<readonly [string, string]>;

export const listPairs = (init: PairsInit): (readonly [string, string])[] => (Symbol.iterator in init ? [...init] : Object.entries(init));

/** What Headers and URLSearchParams share. */
export abstract class PairList implements Iterable<Pair> {
  protected pairs: Pair[] = [];

  protected normalizeName(name: string) {
    return String(name);
  }

  protected replacePairs(pairs: Pair[]) {
    this.pairs = pairs;
  }

  protected listValues(name: string) {
    const normalized = this.normalizeName(name);
    return this.pairs.filter((pair) => pair[0] === normalized).map((pair) => pair[1]);
  }

  append(name: string, value: string) {
    this.pairs.push([this.normalizeName(name), String(value)]);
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
    first[1] = String(value);
    this.replacePairs(this.pairs.filter((pair) => pair === first || pair[0] !== normalized));
  }

  *entries(): Generator<Pair, void> {
    for (const [name, value] of this.pairs) yield [name, value];
  }

  *keys() {
    for (const [name] of this.entries()) yield name;
  }

  *values() {
    for (const [, value] of this.entries()) yield value;
  }

  forEach(callback: (value: string, name: string, list: this) => void) {
    for (const [name, value] of this.entries()) callback(value, name, this);
  }

  [Symbol.iterator]() {
    return this.entries();
  }
}
